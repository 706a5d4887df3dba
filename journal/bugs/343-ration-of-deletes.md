# 343. A member's ration of deletes never came back

**How it showed.** In an independent check of [160](160-one-member-fills-the-disks.md)'s fix, a member deleted half of its 60,000
records from a nearly full shard, and was then refused for good.

**Cause.** What it had taken was forgotten only once the disk was no longer low. But a delete takes only history.

**Fix.** Each step of pruning forgives an eighth of what was taken for deletes, reads and changes to the charter. Data
is not forgiven, even if it replaced other data: a slow writer could otherwise fill the disk.

**Test.** `a_member_may_delete_again_once_the_history_of_its_deletes_is_pruned`.
