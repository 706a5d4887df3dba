# 374. After the loss of a shard and a keyring, `recover` reopens the last erasure without asking

**Open.** It is what is left of bug 311. No fix has been tried.

**How it showed.** An independent check of reloads erased four patients after a shard's last backup, and lost the keyring with
that shard, which had the last erasure's record. `keys recover` succeeded with no warning, and that patient's claim opened
again. Restoring an older keyring made no difference.

**Cause.** `Vault::history` sees a gap only if a later record survives. A lost tail leaves none, and the list's edition, which
would show it, was in the lost shard too.

**Test.** `the_last_erasure_is_not_undone_unasked_once_its_shard_and_the_keyring_are_lost`, which is expected to fail.
