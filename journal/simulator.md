# A simulator that assumes the worst, and what it found

## The problem

The replica was written in one piece and had never run. Its dangerous executions need four or five things to coincide: a
vote, a lost disk, a liar and a client who each do their part at the right moment. A simulator that waits for its random
attackers to finish such an attack before it complains would need very many seeds, and at about 50 ms each we can afford
100,000.

## What we chose

- **The auditor does not wait for the attack.** It sees each statement as it is signed, takes the faulty replica to have
  signed everything, and counts an outcome or a seal from the instant that it *could* be assembled. An honest replica that
  signs an outcome, or applies an epoch, before that instant fails the run on the spot. Its quorum sizes are its own, so a
  wrong one in `quorum.rs` does not blind it. That is why most of the planted quorum bugs fall to seed 0.
- **An attacker who knows everything.** The liars and hostile clients also run as real processes, so they know only what
  reaches them. The attacker takes every signature ever made and offers whatever evidence they add up to, enough or not.
- **Each seed draws a few kinds of fault**, and a fault is usually timed to just after a burst of transactions.
- **Signatures are real, and verified once for the whole world.** A root that an honest signer has just made is recorded
  as good, and anything else goes through Ed25519. In a profile, signing is then about a fifth of the time, and verifying
  a few percent.
- **The store keeps every version of every row.** A snapshot is then a number, and a crash is a return to an earlier one.

A wrong guess: we expected signatures to dominate. In the first profile the largest cost was the auditor, keeping a case for
every header that the forging liar made up. It now learns only headers that a replica could come to sign for, and the
same 100 seeds took 4.5 s instead of 7.2 s.

## What it found in the replica

193 of the first 200 seeds passed. No seed has shown a breach of safety; these are all failures of progress.

1. **A catch-up could chase the edge of the history for ever.** It asked for history from the oldest epoch that its peers'
   beacons named. With a short retention they had pruned that by the time the request came, and it began again. A snapshot
   never changes, so peers now serve the history that the *snapshot* holds, and the copier fixes where that begins when it
   chooses the snapshot.
2. **One outage could bar an honest member from its own keys for 75 s.** A single slow transaction could run up the whole
   debt of 1 s, which decays at 1%. Five of the first 200 seeds ended so. One stall now costs at most 100 ms, and no one owes
   more than 100 ms beyond what is tolerated: it takes three stalls to be barred, and lasts at most 10 s.
3. **A replica that had once signed a far view or position never counted again.** Peers kept only its highest view, and
   acknowledged only its highest position. Beside a stale disk, where all five others are needed, a liar that had been put
   right still held the shard up for good: 15 of 1,500 seeds. Peers now take its message for their own view, and acknowledge
   any position up to the one that they hold.
4. **A sweep of spilling never ended under a trickle of questions.** It stopped only on an empty batch, so whatever was restored in a
   tick was spilled again in that tick. This one the benchmark saw first, as 155,000 spills for 30,000 votes. A short batch now ends it.
5. **Reporting empty epochs in runs could stall a shard for good.** One seed in 40,000 had a liar show only a late seal of a run. The
   seals before it still had to be made, and two replicas, rebuilt one after the other, had their fences in that gap, which left three
   signers. A report that a later seal's chain proves is now exempt from the fence.
6. **A liar could keep a replica asking for listings without end,** by always saying that there was more. Every seed passed, but one drew
   926,000 requests in 4.8 simulated seconds. Only a full page is now followed up.

## Where the checks were wrong

- We demanded progress from a shard with a stale disk once its liar had stopped. A liar that has signed a position beyond its
  own log cannot stop: at its next start it is proved stale, and the shard has two stale disks. Such runs (5 of 1,500) are
  now checked for safety alone, and counted.
- We demanded that an honest member commit at once after the storm. After fix 2 it was still throttled in 4 of 12,000 seeds,
  and the protocol allows that, since a bad network looks like stalling. Three checks replace that one: a member who took no
  part must commit at once, one who did must within the 10 s that a debt lasts, and while every shard keeps its quorum no honest
  member may be throttled at all.
- Silent corruption was tracked by a flag on the replica, cleared when its store next matched its peers'. That raised two false
  alarms: the first replica to reach each epoch has no one to match, and a crash can bring an overwritten corrupt row back.
  The disk now knows which rows it corrupted.

## What it did not reach at first

Reading the replica showed whole paths that small transactions never take: a second slice of an epoch, a second page of a copy or
of a hand-over, a change of snapshot in the middle of a copy. Each got an event, so that it shows when no seed reaches it, and 4% of
seeds now carry 600 KB values or 900 keys a transaction.

Of 31 planted bugs, 30 fell within 750 seeds. The one that survived 1,500 threw the hand-over away. To matter, that needs a commit
that only three honest replicas know of, one of them wiped, seals held up, and a rival after the rejoin. The attacker now plans exactly
that.

