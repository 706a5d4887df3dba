# 212. After a reload, a later key file passed for the first

Two independent checks of the runbook for a lost shard found it. A client with a replaced key and no keyring paid an
invoice again. If the member had yet to run `keys rotate --old-key`, that was refused, and its claims were out of reach.

**Cause.** The new charter begins with the present keys, and the client went by the charter alone.

**Fix.** In a consortium that was founded for loading, a client without a keyring compares its key file with the
fingerprints in the keyring's history. If there is none, it refuses when its list has more than two keys, or a gift of
pseudonyms is under a key that it does not know. `--old-key` takes a file that a gift bears out.

**Cost.** Such a client reads from every shard once, before it first names a record. A member that rotated twice under
the earlier release needs its keyring after a reload, until it next changes it.

**A second fix.** A member that had never had a keyring or a contract left no trace of its first key. And an independent
check lost a keyring's history with its shard, after which a second key file passed for the first. So an export that is
given the charter now adds `request/MEMBER/first-key` for each member whose key was replaced.

**Tests.** `a_loaded_consortium_does_not_take_a_later_key_file_for_the_first`, and
`a_member_whose_key_was_replaced_does_not_pay_twice`.
