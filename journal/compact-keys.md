# One look at each key

**The keys' two stages, voting and applying, fell by a sixth, and the voting thread by about 6%.** We had hoped for
three quarters. Of [the plan's](compact-core-plan.md) steps for keys, we built digests and a fast path, and left out tags,
families, and slots that outlive their commits. The profile did not pay for them.

## The problem

On a [tape](tapes.md) of two shards at 10,400 a second under attack, voting took 6.9 of the voter's 25 µs for a part.
A profile with call stacks divided that, in percent of the thread:

| | | why |
|---|---|---|
| counting and visiting locks, and believing words | 4.7 | each looked every key up again, and only a part's first 16 keys were warmed |
| whether rows are at hand, versions, and the watermark | 5.1 | no word covered an add, a read of an unsealed write, or a claim after the 32nd |
| taking locks | 4.4 | |
| rule 1 | 3.7 | honest batches of 100 to 250 items were not screened |
| covers | 1.0 | half of it, and some of the watermark's, was RocksDB |
| warming | 1.8 | |
| the keys' share of applying, and of outcomes | 2.3, 1.1 | |

**The RocksDB reads were a plain mistake.** The row cache leaves out indexes, which it knew by the dot in their tables'
names. `account.round` and `account.debits` have one too. So every debit waited a tick for a reader, whose rows were
then not kept, and the voter asked the store twice more. A fifth of all parts were judged twice for that.

## What we built

A *descriptor* has a digest and an access for each key, and intake makes it. A *survey* (`state/survey.rs`) looks each key
up once. It says that no lock on the keys is in the way, or else nothing. And it says which claims are surely current. The
exact rules get all the rest, and always marks, ranges and covers. So a part with one doubtful claim pays for one.

Words have 32 bits, and each now stands for every 32nd claim. A false claim sends a few true ones to the exact rules.

## Figures

Builds were played at the same time on four cores, while the machine's load was 20 to 65. The thread's total moves by 10%
between such replays, even in lookups. A stage divided by one that the change does not touch repeats to 2%. So the
last column is voting and applying, over agreeing.

| build | voter, in lookups | voting | applying | the ratio |
|---|---|---|---|---|
| before (67701c21) | 15.2, 15.5, 17.4 | 4.74, 4.87, 5.47 | 1.56, 1.55, 1.72 | 4.20, 4.20, 4.23 |
| the credit rows cached, alone | 14.9, 14.7, 15.4 | 4.40, 4.36, 4.48 | 1.58, 1.56, 1.66 | 3.93, 3.92, 3.89 |
| survey, slots and descriptors, alone | 14.9, 15.3, 14.9 | 4.36, 4.49, 4.36 | 1.43, 1.46, 1.46 | 3.86, 3.81, 3.88 |
| **both** | 14.9, 14.7, 15.7 | 4.00, 3.94, 4.21 | 1.49, 1.46, 1.55 | **3.47, 3.46, 3.51** |

Requests cost 2 to 3% more with them, which we did not trace. The steps were also played in pairs, on earlier bases:

| step | its parent | with it |
|---|---|---|
| the survey, with the credit rows not cached: voting | 5.03, 5.23 | 5.01, 5.08 |
| linear probing in place of `hashbrown`: voting and applying | 6.35, 6.04, 5.15 | 5.79, 5.66, 4.95 |
| descriptors from intake, and all their keys warmed: voting | 4.47, 4.33, 3.73 | 4.34, 4.08, 3.44 |
| no warming of values and quotes: voting | 3.91, 4.26, 4.28, 3.77 | 3.69, 4.37, 4.23, 3.61 |
| *not taken:* no warming of what slots point to | the same | 3.78, 4.47, 4.35, 3.78 |

The last two are within the noise. We kept that warming, since a live replica's caches are colder than a replay's.

**With the credit rows cached, this tape diverges.** A debit takes its lock a tick sooner, and so one backdated reader gets
a no where the recorded replica said yes. Its verdict needed that yes, and peers on a tape cannot make up for it. The
builds that have the cache were played with a throwaway line that lets this one part pass.

**It is not confirmed live.** We ran the benchmark three times on each side, on 32 cores, but our filter cut the voter's time
from the output. Both sides saved 99.9%, with a p50 of 91, 78 and 76 ms before, and 81, 78 and 74 after. So `worst_case.rs` goes by the
46 µs of the replica that the tape recorded, which had none of this. That is a mean over all parts, and not a deserted one's cost.

## How it was checked

- **Against the old table.** We compared the fingerprints of 2,600 seeds, 600 of them with bills, before the survey and after
  it, the slots and the descriptors. They cover the time and signature of every message. All seeds passed, and 2,598 were
  the same. In seeds 1011 and 500000000369 the first difference is that a report comes 0.2 ms later, and the same answer 4 ms.
  [A later check](check-of-the-core.md) traced both.
- **Against the exact rules.** Every simulated replica asks them wherever a survey says yes, and panics if they differ.
  Under a seed, half of all processes find their keys by 8 bits of the digest. Scripts do not, since one has too many keys.
- **Planted bugs.** Eight are new, and each was caught by its script or within 80 seeds.

## What we did not build

| | why not |
|---|---|
| Tags in place of versions and quotes | To join a key's locks, the table compares the key itself, and then the version is in the same lines. Quotes of unsealed writes take 0.2% of the thread. Tags would put a forgery bound into the safety argument for that |
| Slots that outlive their commits | It could save about 3% of the thread, less a sweep and a further miss for each lately sealed key. The watermark, the spill and catch-up all meet there |
| No slots for the rows of indexes | About 2%, by their share of the keys. Scans find a row's writes through its slot, and a transaction may read a row by its key |
| Families in the descriptor | [Runs](families.md) already make a scan cost what it finds. The locks on ranges went from a tree to a hash table, which this tape cannot measure, since it has no scans |
| Listing locked keys only once someone scans | 0.7%, and only where no one does |
| Following a sealed write by its epoch, without reading the old one | 0.4% by the profile. It rests on epochs rising with stamps, which the table does not otherwise need |

## Wrong guesses

- **That the tape's 24 keys for each part were floods of locks.** They are junk that fails rule 1 at its first key. The large
  parts that cost something are honest: 1% of the parts, with about a quarter of the keys that are locked.
- **That looking keys up again was the cost.** The survey alone gained nothing. The first lookup takes the misses, and the
  later ones were nearly free. The gain came from warming that misses can overlap, and from not asking the store.
- **That huge pages were an easy gain.** The allocator has them already, for 97% of a replay's memory.

## What is left

Without the large parts that are not screened, voting is about 15% of the thread as it was: 3.2 to take locks, 3.0 for the
survey, 3.7 for warming, and the rest spread thinly. Most of it is misses on a table of some 500,000 slots, each visited
when its key is locked and again when it is sealed. The prototype's 1.5 µs has no sealed writes to hold reads against, no
exact path that must find real keys, and no scans.
