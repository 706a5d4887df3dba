# 796. On a starved machine, a gather's calls can conflict with each other

**How it showed.** A Python gather of 5,250 rulings, 7 for each patient, ended with 382 in `Conflict`. No other client was at
work. The step was repeated from `scripts/ways`, with a cluster of 4 shards and its client on the same 4 cores of a busy machine:

| beside them | time | in `Conflict` |
|---|---|---|
| Nothing of its own | 16 s | 0 |
| 12 busy loops | 61 s | 244 |

Each is one run. The first six failures were kept. All came 3.2 to 3.3 s after the start, and named their patient's deductible.

**Cause.** One client's calls that update a key take turns at it. A call that is still in that line when its 3 s for sending are
over ends as `Conflict`, just as one that has lost to other clients does. `Admission` lets [one of a crowd](../one-rule-for-a-crowd.md)
queue again if it was late or shed, but takes every conflict for a failure that the crowd does not explain. Here it does.

**Open.** Nothing is saved by such a call, so it can be made again. `claim run` does not use a gather.

| option | why not |
|---|---|
| Have every `Conflict` of a crowd queue again | Calls on a record that others keep busy would fail after nine timeouts, and not one |
| Have `Retry` tell `Admission` that a call has lost to no other client | It is the likely fix. It changes what every call ends in, and there was no time left to test that before the release |

**Test.** `one_of_a_crowd_that_waited_only_for_its_own_clients_calls_queues_again` is expected to fail. It has slow calls in
place of a slow machine.
