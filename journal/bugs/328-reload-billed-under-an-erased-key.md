# 328. After a reload, a hospital can bill under a key that its insurer has destroyed

**Open.** An independent check of recovery had an insurer rotate and erase after the last backup, so that the reload set
its list of keys back. A hospital that resumed first saved a claim which the insurer could open only after `give-back`.

The runbook now has members run `keys publish` before any client starts, but nothing enforces it. A hospital cannot tell
that the list is old, since only the insurer's keyring knows of the newer key.

**What to try.** Refuse to encrypt to a list that bears the time of the loading. That would stop billing to every member
of a consortium that is loaded already, until each has published again, so it needs a clause in the charter.

**Test,** expected to fail: `a_list_that_a_reload_has_set_back_has_no_claim_sent_under_an_erased_key`.
