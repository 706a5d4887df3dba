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

## Measured

`bench --shards 2 --members 24 --rate 300 --seconds 45 --liars mixed --hostile-percent 6 --faults split`, once, on 3 cores:

| | |
|---|---|
| Moved keys paused for | 4.9 s |
| Votes afterwards, as a share of the parent's before | parent 0.65, child 0.46 |
| Of 13,429 calls | 181 were `unavailable`, and 100 more lacked an earlier stage of their claim. None was unknown |
| Audit of 13,465 commits | clean |

## What is not cured

- If another shard's outage holds up the parent's last seal, moved keys wait until it ends.
- The child restarts on its seed, which takes 4 peers. Beside a silent liar *and* an outage it waits for one of them. `sign` and `submit` refuse while a replica of the parent is faulty.
- Until the sweep, a page or a scan passes over the other half's rows. A run of over 190,000 such rows in one index cuts a listing short, and a
  single group of many gigabytes slows the page that spans it.
- The collection of dead documents is not suspended. A disk that fills abstains, as any does.
- The systemd drop-in in the runbook is not run by any test.

## What remains before this can be merged

1. Build it, and run `make test`. It has not been compiled since its last rebase, and most of the CLI's tests have never run on it.
2. Run `ledgerline-planted births: splits:`. The author ran none of those rows.
3. Run 10,000 seeds from 3000000000000 and 3500000000000. Since the last mend 2,800 have passed. The deadlock had shown in only 3 of 8,000.
4. Run `--faults split` at the main job's size, and count failed calls apart for keys that did not move. The figures above are from before
   the seed was left earlier, and nothing has yet shown that only moved keys paused.
5. Time `Charter::locate` before and after. That it is no slower is argued, not measured.
6. Have the random simulator scan indexes. It does not, and so missed the wrong answer that [the check](splitting-check.md) found.
7. Say in the runbook that an export of a parent from before the split has the child's keys too.

## Left out once

In one small run, moved keys paused for 4.9 s, the halves carried 0.65 and 0.46 of the parent's parts, and the audit was clean. But that check found a wrong listing and two other faults, and 3 of 8,000 seeds left a parent and its child waiting
for each other. All four are mended there. Since then only 2,800 seeds have run, and no planted bug has. That is too little for a change to the read path and the sign gate.
