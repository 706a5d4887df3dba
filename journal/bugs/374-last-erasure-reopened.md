# 374. After the loss of a shard and a keyring, `recover` reopens the last erasure without asking

**Fixed.** It is what was left of bug 311.

**How it showed.** An independent check of reloads erased four patients after a shard's last backup, and lost the keyring with
that shard, which had the last erasure's record. `keys recover` succeeded with no warning, and that patient's claim opened
again. Restoring an older keyring made no difference.

**Cause.** `Vault::history` sees a gap only if a later record survives. A lost tail leaves none, and the list's edition, which
would show it, was in the lost shard too.

**The first fix.** Only a keyring can show that the history is whole, and it puts back what is missing before it writes the member's
list. So if no keyring has written that list since the loading, `rotate --lost` notes every key that it gives up as one
under which something may have been erased. So does `recover`, for a key that only the other party still knows of. A recovery
that would regain any of those changes nothing without `--may-reopen`, as in [bug 295](295-erasures-not-remembered.md).

| option | why not |
|---|---|
| Twins of the history's records | The last release's erasures have no record, and a second lost shard would hide the tail again |
| Have the export name the members whose lists it lost | It asks fewer members, but fails in silence on an export that was not told of the loss |

**Cost.** A member that loses its keyring around a reload is asked although it may have erased nothing. Three tests of such
recoveries now give that consent.

**What that left.** An independent check found two ways round this, with a copy that the surviving history shows to be
outdated. `rotate --lost` on that copy doubts only the keys that are gone, and not the secrets that the copy holds. And
`publish` compares it only with the list, which was set back, so it then counts as having shown the history to be whole.
Either reopened the last erasure for 1 of 5 hospitals. We tried having `rotated` doubt the held secrets
too, and taking a list that is older than the history's last record for no keyring's. That passed the ten tests of reloads.
But the finder's own script timed out on it, so it was left out. It was never committed.

**Fix.** The inference is gone: nothing can show that the history is whole. In a loaded consortium, a key counts as from
before the reload unless it is of a key file in this charter, or a record made in this consortium says that it generated it.
Each record now names its new key and its consortium for that. The key's time in the list would not do, since `publish` gives
a new time to a key that the list had lost. Three commands then change nothing without `--may-reopen`: `recover`, if it
regains such a key; `rotate --old-key`, if that key was gone; and `rotate --lost`, on an outdated copy that holds one.
`publish` refuses a copy that is older than the history's last record. A key that a272ed92 generated after a reload has no
such record, so it is asked about too.

**What cannot be known.** A copy that is exactly as old as the lost shard's backup agrees with all that survives. It opens
by itself what was erased after it.

**Tests.** `the_last_erasure_is_not_undone_unasked_once_its_shard_and_the_keyring_are_lost`,
`nor_by_a_copy_that_the_surviving_history_shows_to_be_outdated`,
`a_recovery_asks_about_every_key_from_before_a_reload_and_about_no_later_one` and
`a_keyring_as_old_as_the_list_does_not_call_a_later_claim_garbled`.
