# Late messages must not cause more messages

## The problem

[On 96 machines](the-fleets-time.md), a load that should have been light ended in a collapse. Replicas sent 21 KB for each
part, most of it to each other, while each had a core idle. No test had shown that, because the simulator's network had no
capacity: any number of messages took the same time.

## The model

`calls/links.rs` gives each host a link of 1 MB a second, which its connections share evenly. Hosts stand still at random
for up to 500 ms, the worst for 55% of the time. Four shards with a liar each get 300 calls a second, which fill two thirds
of a replica's link. The *harsh* setting has links that are 82% full, and stalls of up to 800 ms. The rates are far below a
real fleet's, so only the proportions mean anything.

It reproduced the collapse at once. Three seconds into the stalls nothing was saved, and nothing was saved again after they
had ended. In the first version of the model, which had one queue for each host, a call then cost these:

| messages for each call | healthy | collapsed |
|---|---|---|
| finishers' inquiries | 0 | 31 to 71 |
| verdicts in answer, of 1.2 KB | 0 | 16 to 42 |
| acks in answer | 0 | 22 to 45 |
| peers' batches, which do the work | 99 | 14 to 26 |

Each replica that holds a late part starts a finisher, which asks every replica of every touched shard. It asked again after
100, 300 and 700 ms, since finishers never measured a round trip. After a second it gave up, and began again.

## What we tried

These are single runs. A cell is the share saved in the last 3 s of the stalls, and then in the last 3 s of the run, which
ended 8 s or more after them. The first two columns had the client's older limit, and the last has its window.

| change | ordinary | harsh | harsh, two seeds |
|---|---|---|---|
| none | 0, 0 | | 0, 0; 0, 0 |
| A. An inquiry gets the ack or the verdict, and not both | 0, 0 | | |
| B. Waits for peers are at least twice the age of the oldest pulse without its echoes | 4, 0 | | |
| B, and C. Finishers measure how long verdicts take, and repeat by that | 7, 0 | | |
| B, C, and D. A finisher lives three times as long as verdicts take | 31, 99 | | |
| A, C, D, and at most 16 finishers at once, without B | 38, 41 | | |
| A to D | 92, 100 | 0, 0 | 74, 100; 10, 17 |
| A to D, and at most 32 finishers, or 8 | | 2, 0; 6, 41 | |
| A to D, and at most 8 unanswered inquiries at a replica, dropping the rest | | 74, 100 | 50, 100; 50, 100 |
| **A to D, and a window of 8 plus the recent answers, in which the rest wait** | | 6, 3; 56, 100 | **56, 100; 53, 100** |
| The same, and the wait for a part that is in the way stretches too | | | 56, 100; 46, 100 |

Empty cells were not run. In the last column the stalls lasted 7 s, and the first figure is of their last full 3 s. Its
rows but the first, and the row in bold, also have probes whose replies leave out the counts of events. Those had been
2.8 KB each, and an eighth of all bytes.

No change is enough alone. B keeps a stall from setting off the timers. C and D keep finishers from repeating themselves.
The window keeps a slow replica's queue from growing, since a finisher that has its answer from the four quick replicas
would otherwise go on adding to it. With the older client the window was not enough in one seed of two. The client's window,
which sheds load while replicas report a queue, did not cure it alone either: that is the first row.

We kept the window that waits, and not the one that drops. They do equally well here, but a client that dies with a thousand
calls in flight needs a thousand finishers at once, and a window that doubles in each round trip serves those.

A part that waits for a key now tells a finisher so at once. Otherwise hostile parts could fill the windows with inquiries
that an honest replica cannot yet answer. That left out parts that a replica abstains on, which was
[bug 521](bugs/521-decoys-fill-the-inquiries.md). Now every inquiry of a finisher gets some reply at once.

## What failed

- **A limit on running finishers,** with a queue by epoch and turn. It is in the commit "Try a limit on running finishers".
  It bounds what one replica sends, but not what a slow one is sent, and the right number depends on the rate.
- **Forgiving an eighth of the unanswered inquiries in each period,** in case they were lost. The sender then always sends a
  little more than is answered, and queues grew to 7 s. Now only silence counts as loss.
- **Two models of a link.** One queue for each host let a hand-over of 300 KB block all votes. Fixing each packet's time as
  it was sent gave queues of 12 s on links that were half idle. We tuned against each for a while before we noticed.

## What is left

In the model a late peer still repeats its votes, and is answered with whole verdicts. Announcements of outcomes have no
window. Neither kept a run from recovering. The model shares a link evenly among connections, so a replica's five peers get
a tenth of it when all are busy: to put their batches first would help, if real networks allow it.
