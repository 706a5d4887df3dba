# 451. The console stayed green when the gateway hung, or when seals had stopped

**How it showed.** An independent check stopped the gateway with SIGSTOP, and killed three replicas of a shard. The page
said "12 of 12 serving" for 90 s. It also showed a green row for a shard whose seals another shard held up.

**Cause.** No request had a timeout, and each poll waited for the one before. The page never read `seals_stopped`.
Reading the code showed a third way: the grid was built once, so a new shard made the poll throw, and it never ran again.

**Fix.** A poll gives up after 6 s, any other call after 30 s, and the feed after 30 s without a heartbeat. Stopped seals
are a fault in the row, in the summary, and in a notice that names the awaited replicas. The grid is built again when the
seats change, and an error in showing one answer no longer ends the polling.

**What the timeout needed.** A browser opens six connections to a host. Harbor's panel made up to seven requests at once,
so in an outage the status could have timed out in the browser's own queue. The panel now makes them one at a time.

**Tests.** `a_hung_gateway_is_said_not_to_answer_until_it_does` and
`stopped_seals_and_a_lost_quorum_are_in_view_on_a_phone`, both in Chromium. No test adds a shard while the page is open.
