# 171. A client took any new delay for an overload, and refused calls

**Fixed from level 3,** for round trips of up to 700 ms, which is now a stated limit. What is left below level 3 is
[bug 520](520-no-reports-below-level-3.md).

**How it showed.** An independent check of a record of clients' calls set two clocks 0.24 s behind, which the charter
allows, and stopped a third replica. For 25 s a client refused four calls in five, on an idle shard. A longer route did
the same, and so did [replicas that are short of CPU](../needless-refusals.md).

**Cause.** The limit counted all that a commit took beyond the quickest one as time in a queue, and fell to 1 once that
was over 150 ms.

**Fix.** [Two estimators](../delay-or-queue.md) came first, and left three tests failing. Replicas now
[report their queues](../reports-and-one-window.md), and the estimators are gone.

**Test.** `no_call_is_shed_once_a_quorum_needs_clocks_that_are_behind_by_less_than_the_skew`,
`nor_once_the_route_has_become_longer`, `nor_has_one_on_a_busier_host`, and those in `control/limit/crowds.rs`, of which three
were expected to fail.
