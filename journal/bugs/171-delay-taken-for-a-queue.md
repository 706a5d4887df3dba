# 171. A client takes any new delay for an overload, and refuses calls

**Open.** No fix has been tried yet.

**How it showed.** An independent check of a record of clients' calls set two clocks 0.24 s behind, which the charter
allows, and stopped a third replica. For 25 s a client refused four calls in five, on an idle shard. A longer route does
the same, and so do [replicas that are short of CPU](../needless-refusals.md). Three runs of `ledgerline-promises` that
shared four cores each failed on that.

**Cause.** The limit counts all that a commit takes beyond the quickest one as time in a queue, and falls to 1 once that
is over 150 ms. It never asks whether sending less has helped.

**Test.** `no_call_is_shed_once_a_quorum_needs_clocks_that_are_behind_by_less_than_the_skew` and
`nor_once_the_route_has_become_longer` are expected to fail. So is `nor_has_one_on_a_busier_host`, which has the delays
that commit ce07c2c9 took out of the test of a busy host.