**Tests go blunt as the code moves.** A full run of the 176 planted bugs at bec7771 caught 174. One test's transaction was by then refused for the charter that its header named, before it reached the rule under test. The other
ran up its debt only in its last round, and tried nothing afterwards. Both had gone on passing. Each was given more to do, and now fails with its bug.

At 206373e it happened again: 179 of 181 were caught. `an_outage_does_not_use_up_the_retention_period` no longer notices history being pruned too fast, and `a_copied_seal_is_kept_only_with_good_signatures` no longer notices
the check taken out. The rules for pruning and for copying had just changed. The first watched only one step of pruning, which now stops at what the peers' beacons have claimed; it now also watches three. The second had relied on the liar
being asked first for history, and an empty page of data now took that turn. It now lets no seal through by another way until the liar has forged some, and asserts that it has.

## Running every planted bug

On the new protocol the table had never been run whole. It did 31 rows in 12 minutes on 8 cores, up to 186 CPU-seconds a
row, nearly all of it in the optimizer. Nor did it check that a row's test passes without the bug.

The copies now have a profile of their own: dependencies at level 3, our crates incremental, and no link-time
optimization. These are CPU-seconds, from one run each on a busy machine:

| our crates at | an edit in the replica | a line added in the protocol | 8 scripts | 6 seeds |
|---|---|---|---|---|
| level 0 | 5.7 | 12.7 | 15.9 | 8.9 |
| level 1 (chosen) | 4.9 | 70.7 | 3.6 | 2.1 |

Level 0 wins on short scripts in new copies: 16 CPU-minutes against 29 for the 25 rows on births and splits. But five rows
in six edit the replica, and some need 2,000 seeds. Three more things cost time:

- The simulator's program and its tests got dependencies with different features, so each copy built everything twice. Both now come from one build.
- Each copy compiled the dependencies again, for up to 10 CPU-minutes. A new one now starts as a copy of the control.
- Six rows named a test of 2,000 seeds, and each ran it again as its control, for over 10 CPU-minutes. A control now runs
  once. Those rows now name the first trading seed, so that their control is the one seed that failed.

**The first whole run, at f578caab,** took 36 minutes and 321 CPU-minutes, or 44 CPU-seconds a row, before that last change.
Of 438 rows, 425 were caught. Three more failed their test, but we stopped their controls. The slowest random row was
`two peers are believed about a record`, at seed 2182. Ten were not caught, nor was the first below in a run just before.
None showed a fault in the shipped code.

| row | why it was not caught | now |
|---|---|---|
| a parent catches up without leaving a seed | The seat replayed all history instead, which is no full copy | The test looks for a stray that only the seed has |
| a reader does not keep a long pause open | The script stalled the later add too, and that had only three votes | It stalls one add, and the liar backs the other |
| no room is a member's own | The quota now refuses 31 of attack 43's 34 parts | A new test fills the room from 520 members. The row leaves the quota alone |
| any long wait is a stall | It did not compile | The row is mended |
| a pause counts as a round trip | Attack 47 looks only after 4 s | A new test times a repeat: 1.1 s, and 2.1 s with the bug |
| a peer pays for stamps that prove real | The test sent no more than the budget | It sends five times as fast, through one peer |
| marks are lost in a restart | The fence of each start refuses the same write | The row removes both. The test passes with either alone |
| a write that the liar aborts as its turn comes loses its place | After so long a wait the write keeps its place anyway | The test also tries a wait of 20 ms |
| a part that three replicas lack holds its keys for a whole wait | Attack 44 stays within its limit | A new test times one such part: 24 ms, and 40 ms with the bug |
| three votes are a certificate | The edit came after an early return on fewer than four | It comes before |
| finishers wait for a part that is held back | Attack 28 has no pause, and only a pause holds a part back in this way | A new test has one |

The logged bound on readers' marks, `marked_through`, may thus be needless beside the fence. It stays, since no one has
proved that.

**After the fixes of the bug round,** a whole run at 4ab79b24 caught 455 of 457, in 55 minutes and 183 CPU-minutes on a busy
machine. Later fixes blunted two more. Each time, a new mechanism had come to cover the test's case.

| row | why it was not caught | now |
|---|---|---|
| a starting replica stays in doubt | A seal that empty epochs lead to ends the doubt too | A new test has a commit meanwhile |
| only the newest seal is passed on | A later seal proves the empty epochs before it | A new test has a commit in each |
| a split part waits as long as any | A split round is left sooner, so there is time to spare at 100 ms | The row names the test at 150 ms |
| a finisher gives up before the longest stall is over | For the same reason, the stall is shorter | A new test has shards of 50 and 100 ms |
