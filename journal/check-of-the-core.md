# An independent check of the compact core

[The keys](compact-keys.md), [the way in](compact-requests.md) and [the table](compact-table.md) were rebuilt for speed on one
day. A reader who had written none of it held the result against [the invariants](../docs/internals/safety.md), and ran new seeds and
planted bugs. **It found no wrong vote, lost wake-up or stale answer.** It found one needless delay, and four holes in the checks.

## What it found

| finding | mend |
|---|---|
| A read of a counter that was not cached took three readers in turn, where it had taken one | [Bug 571](bugs/571-three-readers-for-a-counter.md) |
| Every seed founded its consortium at level 1, so no seed had run at the levels that are in use | Each range has a stretch at level 2 and one at level 3. A quarter of the other seeds have since got level 3 too |
| The simulator screened a message in the tick that handled it, so a glance or a glimpse was hardly ever stale | `Hardware::screens_ahead` runs a whole tick in between, in half of the new stretches' seeds |
| *A wait goes by the network alone* was no longer caught, since the first alarm hid the planted wait | The row now shortens that alarm too |
| Two guards of the survey had no planted bug, and the mend of the spilled alarms had no test | Three scripts, and with the rest nine planted bugs |

## Seeds

All **50,040** passed, on 8143ce50 with the mends above. They took about half a second of CPU each. 6,200 were at level 1, 5,600 at level 2 and
38,240 at level 3. They begin 610000000 or 620000000 into each stretch.

| plain | bills | outages | both | new regions, and with bills | splits, and with bills |
|---|---|---|---|---|---|
| 19,360 | 10,700 | 7,430 | 4,150 | 2,100 each | 2,100 each |

They all ran before random runs drew priority or itemised parts, so they reached neither. The keys' digests are under a secret of each process, so
a seed that failed only by a collision might need several tries to fail again. None failed.

## Planted bugs

We ran 180 of the 529 rows, with 1,200 seeds for those that name no test: all 29 of the replica's that were new or had moved, all 95
others in the core's changed files, and 56 more. 179 were caught, with the one that is mended above. Nine at first gave no result, since their
scripts had just begun to run at two levels under one name. The tool now leaves the repeat out.

The last was a row of our own, which lets a survey run although memory lacks writes after the part's watermark. No seed caught it, nor any of 27 scripts on lost rows. Memory
keeps all that an open epoch needs, and only a part of an open epoch is surveyed, so we believe that no vote can reach that guard.
It stays, without a row.

`is_behind_memory` has a row only together with the guard before it. A catch-up copies an epoch's history before its records, so
the key's last sealed write already shows that the commit in memory is old. It stands alone only if the copy moves to a newer snapshot, and for that there is only its unit test.

## The two seeds whose fingerprints had changed

We built *Survey a part's keys once before its vote* and its parent, and printed every tick, errand and load. Undoing each cause
gave the old fingerprint back exactly. Our first guess, that the survey skips a load while an epoch is being applied, was wrong.

- **1011:** the simulator's own cross-check loads a row into the cache, so a later part needs no reader. No real replica does that.
- **500000000369:** the survey now comes before the last step of admission, and uses up a reader's word on the part's ranges. A part that is put off
  there sends another reader. That costs time only, and a part has at most three.

## What the reading relied on

- **A glance or a glimpse** takes its `AsOf` before any row, and the ledger moves that on only after a write. A load that overlaps a write is not
  cached. Rows from peers void every word. A store that fails gives an absent row, but the tick that would send it fails first.
- **A finding** cannot outlive its store: messages that go back to the network lose theirs. A right to read counts only under the version
  of the charter that it was found under, and freezes and doubt are asked anew.
- **The credit rows** are written only through the cache. The writes that go around it are of scratch rows.
- **A word of round 0** can bring no timer forward once the part is here. Any later word wakes the entry, as does a fifth or sixth if four were out of
  step. A contradiction needs a vote of a later round, so it is still compared. A new start wakes every entry.
- **An alarm** that is set is always in a queue, by its handle or, once spilled, by its stamp.

The races between real threads were only read. The simulator runs a screening and a tick one after the other, never at once.
