# 510. A crowd could keep the readers from other members for good

**How it showed.** An independent check read `context/dealing.rs`, and then drove it with 102 members that each ask again a
tick after each answer. In 1,000 jobs, 36 of them were served over 100 times each, and 54 never were. A member with a backlog
was served 8 times. Parts wait for the same readers, so a starved member would also have had no vote on a range or a cold row.
No release had the readers.

**Cause.** Shares went first to the queue that had had the least, but a queue was forgotten as soon as it was empty. So a member
with one errand at a time always came back with nothing against it, and ties went to the lowest id. A job ends when it has
cost enough, so while the readers were full, it never got to the higher ids, or to anyone whose queue had not been empty.

**Fix.** What a member has had outlasts its errands, as in fair queueing. It is counted from the busy queue that has had the
least, and is forgotten once that has had as much, or the lane is idle. At most 16 MiB is held against a member, so one that
has read for days does not have to wait for a crowd to do the same.

**Test.** `a_crowd_with_one_errand_each_keeps_no_member_waiting_for_good`, in `crates/replica/src/context/dealing.rs`.
