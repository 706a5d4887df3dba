# 212. After a reload, a later key file passed for the first

Two independent checks of the runbook for a lost shard found it. A client with a replaced key and no keyring paid an
invoice again. If the member had yet to run `keys rotate --old-key`, that was refused, and its claims were out of reach.

**Cause.** The new charter begins with the present keys, and the client went by the charter alone.

**Fix.** In a consortium that was founded for loading, a client without a keyring compares its key file with the
fingerprints in the keyring's history. If there is none, it refuses when its list has more than two keys, or a gift of
pseudonyms is under a key that it does not know. `--old-key` takes a file that a gift bears out.

**Cost.** Such a client reads from every shard once, before it first names a record. A member that rotated twice under
the earlier release needs its keyring after a reload, until it next changes it.

**What is left.** A member whose key was replaced, and that has never had a keyring or a contract, leaves no trace of
its first key on the ledger. It must run `--old-key` before it repeats a request.

**Test.** `a_loaded_consortium_does_not_take_a_later_key_file_for_the_first`.
