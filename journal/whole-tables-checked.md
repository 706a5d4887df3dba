# An independent check of reading a whole table

The check first used [the listing](whole-tables.md) from the manual alone, on real processes. It then read the code, and probed replicas in the simulator.

## What it found

| finding | mend |
|---|---|
| [534](bugs/534-probing-a-listing.md). Which page a replica dropped, and the order of its answers, showed others' keys exactly | The member's own asking decides what is dropped, and each stride's cost is blurred |
| [535](bugs/535-held-until-spent.md). Seals were held on a disk that was already refusing new data | Holds end once it is rationed |
| [536](bugs/536-export-of-a-shared-group.md). `export` denied a group that the member could read in part | It is listed |
| Deleted rows were free. 100 searches in 2 s each passed 32,768 of them, where the share allows about 42 | They are charged, with replaced rows and those newer than the seal |
| An ordinary listing kept its last four pages at a replica, each of up to about 4 MiB | A page is freed when the next is asked for |

**Why not `scan_within`.** It was the obvious way to charge for deleted rows, and would have hung a listing. When it gives up it does not say how far it
got, and counts on a survey to find a way past. A seal that is only held has no pin, so it gets no survey. It also fills the block cache. So a stride
passes all the deleted rows in its way, and is charged afterwards. The member's searches wait for that debt, and its other reads bear at most 8 MiB of it.

## What held

| tried | result |
|---|---|
| 218,757 of 500,000 records, compared with what was loaded | Exact, in 5.2 s with the wait for a seal. That is one run, with an unoptimised shell on a loaded machine |
| That export cut short by a limit on file size, then a write and a delete, `SIGKILL`, a pause of 70 s and a replica's restart | It resumed, and was exactly the first moment |
| A full disk for the output | Exit code 1, no output file, and the next run was whole |
| Counters, one at 0; empty and binary values; a table kept everywhere, before and after a split; whole keys; overlapping prefixes | Each record once |
| A table with an index | No index rows. The shell refuses the index itself, and Python showed another member none of it |
| A `look_up` grant | It lists nothing more |
| Six exports while a shard split, and a Python cursor from before the split | Exact |
| Grants widened, and then narrowed | An older cursor kept its first view. One from the wider time failed with `Expired` |
| A frozen key | Denied, with a cursor too |
| A rolling restart | The cursor outlasted three restarts and failed clearly at the fourth |
| A cursor for another member or prefix, or damaged; limits out of range; an epoch of 2^64 - 1 | Refused |
| Harbor, beside a forging liar in each shard, by the shell and HTTP | Each party got its own claims only. A patient's real name is refused or turned into its pseudonym before anything is sent |
| Export, then import, of records and of zero-sum totals | Imported, the totals only with `--against` |

Harbor's records come out as `scan --json` shows them: stored keys, fields in the clear, and the document encrypted. That is what `import` needs, and what
the manual says. `get --open` opens an exported key. A test now says so.

By reading: an amendment takes effect only between epochs, so a seal has one set of grants. A rebuild waits for held snapshots to go before it merges.
Holds are counted for each member, so none can end another's, short of filling the disk.

## What remains

- **Time and cost are still a channel.** The blur has a deviation of 74 KiB, and a small row costs about 200 bytes. By arithmetic, and not by trial, telling
  whether one such row exists takes some 500,000 searches, or a quarter of an hour of the member's whole share. A record of 100 KB takes a few.
  We thought that only storing each reader's rows together would close it. [A whole pass](unaimed-listing.md) since has.
- **Memory is bounded for each member,** at four pages, or about 16 MiB at a replica. There is no bound on the sum below 340 times that.
- **A held seal's replaced rows are charged to no one,** until the disk is rationed. Then every member's holds end, and a listing on that replica has about a minute.
- **A rolling restart ends a listing.** A hold is a snapshot in the store's memory. A checkpoint would outlast a restart, but would keep whole files for each held seal.
- With three replicas restarted and a fourth down or lying, a listing is "unavailable" and not "expired", since that takes four. `--out` then does not begin again by itself.
  This was read from the code.

## The contract test

The new route was suspected of taking Schemathesis to four minutes. It was not the cause, and its cap on examples works.

| one run each, on a loaded machine | seconds |
|---|---|
| Before the route existed | 222 |
| With it. Eight of its 69 requests wait for a seal | 237 |

Most of that was `/v1/feed`, whose requests each wait 3 s. It now has a test of its own. In five runs at once the feed took 56 to 64 s, and the other
routes 124 to 129 s. The feed still gets 100 examples, but its shorter time suggests that fewer of them name a real table.
