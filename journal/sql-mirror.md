# A mirror that is of one moment

**The problem.** An office runs on SQL, and the ledger has keys, a few indexes, and a feed that forgets after 6 hours. A copy must survive being killed and being away.
And its main use, reconciling payments with the account, is worthless unless both are of the same moment: shards seal at their own pace, and an account is in another shard than its claims.

## What a step is

| | |
|---|---|
| Apply each change as the feed gives it | A status or a refund comes without its value, so it must be read anyway. The tables are never of one moment, and a reload is a second path that is seldom run |
| Only poll the indexes, which are in order of time | One mechanism, but up to 9 scans of every shard each second, where the feed takes 2 or 3 requests |
| **Take a snapshot, learn which claims have changed, and read those whole** | Chosen. The feed and the indexes are then only two sources of keys, and everything after is one path |

The rows, the balance and the new place go in one SQL transaction, and the place is read again under a lock at each step. So the process holds no state. A kill, a commit whose answer was lost,
and a second mirror on the same database needed no code of their own. A feed has no end that its caller can choose, so the client gained `Snapshot::changes_after`.

## Loading, and being away

A snapshot lasts a minute and a load may take hours, so a load cannot use one. It need not. Every index that it uses is ordered by when a record was last written, so a record that is not written again
keeps its place in every snapshot, and one that is written is in the feed. Each step therefore follows the feed *and* takes a page of the backlog, and a load can outlast the retention period.

We first meant to reload everything when the feed had expired, and to cut a long feed into windows. But the same order answers "what has changed since then?". So whenever the feed is gone, is over 64 epochs
behind, or holds more than a step can read, the mirror moves each listing's place back to that time and skips the feed. A weekend away costs a weekend's claims.

Refunds and links change no status, and no scan could find a link, so each got two indexes. Without them an insurer's account could not be reconciled. The price is two rows for each link, which is one transaction
in twenty in the benchmark; we did not measure it. Submitting, adjudicating and paying write what they did.

## The databases

sqlx brings 69 crates, and rusqlite with tokio-postgres 44. We took sqlx because it reads `sslmode`, `sslrootcert` and `.pgpass` itself, where the other would have had us write that. Rows go to either database as
one parameter of JSON for each table, so there is one schema, and one statement for 256 claims.

The other party writes half of what is mirrored, and one value that a database refuses would stop the mirror for good. A claim's reference can hold a NUL or a megabyte, its date can be 30 February, its number can be
above 2^63, and a link's fee can be too large for Harbor's own type. A test files them all.

## Figures

All are from a busy machine, with 2 shards, 10 members and documents of 1 KB.

Loading one insurer's 22,927 claims and links into SQLite, twice each, less 3 s of waiting for a seal:

| claims read at once | 32 | 128 | 512 |
|---|---|---|---|
| seconds | 12.5, 13.2 | 6.0, 6.9 | 4.2, 4.1 |

We took 128, about 3,500 a second. A claim is six reads, and two of them can be a megabyte each, so 512 could hold a gigabyte. The mirror used under 2 s of processor time and 65 MB.

With 32, under 1,500 transactions a second and a forging replica in each shard, two mirrors of one insurer were killed 52 times, every 2 s on average. They fell behind, since a full step took about as long as they
lived. Whenever one said that it was complete, 19 times, its payments came to its balance. In the end each had the same rows as a fresh load.

## What the tests found

- PostgreSQL showed one unit as `1.0`, and SQLite as `1`. Units now go as text.
- The test of kills waited for some to land during the load, but SQLite could finish the load between two. It then passed only by luck, once in 87 s. It now loads one claim a step until five have landed.
- Five bugs were planted by hand, and each failed a test: not following refunds, not listing them, committing rows before the place, taking an expired feed for an empty one, and losing a listing's place when the feed is skipped.
