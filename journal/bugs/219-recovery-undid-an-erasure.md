# 219. A recovery undid an erasure

An independent check of keyrings and erasure found that an old file from `give-back` reopened a patient whom both
parties had erased. A restored backup did the same, and a loss dropped every hold.

**Cause.** A keyring did not say why a key was gone, and nothing else knew of holds and erasures.

**Fix.** The ledger remembers holds and erasures, and a recovery repeats those erasures before it is saved. See [the
design](../keyring-history.md), which has the limits. At first a keyring also took nothing back for a secret that it had
erased, but then a claim that was still sent under that could never be opened.

**A wrong first version.** It merged a backup's holds with the ledger's, so a released hold came back. The random test
found that.

An independent check then reopened a claim by a later refund, and by a `recover` before `--old-key`, and lost a hold by
a backup under a new member key. Each is mended, and has a test in `billing::keyrings`. What is left is [bug
295](295-erasures-not-remembered.md).

**Tests.** `no_recovery_brings_back_what_was_erased_or_drops_a_hold`, and `keyrings::drawn`.
