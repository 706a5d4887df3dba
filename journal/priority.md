# Priority in fixed slots

[A later entry](bounding-priority.md) shortens the slots, and has the present rules and figures.

**The problem.** A [turn](turns.md) delays a read but binds no vote, so a blind write always landed between a read and its
check ([bug 166](bugs/166-starved-reader.md)). It did not take a hot record. With 20 records that were each written 5 times a
second, calls that read 2 to 20 of them in several steps were saved 45% of the time at a round trip of 10 ms, and 29% at 30.

**The invariant.** A priority can only turn a vote into a no, or put off a turn, and only for writes that are stamped in the
first 400 ms of a second. So no answer rests on it or on a clock, and no number of members can close a key for longer.
[The manual](../docs/internals/stalls.md#priority) has the rules. The design called it a claim, which is Harbor's word.

## The options

| option | what happened |
|---|---|
| [Precedence](precedence.md): younger writes wait for an older call | Any reader could delay every write by 400 to 800 ms |
| One binding line for each key, with leases, ages and doubling after lapses | A prototype ended bug 166 in the simulator. On real processes it saved 98.6 to 100% of Zipf traffic, where turns saved all, and a hot record took 23 to 26 updates a second, against 38 to 41 |
| Reading as of a time | Over several keys, it is strictly serializable only if clocks agree |
| A rest for each key after each lease | Not built. A reader needs 20 keys at four replicas to be out of their rests at once |
| **Slots by the clock, as for [a counter's pauses](../docs/internals/reading.md#counters)** | Chosen |

We did not trace that prototype either. By reading, it replaced turns on every busy key with leases that six replicas each
granted, so a lease that outlived its call, or that replicas gave to different calls, idled the record. This design avoids the
question. Nothing is granted, a write is refused by its stamp so that votes seldom split, and updates keep their turns. It needs
no ages, so a false one gains nothing new.

A call that meets no rival sends the same bytes as before. While no call has priority at a replica, a vote pays one test of
an empty map. Otherwise a write that is stamped in a slot pays a few lookups for each key.

## What each step gained, and our wrong guesses

These are single runs, on four cores of a machine with twice the work that it had cores for, or in the simulator.

| step | without it | with it |
|---|---|---|
| Priority after two losses, with all the records read at once | 64 and 41 of 141 reads in steps were saved, at 10 and 30 ms | All were. We did not measure the two apart |
| A read that is held up asks by itself | We took a loss for the only sign. But replicas let a read go at different moments, disagree, and hold it again, so one read took all 3 s, and bug 166's test still failed. Real calls took up to 2.8 s | The test passes, and they took up to 1.2 s |
| Once an update has priority, readers' priority refuses no update | Hostile writers that also asked as readers failed 28% of honest updates with true ages and 81% with false, where none had failed. Turns went on, and their writes were refused | None, and 4% |
| A reader with priority keeps to checks, and may use 90% of its time | 1,022 of 1,027 at 30 ms. A trace showed its votes overtaken, and attempts that straddled a slot's start | 1,026 of 1,027 |
| A read that is held up goes only before blind writes | Its call might yet update the record, but suspended its turns. Of 797 pairs at 30 ms, 764 were saved, against all before priority | See the pairs below. The cause is by reading |

The commits "Give a call that keeps losing priority at what it used" and "Keep a reader with priority to checks, for as long as
one that waits for a pause" have the last two losing forms.

## On real processes

Each cell is one run on two shards. The build before is 14efdf45. Both builds ran at the same moment on the same four cores, of a
machine with twice the work that it had cores for, so a record took only about 20 updates a second at 10 ms, and 10 at 30 ms.
**No run was made on idle cores.** No audit found a violation. `scripts/rivals.py` runs the middle rows, beside a silent liar.

| | round trip | before | with priority |
|---|---|---|---|
| Six shapes of read, scan and update, beside four members that keep putting each record. No liar; the control is this build at level 2, run afterwards | 10 ms | 0 of 18 | 60 of 60, in up to 1.4 s |
| | 30 ms | 0 of 18 | 60 of 60, in up to 3.1 s |
| Reads of 2 to 20 records in 2 to 5 steps, 20 a second | 10 ms | 294 of 634 | all, p99 1.4 s |
| | 30 ms | 161 of 634 | all, p99 2.6 s |
| The writers of those records, which were all saved: p99 | 10 ms | 217 ms | 490 ms |
| | 30 ms | 528 ms | 936 ms |
| Updates of two records, each of which gets 6 a second | 10 ms | all 1,226, p99 455 ms | all, 334 ms |
| The same, with 3 a second | 30 ms | all 938, p99 1,150 ms | all, 1,035 ms |
| One record that is offered three times its capacity: updates saved a second | 10 ms | 18.0 | 20.4 |
| | 30 ms | 9.4 | 10.3 |
| Reads of that record and then another | 10 ms | 16 of 37 | 29 of 37 |
| | 30 ms | 19 of 46 | 16 of 46 |
| `--traffic zipf --rate 250 --liars mixed` | 10 ms | all, p99 832 ms | all, 543 ms |
| The same at 130 | 30 ms | all, p99 768 ms | all, 912 ms |
| Harbor at 400 a second, with mixed liars and 6% hostile | 10 ms | all, p99 779 ms | all, 533 ms |

In the last three rows no write was refused for priority, so their differences are noise or other changes. The writers in the
third row come at a fixed rate. Writers in a loop, in the first row, kept 91 to 111% of their rate beside one caller, which
is as much as the machine's load varied. With 634 calls a run, 99.9% is not shown: an earlier form lost 1 of 1,027.

In the simulator a record takes 33, 11 and 4.9 updates a second at 10, 30 and 70 ms. At a third of that, 0, 0 and 1 of about
2,000 pairs fail. Turns do that alone, and [bug 168](bugs/168-two-busy-records.md) is restated by it.

## Under attack

In the simulator, 34 members ask for priority at one record once a second, beside a liar that is silent or votes no. Honest
updates keep it a third busy. The control is level 2, which ignores the request. Each cell is the honest updates that failed,
of about 135 at 10 ms, 48 at 30 ms and 20 at 70 ms.

| the hostile members | control | asking as readers | asking as updaters |
|---|---|---|---|
| only ask: all six replicas, or two or three, for the key or its prefix | | 0, 0, 0 | |
| also read, and desert | | 0, 0, 0 | |
| leave turns unused, with true ages | 10, 0, 0 | 0, 0, 0 | 8, 1, 0 |
| the same, with false ages | 67, 15, 3 | 64, 21, 6 | 67, 20, 1 |
| write in their turns, with true ages | 0, 1, 0 | 0, 0, 2 | 0, 2, 1 |
| the same, with false ages | 0, 29, 11 | 4, 29, 13 | 0, 32, 12 |

Members that may write a record could already fail its updates, and still can. With false ages and a reader's priority they
failed 91 and 46, against 85 and 40. That is near what two draws differ by, but it was on the worse side in each of our runs, and
the tests allow a twentieth of the calls. [More seeds](checking-priority.md) later showed that it is no noise.
No attack on priority has been run on real processes.

**What a hostile reader gains.** It can refuse a busy key's writes for 400 ms in each second, at no cost to itself. Those writes
are late, and a key that only gets blind writes loses 40% of its capacity. We thought that a key with no unsealed write was
out of its reach, but [through a range it was not](bugs/591-priority-on-a-wide-range.md).

## What was not deleted

The aim was under 30 mechanisms against stalls and overload, from about 50. **That is missed:** this adds one, with four
constants, and deletes none. Only `precedence.patch` is gone. The prototype deleted more because it was a lock for writers
too, which is also where it lost. By reading:

| mechanism | why it stays |
|---|---|
| Reservations, rests, the shut-out, the retry's lead | They get a write past readers. Priority gets a call past writes |
| Readers first after 600 ms | It answers a read at a record whose updates have priority ([bug 590](bugs/590-readers-of-a-full-record.md)) |
| Pauses and late adds | Priority refuses no add. Slots could serve for pauses, but payments would then abort where they now wait |
| The vote after stale checks | It is all that level 2 has, and it serves when too few replicas answer |

A consortium at level 2 needs them all. `stalls.md` went from 2,450 words to 1,800 only because two sections moved to a page
of their own. Bugs 49, 64, 65 and 92 are untouched: they are about adds, and about readers and stallers that hold up writes.
