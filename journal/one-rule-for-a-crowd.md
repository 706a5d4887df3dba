# One rule for a crowd

**The problem.** A gather could fail beside a shard that answered: with large calls on a starved machine ([bug 630](bugs/630-large-gathers-on-a-starved-machine.md)),
and with a busy event loop ([bug 695](bugs/695-gather-and-a-busy-loop.md)). Whether a call queued again hung on its error, its line, whether it held a turn, and three
different tests of that line's age. Each had been added for one trace.

**What they shared** was to take 5 s in which nothing was served for an outage. A busy event loop gives the same, and so do 256 calls of 1 MiB at once.

## The rule

A call of a crowd that ends unsaved for want of time, room or a quorum queues again. It stops for one of three reasons.

| reason | why it is needed |
|---|---|
| Its line is down: a run has failed that began after another had failed, over 5 s or more, with none served since. Running out of time or room does not count | An outage must end a line of any length |
| It has run out of time nine times | Its own function may be too slow |
| The client has served no call for a minute | The functions that hold all turns may be waiting for a call that has none |

It chooses its line anew each time, and a call that a shard serves in any line counts for that shard's own. A crowd is now judged over the whole of a call. Before,
it was judged at the two ends of a run, so the first 32 calls of a gather were alone if they ended last.

Waiting calls no longer wake every 5 s. A line that is down empties as each passes its turn on. `Pace` is again only a window of turns.

## Starved

Two copies of the test of large calls shared 2 cores with 10 busy loops, on a machine whose load was about 100. The builds took turns. **Before, 4 of 8 copies failed, and now none of 8.**
Those that passed took 74 to 105 s before, and 82 to 95 s now. With 4 busy loops, the old build passed 4 of 4 that day.

## What we did not build

| option | why not |
|---|---|
| A call that failed takes more of the window next time, until it runs alone | It needs no count. But one slow function would then stop every other call |
| Count a timeout only if no other call had one meanwhile | Two slow functions would excuse each other for ever |
| A line is down after one failure and 5 s | A busy loop makes one round of calls fail together, and their runs look long |

## What it costs

In an outage a gather now fails after two rounds, which is 8 to 9 s. Its waiting calls used to fail after 5 s, and its last runs after 8. A call that is alone, or that has
its own timeout, is as before. A gather whose shard has its quorum and yet saves nothing takes up to a minute to fail.
