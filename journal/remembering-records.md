# Reading less, and taking turns at a hot record

**The problem.** Every key read costs two requests and two replies, and [a write to a socket](where-the-time-goes.md) is the dearest
thing that we do. Yet an insurer that pays a claim reads the response and the status that it wrote itself a moment before, and a
hospital reads the same fee schedule all day.

**A client remembers** what it has read or saved. That is safe, because a read promises only a committed value, and the vote checks that it is the
newest. It is not free: a stale entry costs a whole attempt, and on records that many members update, most entries are stale. So each table earns
trust, 1 for a remembered record that proves current and −400 for a stale one, and a key that someone else has been seen to change is never
trusted again. Untrusted tables are read as before, which also keeps their score. We did not measure this apart from the changes that landed with it.

**The hottest record sets a ceiling of its own.** With patients drawn by Zipf 0.7, one patient has 0.5% of all claims, and every adjudication
updates that patient's deductible. Updates of one record go strictly one after another, two round trips each. With ticks of 20 ms that is about 17 a
second, and at 15,000 tx/s the first patient needs 25. We saw it as a few transactions that ran out their 5 s while p50 was 110 ms.

| option | verdict |
|---|---|
| Race, and back off | Each loser wastes a full attempt at 13 replicas. |
| Queue a client's own updates before they are sent, and re-run each from memory | Chosen. An update then costs two round trips and no reads. |
| Read the prepared value, as Basil does | Saves only the read, which memory saves too, and breaks the promise that reads are of committed values. |
| Merge the queue into one transaction | Unlimited, but a closure would see a sibling's write that may never commit. Refused for the same promise. |
| An express connection, which a resting replica wakes for (82f6a0b) | Chosen, for a transaction that others are queueing behind. |

**The express lane is not a clear win.** On a saturated machine at 17,000 tx/s, one run with it and one without both left the hottest record behind
(the slowest transaction took 4.5 s and 4.7 s), and it raised ticks from 54 to 66 a second. There the queue for a processor, and not the rest, is
most of a round trip. It should matter at middling load, and we have not shown that. It was removed when [batches](batches.md) came.
