# A client that stands still

**The problem.** [On two shards](two-shards-with-the-core.md), one host of members lost 3.5 of its 8 cores to its hypervisor, and failed 5,118 calls. The shards
were well. A fleet of 54 such hosts will nearly always have one like it.

**What that run shows.** Of all 5,402 failures, 4,101 were `Unavailable`, 1,249 were later steps of those claims, and 52 were conflicts. They came in two stretches of
5 to 7 s. The slowest 1% of saved calls waited 61 ms to start, and spent 1.1 s reading and committing. That host's bare round trip had a p99 of 394 ms, since its tunnel
loses cores too. The run kept no finer record, so **the causes below are those of our imitation,** and only the next run on VMs can confirm them.

## The imitation

One shard with a silent liar, and one generator with 7 members at 600 calls a second, for 20 s. A script stops and continues the generator. A patch, which we did not keep, could also
keep its drivers from their sockets in spells, as a stalled tunnel does, and counted the reason for each cut of a window. The designs of one round ran **at the same time** on 4 cores of a
machine whose load was 50 to 110. So the generator was also short of processor time, and only figures in one column compare. Each is one run.

Most failures were `Overloaded`, at a window of 1 to 10, and the rest `TimedOut`, at a shard that seemed stalled. Replicas seldom reported a queue. Two things had cut the window:

1. **A stop made every round trip in flight slow.** That counted as a queue for up to a second, and as a stalled shard.
2. **The callers' lag.** A thread that works off a backlog, or gets a third of a core, is over 60 ms late with every result. No window shortens that. A smaller one makes smaller batches, so that
   a saved call cost 400 to 470 µs in place of 320 to 340, and the thread fell further behind.

## What we tried

The share of calls that were saved, in percent. *Long* is spells of 50 ms to 2 s, for 45% of the time. *Slow* is spells of 5 to 30 ms for 88 and 92% of it, which is a thread with two or three times
the work that it can do. *Tunnel* is spells of 10 to 150 ms for 65%, and of the sockets for 50 to 400 ms and 60%.

| design | long | long | long | slow | slow | tunnel |
|---|---|---|---|---|---|---|
| as it was | 77.3 | 78.1 | 67.8 | 37.9 | 21.4 | 94.5 |
| the client's absence is left out of its round trips | 63.5 | | | | | |
| and lag never counts | 99.7 | | | | | |
| and lag counts beyond 300 ms | 85.5 | | | | | |
| and lag counts beyond 760 ms | | | 87.1 | | 20.4 | |
| **and lag counts only while over 32 of the window are in use** | 100 | 100 | 82.5 | 48.1 | 33.5 | 100 |
| the same, and only beyond 300 ms | | 100 | | 46.9 | | 98.5 |
| the same, but beyond 760 ms it always counts | | | 69.9 | | 24.5 | |

In the first column the bold row went by the window's size, and not by its use. No design in the table left more than one outcome unknown.

**Our wrong guess** was that the first cause was all. Leaving out the absence took two runs from 99.0 and 94.0% to all, with medians of 99 and 383 ms against 277 and 509. On a busier machine
it did worse than the old client in four pairs of five, which ran one after the other, and once left 8 outcomes unknown. In four of the five, most cuts were for lag.

Two more pairs had the final design. With long spells it saved all, against 98.0%. With only the tunnel stalled, for 50 ms to 2 s and 45% of the time, it saved 99.93% against 99.49%.

## The rules

- While a window is in use, a driver runs at least every 50 ms. What a gap has beyond that is an **absence**. It is left out of round trips and of a shard's silence, and it excuses an abort for lateness if it was most of the trip.
- A request of 16 KiB or more is not excused, since the work on it may be what kept the driver from its beat. While it was, starved gathers of 250 writes of 1 MiB left outcomes unknown
  in 4 runs of 24. The build before these rules did so in none of 16, and the final one in none of 32. We inferred the cause, and did not trace it.
- A wait in line that runs out during an absence goes on, until the call's time for sending is over.
- An absence that two trips in a row have met is expected in the next, and a commit needs that much more time left.
- The callers' lag counts once it has shown twice in a row, and only while over 32 of the window are in use.

**A call's timeout still runs on the clock,** since its caller was promised that. So a call that is stopped for over 3 s of its 5 still fails.

## What it costs, and what is left

- **A host that is all but cut off can leave outcomes unknown.** With the generator stopped for 75% of the time and its sockets for 70%, the old client saved 25 and 50% and left none unknown, since it hardly sent any.
  Nearly the final design saved 47 and 49%, and left 20 and 18 unknown. Without any cut for lag that was 515, which is why the cut stays.
- A thread with far too much work now fails most calls as `Late`, after their reads, and not as `Overloaded` before them. It saves more all the same.
- **A stalled tunnel is no absence,** since the driver runs. Round trips of over 700 ms still count as a queue. To leave out all silence would hide a narrow link, on which large requests are answered seconds apart.
- Latency counts from when a call was due, so such a host still spoils the p99.
