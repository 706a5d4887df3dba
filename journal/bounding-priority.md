# Bounding what priority can take

**The problem.** [Priority](priority.md) was to leave honest calls no worse off under attack, and
[did not](checking-priority.md). A hostile reader could refuse a busy key's writes for 400 ms in each second. Once the
benchmark's hostile members did so, it reached the main job too. Harbor lets no hostile member read a busy record that honest
ones write, but each may scan its own rows of an index, and every step of a claim inserts one. In a run of 7,500
transactions there were 696 no votes for priority, from three replicas of each shard.

**What cannot be had.** A hostile reader can do all that an honest one does: lose twice, ask, read, and check at the last
moment. In the row of many-record reads, every honest member has priority in nearly every slot. So no charge, rest or proof of
use tells the two apart, and we built none. What can be bounded is what all readers together take.

**The invariant.** Readers get only time that writers can spare. A slot closes only records that are being rewritten, at most
64 of them, for as long as a read needs, and to no update whose call is 800 ms old.

## What each rule gains

The commit "Try other bounds on priority, behind switches" has every setting below. In the simulator, 34 members ask for priority
as readers of one record, at a round trip of 10 ms. Honest updates take a third of its capacity, or three quarters. None fails
in any row. Each cell is their median and p99 in ms, over four seeds.

| | a third | three quarters |
|---|---|---|
| Level 2, which has no priority | 29, 83 | 37, 238 |
| Level 2, if they also desert reads | 53, 171 | 110, 515 |
| Slots of 400 ms, and an update's priority ends the readers' (the rule before) | | 490, 1,664 |
| In its place, an age of 800 ms | 75, 460 | 443, 1,054 |
| The same at 400, 600 and 1,500 ms | | 299, 741; 399, 863; 602, 1,650 |
| At 800 ms, for the rest of the slot and not only until the line has caught up | | 270, 944 |
| **At 800 ms, with slots of 12 round trips and at least 200 ms** | **30, 248** | **108, 546** |
| The same, if they also desert reads | 65, 301 | |
| With at least 100 ms | 29, 183 | 66, 419 |

- **An age, and not an update's priority.** All replicas see the same age, and a false one only takes time from readers
  ([bug 593](bugs/593-false-ages-with-priority.md)). A lower one is better here, and [spoils honest readers' slots](bugs/681-one-update-spoils-a-slot.md).
  With no such rule, a loaded machine failed 95 of 3,034 honest writes beside honest readers.
- **Slots in round trips.** At 30 and 70 ms they stay at 400 ms, since a reader needs that. We kept 200 ms as the least because a reader 70 ms
  from close replicas needs 105 to 190 ms, by arithmetic. On a loaded machine such readers fared alike with 200 and 400: 275 and
  276 of 282 were saved. One that is over about 130 ms from close replicas no longer fits in a slot. Replicas can now differ on a
  slot's end, which splits some votes, but an attacker could do that already by asking only three.
- **No inserts.** The benchmark's 696 refusals became none. The price is [bug 680](bugs/680-scans-beside-inserts.md).
- **64 records.** With 128, one member and the liar failed 5% of the calls of a small shard ([bug 591](bugs/591-priority-on-a-wide-range.md)). We
  guessed that quick retries were the cause, and had a write wait after its second refusal. That did not help there (140 failed, against 119). It stays, since
  it bounds a write's refusals in a slot at three. Six hostile members can use up the 64, and readers are then as at level 2.

## The hostile row

These are the honest updates that failed, of about 2,010 in ten seeds at 10, 30 and 70 ms, beside 34 members and a liar. They are
from the commit with the switches, at the chosen settings.

| the hostile members | level 2 | with priority as readers |
|---|---|---|
| only ask, or also desert reads (four seeds) | 0 | 0 |
| leave turns unused, with true ages | 124 | 25 |
| the same, with false ages | 875 | 881 |
| write in their turns, with true ages | 35 | 40 |
| the same, all at the same moment | 36 | 0 |
| the same, with ages 700 ms too great | 59 | 75 |
| the same, with the greatest ages | 372 | 376 |

**In failed calls, the worst that they can do is the same. In latency the row is missed,** and what binds it is that a hostile
reader gets what an honest one needs: a fifth of a record's time between close replicas, and two fifths from 30 ms. At 10 ms, writers with
true ages also tip a record that was just coping into a standing queue: 13 of 1,363 updates fail, against none, and the median goes from 50 ms
to 874. At level 2 they get the same by writing at one moment (15, and 665 ms).

## On real processes

**No run was made on idle cores.** All used two shards on four cores of a machine with two to six times the work that it had
cores for, which changed from minute to minute. In the rows with two figures, both builds ran at the same moment on the same cores, unless
the row says otherwise. "Before" is 499a211d. No audit found a violation.

| | round trip | before | now |
|---|---|---|---|
| Harbor at 500 a second, with mixed liars and every attack: no votes for priority, and p99. In turn; "before" has the attack added | local | 696, 319 ms | 0, 189 ms |
| Six shapes of call beside four members that keep putting each record: calls saved | 10 ms | | 60 of 60 |
| The same, at the machine's busiest | 30 ms | | **35 of 60,** and 21 puts failed |
| The same again, with the new client in both | 30 ms | 30 of 30 | 30 of 30 |
| Reads of 2 to 20 records, 20 a second for 50 s: reads saved | 10 ms | 95.8% | **96.7%** |
| The same for 180 s: reads saved, and writes. The writers' median was 158 ms | 30 ms | | **97.7%,** 99.96% |
| The same again, when that median was 480 ms | 30 ms | 30.0%, 91.8% | **32.5%,** 89.9% |
| The same for 45 s, twice, by the switches for the old rules and for the age of 800 ms | 30 ms | 27 and 25% | 43 and 33% |
| Updates of two records, 90 a second: saved | 10 ms | 48.6% | 47.0% |
| The same at 33 | 30 ms | 89.4% | 86.1% |
| One record that is offered 100 updates a second: saved a second | 10 ms | 14.5 | 14.6 |
| Zipf at 250 a second, twice in turn: p99, with all saved | 10 ms | 655 and 97 ms | 94 and 129 ms |
| Zipf at 200: saved | 30 ms | 97.7% | 97.7% |

**So 99.9% is not shown for many-record reads or for pairs, and the gain from [bug 681](bugs/681-one-update-spoils-a-slot.md)'s fix is small or within the noise.**
What binds both here is the records' capacity, which the machine had halved: one took 14.5 updates a second at 10 ms, where the simulator's takes 33.
The pairs were thus at two thirds of capacity or more, and not at a third. Five writes a second then fill a record at 30 ms, and a trace
showed an overdue update at some record in every slot. In four runs of 25 to 30 s in which the writers' median stayed near 200 ms or below, with the
age at 2 s or more, all 2,071 reads were saved. We guessed that the client's window was holding the 20 reads back, but in most slots only one to three records were slow.
`scripts/rivals.py steps 30 --rate 20 --seconds 180` on idle cores is the measurement that is still owed.

## Mechanisms

**There are 53, and the aim of under 30 is missed.** The count began at 50. The backlog, queue reports, priority and its allowance
were added, and the client's calm rates were deleted. Here two rules inside priority were replaced by two others, and the slot
gained a constant. No other mechanism could go. A consortium at level 2 has no priority and needs them all, and
[the reasons](priority.md#what-was-not-deleted) for each at level 3 have grown stronger: readers of a full record still need "readers
first", and scans beside inserts still need the vote after stale checks.
