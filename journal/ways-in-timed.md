# Timing every way in

A shell command took 130 ms, where Python took 2 ms to read and 11 ms to write. Feeds, listings and mirrors had not been
timed from outside. `scripts/ways` now times them all, and checks each result. We also tried awkward inputs at one size and
at four times that, to find costs that grow faster than the input. We found none, but three that paid a round trip or a
sync for each item.

**How it was measured.** *Before* is 499a211d, and *after* is f7fe2aee, which has other changes too. Both were optimised,
without whole-program optimisation, and Python's native library of *before* was not. The cluster and the client shared
three cores of a machine whose load was 65 to 130, so times are noisy, and processor time is the steadier figure. The builds
ran by turns: `python scripts/ways BINARY --claims 6000`, with 340 members and 4 shards unless a row says otherwise.

| three runs each | before | after | limit |
|---|---|---|---|
| Shell `get`, ms | 58, 80, 84 | 33, 43, 42 | about 10: a process, six handshakes and a read |
| its processor time | 52, 59, 59 | 23, 27, 23 | |
| Shell `put`, ms | 63, 80, 85 | 68, 60, 47 | that, and a commit |
| Shell `get` beside a silent liar, ms | 96, 104, 107 | 44, 51, 45 | as without one |
| Shell `get`, 16 shards †, ms | 94, 185, 106 | 63, 96, 59 | |
| its processor time | 70, 128, 78 | 38, 62, 36 | |
| Shell `put`, 16 shards †, ms | 149, 119, 121 | 86, 145, 82 | |
| Each amendment in the charter's file, ms of processor | 19 | 15 | about 3, to parse it |
| `import` of 3,000 lines whose keys repeat by Zipf's law, s | 4.9, 7.5, 7.4 | 0.04, 0.06, 0.07 | one commit |
| `export` of about 900 groups, s | 4.1, 6.1, 4.9 | 3.5, 3.6, 3.6 | 3, for a seal |
| `watch --cursor --once`, 30,000 changes, s, one run | 22.2 | 3.8 | 3, for a seal |

† Both clients used one cluster of the earlier build, 20 s after its start.

## A command's start

**We had guessed at the charter and the handshakes, and both were second.** Over half of a `get`'s processor time was aws-lc
timing the processor's jitter, to seed its random numbers before the first handshake. That took 30 to 40 ms in every process,
Python's first call included. It is now built to seed from the kernel, with the processor's generator as its second source. Our
keys already came from the kernel. A program that builds the Rust client in a workspace of its own pays the 30 ms once,
unless it sets `AWS_LC_SYS_NO_JITTER_ENTROPY` too.

**Weak keys.** Each exchange key was tried in a whole agreement, and each signing key was decoded again in every version of
the charter. Three doublings now find the first kind, and a test compares that with the agreement. The second is looked
at once. That saves about 5 ms for each version.

**A silent replica.** A new client chose its readers at random, and waited 50 ms or more if one was silent. But it had
just asked every replica for its health. Those that owe it that answer now come last, until the question's deadline.
The liar had added 25 ms or so to the mean `get`, and now adds about 5.

What is left of 38 ms at 16 shards is about 5 for the process, 8 for the charter, and most of the rest for handshakes with 96 replicas.

| not done | why |
|---|---|
| Dialling only a few shards | A command learns the charter from the first two that answer, and meanwhile opens the one that it will need. To dial that afterwards would save about 20 ms of processor, and cost two round trips: 140 ms between regions |
| Verifying an amendment's signatures as a batch | They are most of its 15 ms, when all 340 members vote. A batch needs secret weights, and reading a charter has no source of those. Naming 40 voters would save more |
| Trusting a file that has been verified before | **A hundred amendments still cost each command 1.5 s.** Only this would end the growth. But it changes the root of trust, which needs a design and a check of its own |
| A shorter wait for a fifth replica | With a silent liar and one more replica down, in a cluster of one shard, every command took 250 ms more. The fifth answer is what makes the time safe from a liar beside a wrong clock |

## A sync, a transaction or a round trip for each item

**`watch --cursor`** synced after each change. That allowed 1,500 a second at best, and 140 on a busy disk. The changes of a page
now share their syncs, so a crash can repeat a page where it repeated one change. If the reader of a pipe leaves, the cursor
is kept at the last change that the pipe took. As before, it cannot know which of those were read.

**`import`** ended a batch at any key that was in it already, since a later line could hide an earlier one's fault. So 5,000
lines for one key did not finish in 40 s. A put can now replace a put, where the only faults that the first could have are
also the second's: both lines only put, neither can be too large, and the table has no fields, rules or indexes. In any other
table replicas must see each step, and a repeated key still costs a commit.

**`export`** read its groups one after another, so 4,000 took 14.7 s, and would take minutes between regions. It now reads
the first pages of 32 at once, and drops them if it moves to a newer snapshot.

## What we left

One run each, after. The earlier build differed by no more than the noise, except where the text below says.

| way | items | time | client's processor, each |
|---|---|---|---|
| One `get`, over HTTP and from Python | | 1 to 4 ms | 0.3 to 0.8 ms |
| One `put`, likewise | | 10 to 18 ms | 0.9 to 1.8 ms |
| One `get` of a cold document of 10 KB: HTTP; Python; the shell | | 3; 8; 50 ms | 0.5; 0.6; 31 ms |
| A gather of those: cold; warm | 3,000 | 0.6; 0.7 s | 0.17 ms |
| `import`: of 200 bytes; of 10 KB | 30,000; 3,000 | 1.2; 1.0 s | 11; 127 µs |
| A whole table, in each of the three ways | 30,000 | 2.9 to 3.4 s | 3 µs |
| The feed: the shell and HTTP, which wait for a seal; Python | 30,000 | 4.1 and 3.2; 1.0 s | 5 to 7 µs |
| `mirror --table`: afresh; following | 30,000 | 3.6; 7.1 s | 16; 41 µs |
| An 837; a FHIR file | 6,000 | 3.9; 4.3 s | 0.9 ms |
| A run: adjudicate; pay | 6,000 | 9.2; 8.0 s | 0.3; 0.2 ms |
| Harbor's mirror; `x12 remit`; `claim list` | 18,002 | 10.3; 7.9; 0.3 s | 260; 200; 11 µs |

- **The wait for a seal is the limit of most small inputs.** A listing of three records takes 3 s, and a run of two claims
  takes 6 to 7, since it waits once for its list and once for its control total. Only the charter's timing can shorten that.
- **A mirror that follows reads each changed record by itself,** since a feed carries values only in write-once tables. So
  following a bulk load is slower than loading afresh.
- **A FHIR file for one patient takes a commit for each claim:** 13 ms each, for 100 and for 400.
- **Cold** means that the cluster was restarted, and its files dropped from the kernel's cache. The store had only 30 MB,
  and the host may have cached the disk. So this shows that no way in adds a cost, and [old data](old-data.md) has a large store.
- **A gather of rulings, seven for each patient, came short in two runs of six.** The earlier build lost 382 of 5,250 as
  conflicts, and a build between the two lost 221 of 3,500 while tests shared its cores. The later build ran once, and lost none.
  We did not find the cause.
