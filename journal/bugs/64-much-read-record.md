# 64. At a real round trip, calls that only read a much-read record fail

**Open in part.** In one simulated run of 50, over 0.5% of such a record's readers or updates still end as conflicts. The last paragraph has the present state.

**How it showed.** With `--round-trip-ms 70`, half of the calls read one record that changed twice a second. A fifth of all calls ended as conflicts, with no
attacker. With stallers, half of the record's updates failed too.

**Cause.** A write that waited turned away every reader that was under way, and split the votes of some, which then held it up for longer. It gave up after a fixed 400 ms,
which at that distance is less than it takes to finish a stalled reader. So updates took longer than the time between them, and the line at the record prefers updates.

**Fix.** In part. A waiting write lets earlier parts in for 1.5 round trips, and a wait for a key lasts for at least 8 round trips, up to 800 ms. Of 9,550 simulated readers
at 70 ms, these failed:

| | before | after |
|---|---|---|
| no liar, no staller | 63 | 0 |
| stallers | 1,106 | 39 |
| a silent liar | 2,292 | 30 |
| both | 3,449 | 900 |

**Open.** Beside a liar every commit takes the slow path. An update then has the record for about 250 ms, and has waited as long for the readers before it, or longer if one
stalls. Two a second leave next to no time over, in whatever order the line is served. On real processes, at 80 ms and on a machine with three times the work
that it had cores for, the gain was small: 72% of all calls were saved beside a liar, against 65%, and 72% against 68% with stallers too.

The fix for [bug 83](83-disk-under-a-second-old.md) then doubled the hops, and so halved the updates that such a record can take. Beside a silent liar, 68% of them are saved
over six simulated runs, and 57% in the test's, where 96% were. Its readers are still saved: 99.6%, and 96% beside stallers. On real processes 11 of 25 updates were saved, against 24.

**Test.** `voting_attacks::distant_calls`. The one with a liar and stallers is expected to fail, and so is the one that counts the updates beside a liar alone.

**Cost.** More readers get in, so updates wait for longer: beside a liar and stallers 20 of 106 failed, where 16 had. Where a round trip is over 50 ms, a part that waits for one key holds
its others for longer.

**Found by an independent check.** The longer wait let hostile readers keep a write out for longer ([bug 88](88-queued-readers.md)). It also leaves less time
for an abort. Of 1,350 simulated attempts at hot keys beside a silent liar, each with only the least reserve of 1.5 s, 100 had no outcome in time at a round trip of 300 ms,
where all had had one. All had one at 250 ms, or with 2 s, and a client that has met such slow outcomes reserves up to 2.5 s.

**What failed.** Giving readers a turn, once one had waited for 300 ms, saved nearly all of them beside these two changes. But then 17 of 80 updates failed beside stallers alone, where one had.
Either change alone was worse than both: the longer wait saved no readers, and letting readers in without it failed more updates.

**Under shard verdicts.** Beside a liar alone, all 2,340 readers and all 23 updates are saved, and that test now passes. With deserters too, all the readers are
saved and 22 of the 23 updates. The one lost four races in a row to other updates. That test is still expected to fail. Real processes have not been tried again.

**With [one quota](../one-quota.md).** That test passed for a while, by the luck of its draw. Over 12 draws, 26 of 283 updates were lost, 10 of them in one. An update has the record for
about 400 ms, so two a second at random come in bursts that outlast a call. The test now takes eight draws, and is expected to fail.

**With [a shorter wait for split votes](142-split-rounds.md).** Over the eight draws, 92% of updates are saved, where 84% were, and in each at least 99.5% of readers, where one had 95%. What binds is the record's time.
Before that change, a line that never let readers go first saved 99% of the updates, but as few as 87% of the readers.

**With [parts offered at a distance](145-queued-readers-at-150-ms.md).** A deserter's part was in an update's way for 6 round trips more than it needed to be. The eight draws now pass. In 32 more, every update
is saved, and at least 99.5% of readers in all but one, which has 99.45%. So `so_it_is_whatever_the_draw` has that one, and is expected to fail.
On real processes, one run of `hot-read-stalls` at 70 ms and 100 calls a second, beside a silent liar, saved all 815 calls and all 20 updates. It had no control.

**A test that does not rest on one draw.** Jobs' delays shifted the simulator's dice, and that one draw passed. The bug had not gone: of 200 draws, one saved 99.1% of the readers, and three
lost an update, of about 25. It grows with the deserters. At 36 a second, two draws of four fail. At 100, all four do, and save 93 to 99.8% of the readers and 74 to 96% of the updates.
So the expected failure is now `so_it_is_while_many_desert`, with 100 a second. The test of eight draws at 12 a second is unchanged, and about one shift of the dice in seven will fail it.
