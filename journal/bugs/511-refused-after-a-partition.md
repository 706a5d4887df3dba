# 511. For a second after a partition, calls with a short timeout were refused as overloaded

A refused call was never sent, so nothing is lost and it is safe to repeat.

**How it showed.** An independent check ran `ledgerline-promises --seed 5 --faults split --seconds 30`, which cuts every shard
in halves seven times, for over 2 s each. Its calls have 3 s. Of those that began after a cut had healed, 38 were refused,
some in under a millisecond. At 1cb37133 none was.

**Cause.** A commit is not sent if the next round trip is expected to outlast it, and a trip that had grown was expected to
grow by up to a quarter more. So one trip that had sat out the cut, at 2.2 s after 10 ms, stood for 2.75 s, and barred every such
commit for a second.

**Fix.** The growth is now at most a quarter of the trip before, so it takes two slow trips.

The same run then had 5 refusals, since a trip that sat out a cut still counted as a queue. So the client now learns nothing
from a request during which one of its shards lacked its quorum. The run then had none. Each figure is of one run, on an
overloaded machine.

**Tests.** `a_queue_is_expected_to_go_on_growing_but_a_stall_is_not`, and
`an_outage_is_remembered_for_the_requests_that_sat_it_out_and_no_others`. Only the run above shows the whole.
