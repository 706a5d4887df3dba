# The promises of 0.4.0, checked from outside

**The problem.** [The earlier runs](promise-runs.md) knew nothing of what this release adds. Each new feature had its own tests, but most bugs
had lain where two features meet. Eight mends and [finding out why](finding-out-why.md) had had no independent check either.

**The result.** No saved write was lost, no read was wrong, and nothing leaked. Two answers were wrong, and three explanations misled. All are
mended: bugs [720](bugs/720-frozen-key-told-of-conflicts.md), [721](bugs/721-extract-passes-for-the-mirror.md) and
[722](bugs/722-explanations-that-misled.md).

## How it was done

The checker wrote none of the code. It took [the second check](../testkit/promises/README.md#a-second-check), which is not part of this project,
and added one process that uses all the new features at once, in every run. So each feature meets every other, and every fault.

| what the clients did | what the record was held to |
|---|---|
| Wrote and deleted under rules on `now` and `body = old.body`, alone and in batches | A replay in the order of timestamps. No saved write breaks a rule, and each denial names a key and a rule that were broken |
| Listed tables through Python, HTTP and `export`, in small pages, and resumed after kills | Each listing is the replay at one seal, cut to its member's grants, and that seal has all that was saved before |
| Ran two mirrors that were killed every few seconds, and `--once` in small steps | The same, whenever they said `complete`, with each row's transaction and time |
| Took, checked, exported and restored backups | The same, at the backup's epoch |
| Followed feeds | One change for each key and epoch, with the `op`, transaction and author of its last write |
| Froze two keys, went on using one, and later replaced it | Nothing that began after `freeze` was saved, and nothing was read 3 s after it. The member was still paid |
| Amended a table's choices, fields and grants, and then the voters | Nothing new was saved early. A non-voter, a frozen signer, frozen voters and a repeated choice were refused |
| Ruled on four hospitals' claims for one patient at once, beside doubts and reversals | Each call's parts verify, have its own status, and name no other hospital. The deductible is taken once |
| Dawdled over the busiest keys until they had priority | Strict serializability, with all the other calls |

Each run has two shards, about 120 calls a second, deserting members, and clients that are killed and have wrong clocks. It ends with a cut of all power.

| run | besides |
|---|---|
| disks | Wiped, rolled-back, damaged and restored disks, and revivals, beside liars |
| split | A shard is split beside a liar, with one seat killed in both halves. Revivals follow |
| distance | Round trips of 40 ms, a replaced seat, partitions and a revival |
| honest | No liar, so that two disks can be lost, also while a seat is replaced |
| liars | All 13 kinds in turn, each beside a second fault |
| raiders | The benchmark's hostile members, with every attack |

**The checker can fail.** It caught each of 50 falsifications of a true record, 28 of them in the new features. With all six disks of a shard rolled
back, it reported the lost writes, and the listings, mirrors, feeds and backups that lacked them.

## The runs

The machine was shared, at a load of 60 to 260 on 32 cores. The runs had six of those cores, which builds and up to three runs shared.

| build | runs | calls | wrong answers | runs that broke a promise of time |
|---|---|---|---|---|
| Before these mends | 4 | 63,545 | Bug 720, in each | 0 |
| With 720 and 721 mended | 7 | 88,423 | One denial with no key, of bug 722 | 2, which had two cores each |
| With 722 too | 6 | 85,057 | 0 | 1, beside a build |
| With the last changes to priority and to listings | 9 | 104,924 | 0 | 7 |
| c4565779, by another checker | 5 | 56,424 | 0 | 4 |
| The same: three of those four again, with four cores each | 3 | 45,215 | 0 | 3 |

**So the promises of time are not shown for this release.** In the fourth row the late and unknown calls came in all runs at once, while the load was
130 to 260. As a control, that build and the first ran side by side for a minute. Their replicas took the same processor time, 80% of a core against 78%,
and they broke the promises 18 and 16 times.

The machine was not quiet for c4565779 either. The load was 54 to 200, and the host withheld up to 45% of the processors' time. The check's script also
put three runs at a time on the same six cores by mistake, and other work used those too. Three runs were therefore repeated, once, each on its own cores.

| run | misses of time | repeated | |
|---|---|---|---|
| liars | 921 | 12 | The clients' own timers were up to 4.1 s late, and then 2.7 s |
| distance | 675 | 6 | Both times, the check also found too little done to count as whole evidence |
| disks | 434 | 13 | |
| raiders | 1 | | One call on its own keys was shed |
| honest | 0 | | |

One call can count as more than one miss. At first, the first three each twice took 29 to 54 s to serve and seal again after a fault, and none missed that
limit when repeated. Of the 31 misses that remained, 17 were calls that ended as unavailable, and the rest were late or unknown. All that points to
the machine, but it takes a quiet one to settle it. The 113 checks of the mends held, and the loss of six rolled-back disks was still reported.

**The sixth run, split, could not be judged.** After the last cut of power all six replicas of the new shard found their stores damaged, and the shard did
not serve again. The check had moved their folders to other disks 80 s before, with `mv` and no `sync`, on a machine that keeps unwritten pages for ten
minutes. Two shorter runs with one seed, which are not counted above, then differed only in a `sync` after that move. Without it, all 12 moved stores
were corrupt after the cut. With it none was, the audit agreed, and 8,077 calls had no wrong answer and no miss of time. So the fault was the check's.
The whole run was then made once with that `sync`, on eight cores. It is not counted above either, and it passed: 14,376 calls, 11 faults and no miss of time.
We then took that for [bug 815](bugs/815-moved-folders.md), and with its fix the run passes with no `sync`.

**On an idle machine, with that fix,** we ran the three parts that had missed promises of time once more, on eight cores each. None had a miss of time, or a wrong answer, in 50,165 calls and 49 faults. The part
on liars was still marked as failed, because one of the check's own billing programs was found to have exited, with status 0.

The check was itself wrong four times, and each was traced before it was changed. It took an amendment's printed second for its exact time. It forgot
the keys of a call's earlier attempts, and a counter whose read had failed. And it expected an amendment to pass whose notice had run out during a fault.

## The mends

| bug | how it was checked | verdict |
|---|---|---|
| 586 | By reading, and by the rulings above, some of which fail beside reversals | It holds |
| 587 | By reading, since only Rust is given an unknown outcome's parts. `Error::unknown` starts from the least disclosure | It holds |
| 592 | By reading. A key owns its bytes, so a shrunk list keeps no frame alive | It holds |
| 615 | Two tables that agree at every moment, joined after `--once` while they were written, and every `--once` under the faults | It holds |
| 616 | Five kinds of table or view under the dropped name | Two passed for the mirror's: bug 721 |
| 620, 621 | In every run, and with three kinds of repeat | They hold |
| 640 | The owner, a table, the manifest, `CURRENT` and the inventory were each lost, and all but the first cut and written over | It holds. No read error was staged |
| Finding out why | 14 kinds of denial, a stranger's errors at a record and at an empty key, a token that may not read, `/top`, request ids, and 600 gathered reads of 1 MB | Bugs 720 and 722 |

One thing was seen and left. A token that may not read can send a patient's id, and is then told the stored key, with its pseudonym, in a denial or
a conflict. The gateway counts that as the key that was sent. `already-exists` did so in the last release too.

## What it does not show

Nothing here ran near a shard's capacity, on PostgreSQL under faults, past the retention period, or through the Rust library directly. Grants were
widened, and never narrowed. No witness of a revival lied. Upgrades have a check of their own.

## The planted bugs

The whole table ran on b72daddb and caught 531 of 537, and none of the six misses showed a fault in the product. Three rows were stale: two no longer
compiled, and one ran another test of the same name. Two bugs were hidden from their tests and now name others that catch them unchanged: shunning a
silent peer hides delays that do not count, and large values go to the readers, which have a bill of their own (that cause was found only by reading).
The sixth showed that the test of bug 552 got the outcome from peers and never reached the mend, so it now withholds that outcome; all six were then
caught, but the other 531 were not run again.
