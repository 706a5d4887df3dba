# 217. Two copies of a keyring could both pass for the newest

An independent check of keyrings and erasure found it. A hold on one machine and a rotation on another both succeeded,
and the next erasure destroyed the held claim. After a `forget` was killed and repeated, an older copy gave the erased
keys back.

**Cause.** The file was replaced first, and the ledger was then told the higher of two editions.

**Fix.** The ledger decides the change, by compare-and-set, between the writing of a draft and its renaming. The next
command finishes one that was cut short. See [the design](../keyring-history.md).

**Tests.** `of_two_changes_that_begin_from_one_edition_only_one_is_saved`,
`an_interrupted_erasure_outdates_other_copies_and_the_next_command_finishes_it`.
