# 50. A member could stop a shard with small parts that wait for each other

**How it showed.** A member earned a window of 10,000, and sent 5,000 readers and 5,000 writers of the same 16 keys. Nothing was saved
for 4 to over 30 s, depending on the machine, against 0.3 s.

**Cause.** Each writer visited every reader's lock, sorted them and hastened each. Only a part of over 16 keys was turned away for meeting too
many, and the limit was for each part, so that it did not bound their sum.

**Fix.** All of a member's queued parts may together have met 16,384 locks, whatever their size and whatever window it has earned. Locks on
keys are counted before they are visited, and those on ranges before anything is hastened. A part that meets no more than 16 is always let in, so
one crowded key does not shut its author out of every queue.

**Test.** `a_members_parts_that_wait_for_each_other_do_not_cost_their_product` in `voting_attacks::work`, and on real replicas
`a_member_cannot_stop_a_shard_with_small_parts_that_wait_for_each_other`.

**Cost.** One member can have about 180 writes of one key queued at a replica. The next gets an abort vote, and its key is reserved.

**What failed.** To charge the locks to the writer's bucket would have let hostile readers empty an honest writer's, and so abort all its other parts.
