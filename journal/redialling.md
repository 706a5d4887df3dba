# Ending calls in time when every replica restarts

`scripts/matrix.py restart-all` kills all 96 replicas four times in 12 s at 5,000 a second, and every call must end within its 5 s. The slowest took 5.4 to
7.2 s. Runs are on 28 virtual cores unless they say otherwise. They differ much from one minute to the next, so trust only the large differences.

## Where the time went

We gave each generator a task that sleeps for 5 ms and notes how late it wakes, and timed the parts of the drivers. After a restart a generator's 24 clients
make 2,300 handshakes, which took over a second of its one thread. Each client made all of its 96 in a few polls, so one turn of the thread took up to 1.3 s.
A call that had run out of time needed at least two turns, one for its driver to say so and one to hear it, and had 250 ms for them.

An earlier try allowed four dials to a poll, and gave 5.4 to 6.1 s. The likely reason is that the generators run calls as Tokio's local tasks,
of which only 61 run between two turns of the drivers, so a backlog of a thousand calls multiplies the turn by 16. In the worst runs below, a local task woke over
1 s late while an ordinary one was under 0.3 s late. Applications use local tasks too, so we left the generators as they are.

## What was changed

Each row is one run, and includes the rows above it.

| | latest wake | slowest call | saved |
|---|---|---|---|
| before, under a profiler | 1,291 ms | 5,236 ms | 98.0% |
| a client's poll begins one handshake, and takes one step of one | 361 ms | 4,871 ms | 96.3% |
| links that no message waits for are redialled at random within 5 s | 106 ms | 4,304 ms | 99.96% |
| instead, such links are redialled 50 ms apart; 11 cores were used by others | 403 ms | 4,933 ms | 90.8% |
| a call waits in the session for a shard's quorum | 178 ms | 4,876 ms | 97.4% |

Pacing replaced chance because it is a true bound, and costs nothing when only one replica has restarted. Short turns had let calls run their closures again
every 50 ms while a shard was still away: 2.0 to 2.5 attempts for each transaction, and 1.8 once they waited for it.

That passed, but with as little as 70 ms to spare, and on 20 cores it gave 6,300 ms. So there are three more changes:

- Idle links are redialled 200 ms apart. That gave 5,136 ms on 20 cores.
- A call whose time is up makes no further trip to its driver. One had ended 1.5 s after its deadline when no wake was more than 0.73 s late.
- A call stops sending at 80% of its timeout and stops waiting at 90%, not at 85 and 95%. This is only a wider margin. What is left of the lateness is the backlog itself
  and the wait for a processor, which a client cannot remove.

## Warming the heap made it fail again

Meanwhile replicas had begun to touch their heaps 2 s after starting, at the lowest priority. With that, two runs gave 5,765 and 6,349 ms. Warming took 36 s of processor
time in 13 s, just when the backlogs were being cleared, and the generators waited for a processor about three times as long. On 24 cores one binary gave 5,693 ms with it,
under a profiler, and 4,589 ms without. A replica that has run before now waits 30 s.

With everything, four runs gave 4,003, 4,113, 2,930 and 3,262 ms, and saved 100, 99.5, 100 and 100%.

## What did not help, and what was not tried

- A driver gave up to 16 of its turns away until the callers that it had woken had run. On 24 cores that gave 5,503 ms, and 4,596 without. It was removed.
- SHA-384 and the check of the peer's signature are each roughly an eighth of a client's handshake. By that estimate, cheaper ones would not shorten a turn enough.
- A replica spends about 40 ms of processor time gathering entropy for its TLS library when it starts.

## What it costs

An idle client of 16 shards may take 19 s to notice that all of them are back. Its first call to a shard has that shard dialled at once, and waits for it,
so the slowest calls after a backlog had been cleared took 200 ms. That is why `submit` now waits up to a second for a quorum before it refuses.
