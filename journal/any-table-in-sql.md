# Any table in SQL

**The problem.** An independent trial could total only about 650,000 records before its snapshot expired, and could add
no index to its own table. [Harbor's mirror](sql-mirror.md) solved both, but only for claims.

**The invariant.** While a table's row in `ledgerline_tables` says `complete`, its SQL table holds exactly the records
that the member could read at that row's `as_of`.

## What is shared

The two databases, PostgreSQL's trust settings, the step with its snapshot and its shrinking batch, the check of whose
mirror it is, and the command moved to `crates/`. What a mirror holds is a `Contents`: Harbor's claims, or tables. Each
keeps its own place. Harbor's lists indexes in order of time and reads a claim's several records, which suits no other
table, and its stored formats did not change.

## Catching up

The first fill is [a listing](whole-tables.md) at one held seal, whose cursor is stored with each step's rows. After
that the feed names keys, and a snapshot, which lasts a minute, gives their values. The hard case is a backlog that does
not fit in that minute, as after a long fill.

| option, weighed on paper | why not |
|---|---|
| List again | A busy table that takes ten minutes to list would never be less than ten minutes old |
| One SQL transaction over many snapshots | Readers would always see one moment, but a crash would undo hours, and SQLite's log would grow with them |
| A running `Feed` and its cursor | Its pages pass the snapshot, so a key could be read before a change that the cursor has passed |
| Ask for changes through an old epoch, and halve the span if they are too many | It reads pages in vain. And before a split, it asks the parent for write-once values that it may have swept |
| **Take whole epochs from the feed to the newest seal, until a batch is full** | Chosen: `Snapshot::first_changes_after` |

The place has two epochs: how far the feed has been followed, and the newest snapshot that any row came from. It is
complete when the first has reached the second. Write-once records and [deletes](feed-authors.md) need no read, so a
write-once table stays complete all the way through a backlog.

## Rights

A listing goes by the grants of its seal, and a feed by those of the moment. For the seconds between an amendment and
its first seal, a feed would leave out changes that the snapshot still shows. So a step is undone unless the member's
rights were the same from its seal until now, and a table is listed again if they have changed since its listing. That
also drops the rows that the member may no longer read.

## Names and values

- A segment's name is any text, names may differ only in case, and PostgreSQL cuts them to 63 bytes. Each column's name
  is chosen once, and stored with the place.
- PostgreSQL looks in its own catalogue first, so a charter's table `pg_class` would have had the mirror delete from the
  server's. Such names get a prefix.
- A number can have 37 digits, and SQLite turns such text in an `INTEGER` column into a float. It leaves a blob alone.
- A choice is plain text with no `CHECK`, so appending one needs nothing.
- A record is split by the charter that it was written under. So text that was a body never becomes a field, and an
  added column needs no backfill.

## Checks

The model test has a writer, and twin mirrors with different batches in each database, beside a liar in each founding
shard. A seed orders a split, a new field, a narrowed and a widened grant, a restart of all replicas, a crash of
PostgreSQL and kills of the mirrors. In seeds 1 to 5, all 559 samples that said `complete` agreed with the model.

## Figures

`mirror --once` on records of about 95 bytes, in two shards. The 12 replicas, PostgreSQL and the mirror shared four
cores of a busy machine, and the commands' crates were not optimised. Each time includes about 3 s of waiting for a
seal: a run with nothing to do took 3.5 s. After the last row, the count and the sum were right in both databases.

| | runs | SQLite | PostgreSQL |
|---|---|---|---|
| Fill 1,000 records | 3 | 2.9 to 3.6 s | 3.0 s |
| Fill 500,000 | 3 | 8.9 to 10.1 s | 10.1 to 11.9 s |
| Catch up with 50,000 that were replaced | 1 | 8.4 s | 6.2 s |

So a fill takes 55,000 to 85,000 records a second, and catching up 9,000 to 16,000, since each put needs a read of its
own. A table that changes faster than that leaves its mirror behind. To read many keys in one request is the next step.
