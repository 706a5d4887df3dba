# 374. After the loss of a shard and a keyring, `recover` reopens the last erasure without asking

**Open.** It is fixed in part, as "What is left" says. It is what was left of bug 311.

**How it showed.** An independent check of reloads erased four patients after a shard's last backup, and lost the keyring with
that shard, which had the last erasure's record. `keys recover` succeeded with no warning, and that patient's claim opened
again. Restoring an older keyring made no difference.

**Cause.** `Vault::history` sees a gap only if a later record survives. A lost tail leaves none, and the list's edition, which
would show it, was in the lost shard too.

**Fix.** Only a keyring can show that the history is whole, and it puts back what is missing before it writes the member's
list. So if no keyring has written that list since the loading, `rotate --lost` notes every key that it gives up as one
under which something may have been erased. So does `recover`, for a key that only the other party still knows of. A recovery
that would regain any of those changes nothing without `--may-reopen`, as in [bug 295](295-erasures-not-remembered.md).

| option | why not |
|---|---|
| Twins of the history's records | The last release's erasures have no record, and a second lost shard would hide the tail again |
| Have the export name the members whose lists it lost | It asks fewer members, but fails in silence on an export that was not told of the loss |

**Cost.** A member that loses its keyring around a reload is asked although it may have erased nothing. Three tests of such
recoveries now give that consent.

**What is left.** An independent check found two ways round this, with a copy that the surviving history shows to be
outdated. `rotate --lost` on that copy doubts only the keys that are gone, and not the secrets that the copy holds. And
`publish` compares it only with the list, which was set back, so it then counts as having shown the history to be whole.
Either reopened the last erasure for 1 of 5 hospitals. We tried having `rotated` doubt the held secrets
too, and taking a list that is older than the history's last record for no keyring's. That passed the ten tests of reloads.
But the finder's own script timed out on it, so it is left out.

**What cannot be known.** A copy that is exactly as old as the lost shard's backup agrees with all that survives. It opens
by itself what was erased after it.

**Tests.** `the_last_erasure_is_not_undone_unasked_once_its_shard_and_the_keyring_are_lost`, and
`a_keyring_as_old_as_the_list_does_not_call_a_later_claim_garbled`.
`nor_by_a_copy_that_the_surviving_history_shows_to_be_outdated` is expected to fail.
