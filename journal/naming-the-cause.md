# Naming the cause: clocks, seals and expired history

Outside tests found four failures that were reported as something else, or not at all.

| what was wrong | what the member heard |
|---|---|
| its clock was 0.8 s fast | "unknown" after 9 s, and "replicas may be down" |
| its clock was 5 s slow | "it kept conflicting" |
| a shard's seals had stopped | a quiet feed, a snapshot 164 s old, "too few replicas", and exit code 0 from `status` |
| history had expired | a feed that began late with exit code 0, and "ask later" |

## The clock

We could have only explained the failure. The client corrects it instead: a member's clock is then no part of the assumptions.

**When to ask.** Asking after a failure costs nothing while clocks are right, but by then a transaction from the future has been sent. Replicas refuse
to vote on it until its time comes, so its outcome is unknown for as long as the clock is fast. So a client asks before its first transaction. That is one
round trip, on connections that it had to dial anyway. After that it asks in the background every 30 s of use, and waits again only if its wall clock
has jumped against its monotonic one. Putting the time in every reply would have saved that round trip for clients that read first, at 8 bytes a message.

**What to believe.** A replica read its clock between our asking and our hearing, so each answer bounds the error from both sides. We take the median of
five for each bound. That lies between honest answers even with a liar beside a wrong clock. If no error fits the bounds there is no correction, so a
liar cannot move a right clock at all, and neither can a slow network or a busy client, which only widen the bounds.

**Where to apply it.** Our first plan was to correct `now()` itself. But deadlines are made from it: a correction of 5 s would have ended every call in
flight as unknown, and one of minus an hour would have stopped every timer. So all timers stay on the member's clock, and a session converts at the two
places where it meets a header's timestamp. A test runs the command with its clock off by +0.8 s, -5 s and an hour each way, beside liars.

## Seals

Seals count as stopped when the newest is 10 s old. `snapshot()` then fails, since "a few seconds old" is its promise; `snapshot_at` still serves the
old one. A feed must say so too, but not at once: a caller who reconnects on each error would never get past the stopped shard to the others' changes.
So `try_next` reports it in place of "caught up", and `next` after 2 s and then every 10 s.

## History

`oldest` meant "the oldest that is kept", as it does in Kafka. An insurer who starts an inbox that way believes that it has seen every claim. A warning would not reach a
program, so `oldest` now means the first change ever, and fails when that is gone. Who wants what is left says `kept`.

An outcome is called expired only after the replicas have failed to give it, and a verified seal shows it to be past the retention period. The member's clock alone
is not evidence, and replicas keep a little more than they must.
