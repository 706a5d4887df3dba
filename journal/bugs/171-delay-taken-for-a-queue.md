# 171. A client took any new delay for an overload, and refused calls

**Open** for commits that come to take over 500 ms, and for delays that jump about beyond that. Those still shed calls. And the
fix lets an overload begin with a queue of up to 1.4 s.

**How it showed.** An independent check of a record of clients' calls set two clocks 0.24 s behind, which the charter
allows, and stopped a third replica. For 25 s a client refused four calls in five, on an idle shard. A longer route did
the same, and so did [replicas that are short of CPU](../needless-refusals.md).

**Cause.** The limit counted all that a commit took beyond the quickest one as time in a queue, and fell to 1 once that
was over 150 ms.

**Fix.** A client keeps the rate at which it was served while the shard was quick, and takes a delay that stands still
for distance. [The design's page](../delay-or-queue.md) has the other rules that we tried, and what this one costs.

**Test.** `no_call_is_shed_once_a_quorum_needs_clocks_that_are_behind_by_less_than_the_skew`,
`nor_once_the_route_has_become_longer`, `nor_has_one_on_a_busier_host`, and those in `control/limit/crowds.rs`.
There `nor_if_they_become_slower_than_any_distance`, `nor_if_the_delay_jumps_about` and
`and_until_they_do_its_queue_is_at_most_600_ms` are expected to fail.
