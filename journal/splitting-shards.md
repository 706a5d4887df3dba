# Splitting a shard

**The problem.** A shard that is full, or too busy, could not be relieved. Streaming half of it to six new replicas would need
learners, pages between shards and a second agreement to cut over. So the child is made in place, from hard links, on top of
[births](opening-regions.md).

## Where the design on paper was changed

| on paper | the hole | built |
|---|---|---|
| The child waits for its store before it runs | A transaction that touches it cannot be decided for those seconds, and holds its keys in *other* shards. Any member could lock a hot key so | The child runs from the link on, fenced for all time until it has the data. It says no at once. That is one term in `Gate::is_fenced` |
| The parent closes its last epoch early | A second rule for closing, to save 1.5 s of a pause that may be 10 s | Left out |
| One seed for each child | A parent that began to catch up leaves an older seed, then applies the last epoch itself, and reports: its signature would no longer show an exact seed. And a restored parent would overwrite a good seed with an old one | A seed is named by its epoch, and never replaced. The child takes one only if it is ahead of its own store |
| A scan carries its shard separately | `Scan` is hashed into stored parts, so it cannot gain a field | A client names the real shard in the range, and renames it to the ancestor as it sends. No message changed |
| `backup export` takes the charter | Existing scripts would double balances, or break | The store has the terms already, in the record of the change |
| `keygen --child-of` copies the row key | If operators forget it, every seed is taken for damaged and destroyed, and no parent makes another | The parent's folder has a MAC under its row key. The child checks that, and that it can rename between the folders, before it answers members, and again before it takes a seed |
| The sweep waits until the history before the split is pruned | That can happen while the child has not run at all | It waits until the split's own epoch is pruned, which takes the child's seal |
| Each half's feed shows its present keys | "Present" differs between replicas, and from what the cursor assumed | A page goes by the last epoch that it is asked through. The cursor gains the child with the first such page, and never asks through an earlier epoch again |
| Nothing on sealed checks | Quiet answers from the parent would count as the child's seats | They count only for their own shard |
| Nothing on a wrong store | A parent's later backup, restored for the child, has the right row key | A last seal of another shard is damage |

## What the simulator found

- **After a second split, the child's pages at its seed's epoch had the first split's strays** (seeds 3000000000149, 264 and 350). Replicas
  that had swept differed from those that had not. Before its birth, a shard's rows are now its parent's.
- **Both halves could wait for each other for good** (seeds 3000000004885, 5622 and 6850). A parent left its seed only when it could report on the
  child's first epoch. That held a transaction which needed the child's no, and a child that had seen the parent's seals gave none without a seed.
  Now the seed is left as soon as the epoch before is applied, and such a child goes on saying no.
- A corrupt row that a split has given away is never repaired, since nothing reads it. The simulator's "corruption is not repaired" now leaves out such
  rows.
- The auditor of bills expected a row of an index to name its record's present shard. It now expects the ancestor, and also that the row is written
  in its record's part. These are the only checks that changed. Neither is weaker for a shard that was never split.

## Left out once, and what it took to keep it

Splitting was first left out. [A check](splitting-check.md) had found a wrong listing and two other faults, and 3 of 8,000 seeds a deadlock.
All four were mended, but only 2,800 seeds and no planted bug had run since. That was too little for a change to the read path and the sign gate.
The seeds named on this page replay only before the simulator gained its listings, which changed what they draw.

| done since | result |
|---|---|
| A second independent reading of the whole change | No wrong answer. A consortium that never splits gains one file in each data folder, `row-check` |
| The planted bugs of births and splits | 24 of 25 were caught. The other's test was blunt, and now catches it |
| 10,000 seeds from each of 3000006000000 and 3500006000000 | One stall, below |
| The random simulator lists an index, in writers, readers and snapshots. The auditor takes all shards' scans as one read, with no regard to where rows belong | With the check's wrong listing put back, seed 3000000000077 fails. With the other half's rows showing, 3 of the first 6 do |
| Tests on real processes, in `operators/splitting.rs` | Credit limits, provenance, a mirror's receipts and a table kept everywhere outlive a split. A listing of 2,400 rows is whole before and after the sweep. Under load, the child moves to six other operators' empty disks with no failed call |
| An export of a backup from before the split has both halves' keys | A warning would have left no way to restore one half. `backup export --half` writes either |

**The stall, seed 3500006009292.** One seat lied, and one was away for longer than history is kept. A third lost its parent's store before it had
left a seed, and a fourth its child's disk before the third had copied. That left 2 honest copies, and a full copy takes 3. These are two bad disks at
once, which the simulator had counted as one in each shard. In a script, a shard that was never split stalls in the same state, and a child recovers
from either loss alone. So the simulator now counts a parent's lost disk in the child too, until that seat of the child has reported. A seed that
stayed in the parent's folder would have passed the seed, but the two folders are on one real disk.

## Measured

`bench --shards 2 --members 340 --seconds 45 --liars mixed --hostile-percent 6 --faults split`, once at each rate, on 4 cores of a busy machine.
The parent's liar lies in the child too. Without a split, 800 a second held for 20 s, and 1,100 did not hold.

| | 600 a second | 800 a second |
|---|---|---|
| Moved keys paused for | 5.2 s | 5.1 s |
| Votes of parent and child, as shares of the parent's before | 0.63, 0.60 | 0.56, 0.50 |
| Calls on moved keys | 10,572 | 13,960 |
| of which unavailable, conflicts, or lacking an earlier stage | 528, 2, 313 | 878, 4, 559 |
| Other calls, with all that ended before the link | 16,342 | 22,007 |
| of which unavailable, conflicts, or lacking an earlier stage | 0, 0, 24 | 51, 1, 68 |
| Their longest | 2.6 s | 3.9 s |
| Their worst p99 of a second while moved keys paused | 0.29 s | 0.98 s |
| The same while the calls that had waited drained | 1.5 s | 1.9 s |
| Unknown outcomes, and violations | none | none |

The other calls' longest wait, and their failures at 800, came as the link arrived, about 5 s before the split. All 340 clients then check it on the
same 4 cores. `--faults amend`, which splits nothing, held calls up for 2.4 s at 600 a second. The shares add up to more than 1, since a part
with keys in both halves becomes two.

`Charter::locate` in nanoseconds: the best of 200 passes over 10,000 keys, in three alternating runs that agreed within 4 ns.

| | before this change | no split | 1 split | 16 splits |
|---|---|---|---|---|
| A record | 116 | 120 | 124 | 140 |
| A row of an index, which after a split needs its record's hash | 49 | 51 | 122 | 131 |

## What is not cured

- If another shard's outage holds up the parent's last seal, moved keys wait until it ends.
- The child restarts on its seed, which takes 4 peers. Beside a silent liar *and* an outage it waits for one of them. `sign` and `submit` refuse while a replica of the parent is faulty.
- Until the sweep, a page or a scan passes over the other half's rows. A run of over 190,000 such rows in one index cuts a listing short, and a
  single group of many gigabytes slows the page that spans it.
- The collection of dead documents is not suspended. A disk that fills abstains, as any does.
- The systemd drop-in in the runbook is not run by any test.
- No store of more than some tens of megabytes has been split, and none on separate machines. A seed links every file, so a large one will take longer.
