# Batches: many calls, one transaction

**The problem.** A record takes one update for each commit, and [the hottest one was the fleet's ceiling](hottest-record.md):
about 25 a second, where the target needs 105. We had refused to merge a client's queue, because a closure would read a value
that is never stored, and its proof would show another's write. Both are fine if the application has asked for them. So a call
now names a key, and the calls that are queued for it commit as one transaction (26024a7). The replicas know nothing of it.

## The result

On an idle machine of 32 cores (AMD EPYC), with express connections removed. Every audit was clean.

| `ledgerline bench` | | saved | p50, p99 in ms | batched |
|---|---|---|---|---|
| `--shards 1 --members 6 --traffic one-record --round-trip-ms 20 --rate 1000` | 30 s | 100% | 34, 45 | 100% |
| the same, `--no-batches` | 8 s | 45 a second | never | |
| the same, `--liars silent` | 8 s | 100% | 66, 88 | 100% |
| the same, `--rate 10000` | 8 s | 100% | 39, 54 | 100% |
| `--rate 10000 --patients 100 --liars mixed` | 30 s | 100% | 63, 193 | 26% |
| the same, `--no-batches` | 10 s | 88.9% | 49, never | |

These were taken before the tables had rules, and before the changes to voting and to admission that came the same day.

## The choices

Only the first row of each table was built. The others were refused on the arithmetic given.

**Who runs the closures.**

| | |
|---|---|
| Each caller runs its own, and the open batch travels with the queue's turn | Chosen. Closures may still borrow, and Python needed only one more argument. A call that asks for no batch is one that has room for 1, so there is one queue. |
| A task for each key runs them all | Closures would have to be `Send` and `'static`, and a second queue would stand beside the first. |

**Where the reads happen.** An adjudication reads three records of its own. Made in turn, those reads would allow 50 calls a second
at 20 ms, which is the ceiling again. But a call learns that it must queue only after it has run once, at the same time as the
others. That run fills the cache, and the run in its turn asks the replicas nothing. So a queued call runs twice. It also looks up
the keys that it creates before it queues, so that a repeated idempotency key is found out without aborting a batch.

**When a batch is sent.** The batch takes a place in the queue when it opens, and is sent when its turn comes. So it holds those
who were waiting then, needs no timer, and cannot be kept open by new arrivals. It is a task of its own. Had the last call in line
sent it, cancelling that call would have stranded the rest.

**A call that gives up** after joining, but before the batch is sent, spoils it, and the others run again. Sending it anyway would be
cheaper, but "dropping the future abandons the transaction, unless it has been sent" would no longer be true.

**Whose deadline.** The batch lives as long as its most patient call. With the least patient one's, a call with a short timeout
could make everyone's outcome unknown.

**Who is at fault.** An abort names no key.

| | |
|---|---|
| All read afresh, and the batch is halved, unless another client is seen to be changing the queue's key | Chosen. It needs no diagnosis, so it also covers a rule that the calls keep one by one and break together. A lasting culprit among *n* costs log *n* aborts. |
| A call goes alone if a key of its own turns out to have changed | One change of a fee schedule that all have read would send them all alone: 40 calls, 1.6 s. |

## Express connections are gone

They let a resting replica wake for a hot record (82f6a0b). Three alternating runs of each, at 036e88f, and at that with their removal (6fd312b) applied:

| | with | without |
|---|---|---|
| `--rate 10000 --patients 100 --liars mixed`: saved | 100% in each | 100% in each |
| p99 in ms (30 s, 10 s, 10 s) | 208; 113; 107 | 193; 119; 150 |
| the same with `--no-batches`, one run: saved | 92.4% | 88.9% |
| `--rate 8000 --seconds 8 --traffic hot-update`: updates a second of the record that all 340 members want | 73; 110; 105 | 63; 73; 58 |
| p99 of the other traffic in those runs, in ms | 294; 119; 112 | 91; 102; 123 |

The host was busy during the last run without them. With batches they add nothing to Harbor. **They did help a record that many
members update, by about a half, and we have given that up.** It was a gain only on a machine that is short of processors, where
over three quarters of those updates failed either way. It cost 200 lines, a second set of connections, and up to 6 more ticks
in a round for anyone who asked.

## What we got wrong

- A call that had failed in a batch whose outcome was unknown reported "it kept conflicting", because waiting in the queue had been
  counted as a conflict. The test of unknown outcomes found it.
- When tables gained rules, a rule about a record's old value was applied to what the replicas held, and not to what the call
  before had left. That was safe, but no two such calls ever shared a batch.
- The benchmark's first delay counted from the start of a tick, and so hid the replica's sync inside the 20 ms.

## What is left open

- Only one client's calls are merged. A record that many clients update is as slow as it was.
- Halving is for the odd culprit. If most batches hold one, they stay small. We have not measured that.
- Everyone waits for a closure that is slow in its turn, and for each scan that it makes.
- A batch that is sent to a shard which has just lost its quorum is unknown to all its calls, even those that had no key there.
