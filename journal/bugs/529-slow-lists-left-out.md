# 529. A revival's check passed on three lists, while better ones were 2 s away

**How it showed.** An independent check had three replicas of the other shard answer at once: a liar, one that had missed the commit, and one that listed
it. The other three took 4 s over their first answer. One list is not believed, so the revival passed, and tore a transaction that four replicas knew of.

**Cause.** The check waited for replicas that had begun their lists, but not for those that had yet to say which levels they speak.

**Fix.** It waits for every replica that has neither ended its list nor been silent for 10 s, but for one. Five lists include two honest members of any
quorum. With two replicas of another shard down, a revival takes 8 s longer. One on an old build says so, and is not waited for.

**What is left.** If some stay silent, a commit that only one list has still passes, since that could be a liar's invention.

**Test.** `replicas_that_are_slow_to_answer_at_all_are_waited_for`.
