# 600. Calls to a paused shard ended early, and as overloaded

**How it showed.** `test_a_call_to_a_healthy_shard_does_not_queue_behind_an_outage` failed now and then: 19 of 5,000 calls to a paused shard
ended before one to a healthy shard.

**Cause.** We timed the test's calls, and worked out the rest from the code. The failure itself did not recur in nine runs.

| seconds | what happened |
|---|---|
| 0.3 | The new client has its charter, and the time with it. It still asks the paused shard for the time, and all its calls wait |
| 1.3 | It gives that up. 32 commits are sent, and the rest wait in line |
| 2.3 | The shard counts as stalled, so other calls begin to pass |
| about 2.4 | Five probes have gone unanswered, so the shard counts as down |
| about 2.4 | The line is shed |
| 2.5 to 2.9 | The healthy call ends |

A request that was shed after the fourth row was told of the outage, and its call waited on. One that was shed just before was told
`Overloaded`, which ends a call at once.

**Fix.** A request that is shed by a stalled shard is told `TimedOut`, so its call goes on for as long as it has time. And a client that has
just been told the time does not wait to be told again. The healthy call now ends after 1.6 to 1.9 s, and the first of the others after 4.0.

**Tests.** That one, and `a_request_that_is_shed_by_a_silent_shard_is_not_told_of_an_overload`.
