# Excerpts: one batch for all of a patient's hospitals

**The problem.** Since [bug 254](bugs/254-parts-show-other-hospitals.md), a batch had only one hospital's rulings, because a part could be
shown only whole. At 60,000 calls a second the hottest patient has about 100 rulings a second, from 300 hospitals, and a commit takes 30 to
200 ms. [We had inferred](second-attempts.md) that this was why calls ended in conflict. With three patients, so that the hottest has 84
rulings a second, a third to a half of all calls were lost.

## The design

From level 3 a part may be **itemised**. Each item is hashed with a salt of its own, and the part's digest covers the sorted list of those
hashes and one more for the rest. An **excerpt** is that list, with some items and their salts. A call is given the keys that it used, less
those that were written for another party.

| choice | why |
|---|---|
| A list, and no tree | It has at most 3,002 hashes, and a batch's had about 200. A tree would double the replicas' hashing to shorten a file. |
| The list is sorted by hash | Items are sorted by key, so an item's place would show how the other hospitals' names sort. |
| An item's salt depends on its place | Or two orders of the items would have one digest, and rule 1 would pass one and deny the other. |
| `Excerpt` is not a `Part` | An excerpt has its part's digest. A replica that could decode one could be given half a transaction. |
| A mark where the count of items was | Every other part has the bytes and the digest that it had. Below level 3 a replica refuses a marked part before it logs it or passes it on. |
| `Commit::submission` is the excerpt, and `sent` the whole | A program that hands the first to a hospital stays safe without a change. |

These were refused, and not built.

| | |
|---|---|
| The author commits to each call's items in the salt | Replicas would not check it, so it would prove only what the insurer says. |
| A batch gives no parts | A hospital could no longer prove its ruling. |
| Withhold only values, by the digests that a part has already | The keys name the hospitals, and those digests have no salt. |
| Mark a part by a special salt | A replica of the last release would commit such a part under the other digest. |
| A group for each call | Index rows and shared keys belong to no one call, and replicas would have to be sent the grouping. |

**What an excerpt does not hide.** It shows how many items each part has, so a hospital can tell that others' rulings were made with its own. The
header names every shard, and with it those of the other hospitals' contracts, which among 16 shards says up to four bits of who they are.

**What it cannot show.** That the transaction did nothing else. `verify` says so, its JSON has `excerpt`, and Python has `is_excerpt`.

**A ruling by itself can be itemised too.** We had meant only batches to pay. But the deductible's record names the claims that met it, which
was [a leak of its own](bugs/585-deductible-names-hospitals.md). So a lone ruling is itemised if that record names another hospital. It costs each
replica two more hashes for each item. In return the ruling no longer reads those claims' voids from six replicas in a round trip of their own. It
guesses that there are none, and the vote checks that.

## That was not enough at a distance

At 70 ms, batching freely still lost 39% of calls. A build that printed each setback, and each read that was made in a turn, showed why. A
read in a turn holds up all behind it, and 70 ms allows 14 of them a second.

| in 12 s, with excerpts alone | cause | change |
|---|---|---|
| 371 reads of a void in a turn | The check for duplicates read the void of each claim that had been ruled on while the call waited | It first reads only the claims, which are cached, and goes on with those that have its procedure. That is also a third of the keys |
| 671 reads of an offer, a coverage or the deductible | A call that ran out of time had the cache forget them, so those behind it read them in their turns, and ran out of time | The cache only doubts them. New calls read them again, and queued ones go on |
| 8 calls in aborted batches | Presumably a guess that a key was absent, which went into the batch unchecked | Guesses are read before the call queues, and after a wrong one it runs again outside its turn |
| 502 calls, at no distance, that prepared for their turn while they held it | They had found the deductible outdated | They give the turn up first |

Two more changes come from arithmetic, and were not measured by themselves. At the full rate the largest insurer's cache turns over in about a
second. So a call that queues has it keep what that call recalled. And the client remembers a hash of each key that it has written where it
had expected none, or every second claim of a patient and a hospital would be guessed wrong, and cost a vote.

## The result

`bench --shards 2 --patients 3 --rate 500 --seconds 12 --seed 1`, on four cores of a busy machine. Every audit was clean.

| round trip | before: saved, conflicts, orphaned | excerpts alone | with the rest | its p99, in each run |
|---|---|---|---|---|
| 0 ms | 62.9%, 1,617, 600 | 100% | 100% | 457 ms |
| 10 ms | 65.0%, 1,486, 608 | not run | 100%, twice | 174, 592 ms |
| 70 ms | 50.5%, 2,044, 913 | 61.4%, 1,797, 509 | 100%, twice | 653, 768 ms |

The machine's load was 20 to 36 in the first two columns and 60 to 80 in the last, so the times say little. Orphans came only with conflicts,
as a payment does whose ruling has been lost. No debit of an insurer's account was seen to conflict.

On 32 idle cores, `bench --shards 2 --rate 10400 --seconds 8 --liars mixed --hostile-percent 6` ran alternately on the commit before these
changes and on the one after. Each run had 83,334 calls, and a clean audit.

| | before | after |
|---|---|---|
| conflicts and orphans | 19, 6, 11 | 1, 2, 7 |
| p99 in ms | 258, 176, 265 | 152, 136, 161 |
| attempts for each call | 1.026, 1.019, 1.022 | 1.008, 1.007, 1.008 |
| reads for each call | 2.84, 2.70, 2.71 | 2.45, 2.45, 2.44 |
| a replica's µs for each part | 146, 138, 153 | 131, 131, 131 |

**The conflicts that are left were not traced.** The traces above had no attackers.

## An independent check

It found no way to forge an excerpt, by reading. The hashes of a part, a list, an item, the rest and a salt each have their own domain, and every
salt comes from the part's, which no excerpt holds. It found two ways round an excerpt, in the client: bugs
[586](bugs/586-failed-call-withholds-nothing.md) and [587](bugs/587-unknown-outcome-shows-the-batch.md).

A replica hashes a part as it decodes it, before it knows the level. These are the best of 200 decodings of a part of 3,001 items with empty keys, on a
busy machine.

| each item writes | plain | itemised |
|---|---|---|
| nothing | 167 µs | 770 µs |
| 1 byte | 811 µs | 1,527 µs |
| 256 bytes | 1,857 µs | 2,235 µs |

So an item costs up to 0.24 µs more. A sender pays for each field, and the dearest part for its fields now takes 1.9 times what it did. The charge was not raised.

No random run drew an itemised part. Their ranges now repeat from seed 4000000000000 at level 3, where half of all
transactions are itemised, so those parts meet the log, the spill, hand-overs, backups, splits and the auditor. The older seeds run as they did.
