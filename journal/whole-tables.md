# Reading a whole table

The search that is described here leaked, and [has been replaced](unaimed-listing.md), along with its leaps and its figures.

## The problem

A scan must name one group, and an index returns only keys. In a trial as a large insurer, a table with no index could be
found only through the feed, which lasts six hours. A snapshot lasted 63 s, and one client read 210,000 records in 20 s,
so no consistent report could exceed about 650,000 rows. The aim was 100,000 small records a second, of one moment.

**The invariant:** a page is a function of its query, its seal, and the records that its asker could read at that seal.

The options below were argued, and only the chosen ones built. The figures are at the end.

## Where a page ends among others' records

A hospital may own 10 of a shard's 100 million records, and no request can pass them all.

| option | verdict |
|---|---|
| Return the last key passed, as an unfinished scan does | No. That is another member's key |
| Return it encrypted | No. Replicas share no secret, so each would need a token of its own, and one that was not asked has none |
| Return the last readable key, and a count of rows passed since | The first plan, and it leaks. The asker chooses `after`, and "did it finish within a stride?" says whether more than *n* rows follow. A binary search then spells out the *n*th key from the end. A member that can write its own keys as probes gets the same from any stop that depends on a count |
| The replica goes on by itself, and says only that it is searching | Chosen. The place never leaves the replica, and a cursor has only keys that were returned |

A read lasts 5 s. If two replicas are still searching then, it ends with an empty page that has `more`, which is true of any
query, and the next read joins the same search. One is not enough: a liar could then hide an outage for good.
Replicas finish minutes apart, so each keeps its page while it is asked for. When a member needs room for another search, the
*cheapest* page goes. Dropping the least recently used one would let a quick listing starve a slow one of the same member.
That choice [leaked](bugs/534-probing-a-listing.md), and [a check](whole-tables-checked.md) has changed it.

What remains is time and cost, as with the feed: they show roughly how many rows were passed.

Where a grant names a segment, a search seeks past runs of other names. It leaps only when 32 more rows have given the same
target, since among keys like `claim/{patient}/{provider}` nearly every leap would pass less than it costs. Such a table
is read whole, at the member's share.

## One moment

| option | verdict |
|---|---|
| Move on to newer snapshots, and correct from the feed, as the export of groups does | No. A page that a program has taken cannot be corrected |
| Keep every snapshot for hours | No. Every replaced row would stay on every disk, whether or not anyone reads |
| Hold the seal on request | Chosen. A hold is a handle on the store's snapshot, so the ledger knows nothing of it |

A hold is a page of no rows, sent to all six, since any may be needed later. So there is no new request, and the freeze's guard,
the read log and the budgets already apply. A listing that ends in its first page holds nothing. The bounds are 15 minutes
idle, 4 hours in all (the feed keeps 6 by default, and must go on from the same seal), and 32 seals for a member. A disk that is short, or a
full copy, ends all holds. So does a restart: the rows that would rebuild an old snapshot are kept for only two minutes.

## Which grants

The present ones would let an amendment make later pages differ in what they leave out, silently. Those of the seal alone would
show what has been withdrawn. So a page is cut by the seal's, and refused unless the present ones include them. A copy that follows the
feed afterwards must still notice when its rights *grow*, since the feed does not bring the older records.

## The order of pages

Merging the shards by key would make a cursor one key. But that key would go to other regions' replicas, and a gateway with no state would
read a page from all 16 shards to return one. So shards take turns, and a cursor has a key for each.

## The share

A member's searches get half of its 160 MiB/s. With all of it, the bucket is always empty, and the member's own transactions have their reads
throttled: a planted bug shows that.

## What we got wrong

- The first version answered in any phase, since sealed data does not change. But a replica that is starting may not yet have heard of a freeze.
- The first page asked one shard at a time, so that a gateway would not read 16 pages for one. A member with 10 of a million records then waited
  3.3 s for two shards in turn. Now the others are asked once a page has taken a second.
- A test restarted a whole shard and expected the export to begin again. It resumed, rightly: replaying the log pins those seals anew.

## Figures

Two shards, all 12 replicas and the client on four shared cores of a machine whose load was about 55. Records have keys of
18 bytes and values of 100. The shell and the Python module were built without optimisation, and the rest with it. Each figure is the
range of three runs, and leaves out the wait of about 3 s for a seal, except the shell's.

| | 100 records | 1,000,000 records | records a second, in the worst run |
|---|---|---|---|
| Rust | 3 to 6 ms | 2.0 to 2.5 s | 405,000 |
| Python | 9 to 13 ms | 2.8 to 3.2 s | 315,000 |
| HTTP, parsed by Python | 3 to 4 ms | 7.0 to 7.9 s | 127,000 |
| `export --out`, with the wait | 2.9 to 3.1 s | 8.9 to 10.1 s | 99,000, or about 140,000 without the wait |

Beside a forging liar in each shard, in one run each: Python read 4,000,000 records in 8.9 s, resuming 80 s after its first page. A member
with 4 of those records, scattered, found them in 8.6 s after the wait, and 7.9 s over HTTP. That is its share: about 250,000 rows a second in each shard.
At that rate a shard's 100 million small rows take 7 minutes.

The model passed 60 seeds. Seven bugs are planted in `tables.toml`.

## Not built

- No estimate of what is left is given, since that would count others' records.
- Seeded draws of the general simulator do not list tables. `testkit/sim/tests/tables` has its own model.
