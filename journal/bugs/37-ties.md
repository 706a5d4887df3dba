# 37. Ties stopped the seals, and the way out could reverse a commit

**How it showed.** Beside a silent liar and members that deserted their transactions, one crash stopped a shard's seals until
the replica was back. A lost disk stopped them until operators waived its fence, and beside a liar that waiver could reverse a
saved transaction. One case needed no outage in the shard at all: five replicas waited at three votes to two, beside a rival
that another shard's outage had stranded. One simulated outage in six ended in a tie.

**Cause.** [A commit was final on five votes](../four-replicas.md). Four replicas that stand two against two then cannot tell
these histories apart:

| what really happened | who lies now | the author holds |
|---|---|---|
| The absent two and three others voted commit | one that says abort | a commit proof |
| The absent two and three others voted abort | one that says commit | five abort votes, which are final |

**Fix.** A commit is final on six votes, so two aborts justify an abort, and four replicas decide every split. Appeals stay,
for three against one. All that existed only to avoid ties or to end them is deleted: slow first votes, the planned stop and
what beacons said of absences, and the waiver. Proofs of five votes are refused, since a liar and an author could now make one
for a transaction that aborted.

**What failed.** The new quorum by itself let a liar starve honest writers in two ways. Each gave it the one honest abort vote
that it now needs.

1. A replica that the author cannot reach votes abort after the grace. So the liar could end a write's wait at 200 ms, before
   its keys were reserved at 400, and among hostile readers no write was saved in 20 s. A write that has had to wait now keeps
   its place whenever it is aborted after its grace. That includes one which has just been prepared, since readers choose when
   they let go.
2. A replica that was [passed over](../passing-over.md) lacked the part too, and at a round trip of 210 ms the liar alone
   aborted 7 writes of 32. Passing over is deleted.

It also only hid [bug 35](35-lone-witness.md) and half of [bug 38](38-replacement-beside-a-liar.md), which came back with one
replica down. Those have fixes of their own.

**What is left.** Four replicas wait at three to one, if the one holds a rival that another shard's outage has stranded.
No rule decides that safely.

**Test.** `two_votes_against_two_abort_without_a_fifth`, `five_decide_beside_a_rival_that_another_shard_has_stranded` and
`the_seals_go_on_after_two_lost_disks_or_one_beside_a_dead_replica`, in `testkit/sim/tests/recovery`. The starved writers are
in `testkit/sim/tests/voting_attacks/missing_parts.rs`. The tests of appeals and late votes now stand three against one.

**Found by an independent check.** A write kept its place only where it had queued. So a crowd that showed a reader to one replica after
another won it one place an attempt, and it took up to 3.8 s. It now keeps its place wherever it has been prepared for half a grace,
and takes 0.6 s: `nor_does_a_reader_that_is_shown_to_one_replica_after_another`. The liar also aborted a distant author's
writes, which is [bug 87](87-distant-author.md).

**Cost.** Beside a liar nearly every commit takes a second round, and skewed keys conflict 5 or 6 points more often. These are three
alternating runs each of `bench --seconds 15 --liars mixed --hostile-percent 6`, on 32 virtual cores of an AMD EPYC. The later version
has the other fixes too. The new quorum alone took the p50 at 10,000 a second to about 100 ms, and the p99 to about 190.

| rate | version | p50, ms | p99, ms | replicas' CPU for each, µs | commits in one round |
|---|---|---|---|---|---|
| 5,000 | 213b7f9 | 19 to 20 | 43 to 50 | 2,370 to 2,410 | 99.8% |
| 5,000 | 929b812 | 44 to 46 | 103 to 126 | 2,810 to 2,840 | 5 to 6% |
| 10,000 | 213b7f9 | 47 to 49 | 86 to 93 | 1,290 to 1,320 | 99.8% |
| 10,000 | 929b812 | 115 to 131 | 238 to 277 | 1,700 to 1,740 | 4 to 5% |

Every run saved over 99.97%, left nothing unknown, and audited clean. But 10,000 a second missed the limit of 250 ms in two runs of three.
The 60,000 a second on 96 machines was measured with five votes, and is not shown for this version.
