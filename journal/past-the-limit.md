# Past the limit

## The problem

Two shards on VMs of 8 cores, with a mixed liar each and 6% of hostile traffic, held 10,400 calls a second. The voter took
41 to 52 µs for a part. Offered 20,800, they saved 13,000 a second for 8 s, and then 3,000 to 6,000 for as long as the load
lasted. A part then took 150 µs, seals were 20 to 90 s old, and 2,573 outcomes were unknown.

The voter's profile was full of spilling. But the seals had stopped before anything was spilled, and the replicas' own
metrics showed why. These are the honest replicas of the second shard, over the whole run:

| cores lost to the host | 0.35 | 0.6 | 1.7 | 2.7 | 4.0 |
|---|---|---|---|---|---|
| ticks in 120 s | 4,100 | 3,100 | 4,600 | **980** | 3,000, and at times out of service |
| ticks of over 51 ms | 17% | 26% | 14% | **96%** | 25% |

While its liar does not vote, a shard needs four of those five, so it goes at the pace of the fourth. Clients followed
[the third-worst report](reports-and-one-window.md), which came from one of the first three. So the replica that set the
pace was always overloaded, and sealed too slowly. Four seconds later both shards spilled.

## Two ways to reproduce it

**The simulator** now has a speed for each seat (`calls/unequal_machines.rs`). Two shards are offered 1,200 calls a second for
11 s. If all machines are like the second slowest, they save 858 with none unknown, and no seal is over 3.9 s old. So our
earlier tests, whose machines were equal, could not have shown this.

**Real processes** had a throwaway patch, which made the voter sleep in proportion to the processor time that it had used. It
was 14 times slower, and in one shard two replicas were 24 and 34 times slower. The shared quota and the spill's limit were divided
by 14. The command was `bench --shards 2 --members 40 --liars mixed --hostile-percent 6 --rate 1500 --seconds 24`, on four cores
that compilers shared. It collapsed as the VMs had, down to their 8.9 reads for each call.

## The changes

| | change | why |
|---|---|---|
| A | The second-worst report counts, up to a third of what a commit takes beyond the quickest | Reports cannot show whether the liar votes. The time of commits does, and a report vouches that it is a queue and not noise |
| B | That time is the last commit's, or the mean of the last second if that is longer | A liar that votes by spells let clients run away from the slow replica between them |
| C | A member that was put off in the last 500 ms is told the length of a tick, and not zero | Its reports swung between 0 and 700 ms, and a window gains twice as much at zero as it can lose |
| D | For a second after a cut, a window grows at a quarter of its pace | Quick replicas answer reads in a tenth of the time that the slow one's report takes |
| E | Spilling begins at an eighth of the memory, between 160 and 1,200 MiB, or once a member has used half of its room | 160 MiB is under 2 s of a full shard's work |

In the simulator, which always spills, a cell is calls saved a second, unknown outcomes, and the oldest seal in seconds. Each
is one run. The numbers in a heading are how slow the five honest replicas are.

| | silent liar; 2, 2, 2, 4, 6 | silent; 1, 1, 1, 4, 12 | mixed; 2, 2, 2, 4, 6 | mixed; 1, 1, 1, 4, 12 |
|---|---|---|---|---|
| before | 583, 0, 16.6 | 567, 1, 12.3 | 652, 11, 9.9 | |
| A | 732, 0, 4.5 | 660, 1, 4.1 | 715, 1, 10.0 | |
| A, and everyone is always told the tick | 778, 0, 4.0 | 681, 0, 4.0 | 677, 0, 6.0 | 643, 0, 7.6 |
| A, B, C | 797, 0, 4.2 | 732, 0, 3.9 | 709, 0, 4.2 | 646, 0, 4.8 |
| A, B, and D at an eighth | 787, 0, 4.1 | 638, 0, 4.0 | 712, 0, 4.6 | 643, 0, 4.5 |
| A, B, C, and D at an eighth | 752, 0, **14.4** | 796, 0, 3.8 | 696, 0, 4.2 | 685, 0, 4.2 |
| **A, B, C, D** | **796, 0, 3.9** | **812, 0, 3.8** | **749, 0, 4.6** | **636, 0, 3.9** |

B was not run alone, and the differences among the last four rows may be luck. The seal of 14.4 s was
[a bug of its own](bugs/552-held-after-the-close.md), which all these runs still had. In the last row, no call took over 70 ms
from 5 s after the surge.

| real processes, one run each | saved a second | unknown | oldest seal, s | reads for each call | median commit, ms |
|---|---|---|---|---|---|
| before | 331 | 107 | 27.4, and growing | 8.6 | 379 |
| E | 520 | 2 | 15.4, and growing | 7.5 | 333 |
| A to D | 976 | 0 | 4.3 | 3.8 | 228 |
| **A to E** | **763** | **0** | **5.9** | 4.7 | 189 |

The machine's other load differed among those runs, and was least in the third. Once seals keep up nothing is spilled, so E can
add nothing to it. We did not search for the rate that holds, in either setting.

## What we did not take

- **Always following the second-worst report.** A liar that reports an endless queue could then close every window whenever
  one honest replica was slow, as a returning one is. With A it can only have noise count as a queue meanwhile.
- **Telling everyone the tick.** A flood would [shrink honest windows](reports-and-one-window.md#the-choices), and C does as well.

**Our wrong guesses.** We began with the spill, which only makes the collapse deep. We suspected a queue in the sockets that no
report counts, but the slow replica's reports were true, and were ignored. And we took the Merkle paths in the profile for
verdicts that peers had asked for. By the counts of events, most were cut for entries that were being spilled.

## What is left

- **A spilled part still costs three times as much.** It is encoded with its signatures, summed, written, read back and deleted,
  all on the voter. A shard at full load whose seals are held up from outside will reach that in 5 to 12 s.
- **Beside a mixed liar the simulator saves 74 to 87%** of what equal machines do beside a silent one. The slow replica falls behind
  while the liar votes, and then fetches parts and answers repeats. Verdicts for those answers are still cut on the voter.
- **Seals are then [a little late](bugs/553-late-seals-on-unequal-machines.md).** With the cure of bug 552, the first three
  columns gave 784, 806 and 740 a second, and seals of 4.2, 3.8 and 5.1 s.
- **The slowest replica gets no relief,** since the quorum does not need it. It falls behind, and copies what is sealed.
