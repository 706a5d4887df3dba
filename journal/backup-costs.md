# Backups that cost what has changed

**The problem.** Since [bug 242](bugs/242-backup-inherits-damage.md), each `backup take` hashed every file and then iterated over every
row. RocksDB fetches each document with a read of its own, in the order of the keys. An independent check counted 6,580
reads for a backup that copied 33 KB. At 220 µs each, 125 million documents compute to 7.6 hours. The retention period is
6 hours, so the backup would be too old to catch up from when it ended.

## Two kinds of damage

| damage | what shows it | when it can arise |
|---|---|---|
| in the replica's file, before it was copied | RocksDB's checksums | once, so one look is enough |
| in the backup's file, since | the digest in the inventory | at any time |

The first needs only the new files, and no key order. The second is the hard one: **nothing shows rot but reading, so no
backup can both cost what has changed and know that all of its files are sound now.** It never could know for long. A
shared file that rotted a minute after a `take` spoiled that backup and all before it, and `restore` was the first to say so.

| option | an hourly backup of 1.25 TB reads | rot goes unnoticed for |
|---|---|---|
| hash every file, but read no old rows | 1,250 GB, which is 1.7 hours at 200 MB/s | an hour |
| read only new files | what it copied | ever: each later backup inherits it, which is bug 242 |
| reread shared files in turn (chosen) | what it copied, and 7.4 GB | a week at most |

So each backup keeps `last-read`, with when each file last passed. The next one reads the longest unread, as many as its
interval's share of a week, and any that is overdue. A week is what file systems' scrubs commonly take; we have no
measure of how often files rot. **The command says what it has not read, and since when.** It reads 256 MiB in any case, which
took half a second, so a small store is still read whole and bug 242's test is unchanged.

## Who finds rot, and when

| who | when | what follows |
|---|---|---|
| the next `take` | at once, if the file is gone or has another length, time or inode | It is copied or read again. If it is gone or altered, [as in the next row](bugs/640-damage-that-a-backup-knew-of.md) |
| a later `take` | within `--reread-every` | It reads all the others too, copies the damaged ones again, and warns |
| `check`, `restore`, `export` | whenever they run, since they read everything | They refuse, and delete the series' `last-read`, so the next `take` reads everything |
| the restored replica | before it opens the store | It empties the store, and copies from its peers |

So rot can cost a restore, and then a copy from the peers or another member's backup. It cannot give a wrong answer. Older backups
keep the damaged file: writing into it would mend them all, but would make `take` able to spoil them too.

`last-read` is a file of its own, so the inventory is as it was, and the release before restores the new backups. A backup
without it, such as an earlier release's, is a base like any other, and is read once in full.

## Checking one file

The Rust crate has no call that verifies a file.

- **Blob files** are a plain sequence of records with CRCs, and 30 lines read them. A test flips a bit in every byte.
- **Tables** are not. We considered parsing their two-level indexes, and having RocksDB record a checksum of each whole file in
  its manifest, which old files lack. But `repair` reads each table through without its documents, and leaves out any that fails. So
  it gets a scratch folder with one symbolic link. We ask whether the repaired store has the table, and not whether the link was
  moved away, since RocksDB ignores a failure to move it.

Each file is dropped from the page cache before it is read. Before, a first backup of 3.7 GB was "verified" with 0.7 MB read from the disk.

## The result

One replica of six had its store padded with documents of 10 KB and as many small rows, and then served under load. Backups
were 14 s apart and copied 2 to 14 MB. The counts are from `/proc/PID/io`. Times are from a busy machine, with the old code's files all in
memory, so they flatter it.

| a later backup | store of 0.38 GB | of 3.74 GB |
|---|---|---|
| before: MB read | 781; 771 | 7,468; 7,477 |
| before: calls | 45,568; 48,832 | 420,342; 423,782 |
| before: seconds | 0.5; 0.5 | 5.0; 4.6 |
| after: MB read | 557; 559; 562 | 562; 559; 552 |
| after: MB of those from the disk | 275; 277; 278 | 276; 276; 274 |
| after: calls | 1,134; 4,099; 1,095 | 1,216; 1,055; 897 |
| after: seconds | 0.5; 0.9; 0.7 | 0.5; 0.5; 0.5 |
| the first on a backup of the old code's: MB from the disk; calls; seconds | 384; 4,141; 0.8 | 3,739; 34,484; 7.9 |

Nearly all that is left is the 256 MiB. `a_backup_reads_what_has_changed_and_no_document_by_itself` counts without it.
Nothing near 1.25 TB has been run. There, "what has changed" includes what merges rewrite: the tables each week, and each
live document once in two to three weeks. `check` still reads each document by itself.

## The stall after a time without merges

[Bug 354](bugs/354-merge-overruns-the-disk.md) turns merges off on a short disk. RocksDB then ignores its limits on sorted runs, and applies them
again the moment that merges are on. With 56 runs, giving the disk room stopped all writes until a merge of everything had ended.

The limits are now raised by the runs that had piled up, and come down with them. They never rise while merges are on, so a
store whose merges cannot keep up is still slowed. A start cannot know how many piled up, so it allows for all of its tables until its first flush.
`writes_go_on_while_merges_catch_up_and_the_limits_then_come_back` holds the merges up, with 70 runs, and adds 20 more.
