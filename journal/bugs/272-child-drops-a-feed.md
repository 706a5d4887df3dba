# 272. A forked child hung when it dropped its parent's feed

**Found by** an independent check of the clients.

**How it showed.** About one child in 80 never came back from the assignment.

**Cause.** A timer's destructor takes a lock of the parent's runtime, which one of its threads may have held at the
fork.

**Fix.** In another process, clients, snapshots, calls, transactions and feeds are forgotten, and not dropped.

**Test.** `test_a_forked_child_can_drop_a_feed_that_its_parent_has_waited_on`.
