# What we assumed of the kernel and of RocksDB

An independent review compared our assumptions with manuals and sources. [The mirror's](mirror-trust.md) was the serious one. These are the rest.

**Core dumps.** `LimitCORE=0` does nothing if cores are piped to a program. The usual cure is `PR_SET_DUMPABLE`, and we nearly used it. But an undumpable process's
`/proc/self/io` belongs to root, and the store reads that to learn whether it is cold. The service would have lost its parallel reads from disk, and no test that runs as root would
have shown it. So the programs set the limit to 1, at which Linux writes no core to a file or a pipe, and empty `coredump_filter`, for where the hard limit is 0
or cores go to a socket. There a core still has the registers. The test reads both settings, and provokes no dump, since that would need this machine's `core_pattern` changed.

**Backups** linked every data file in the folder, the output of a running merge included. RocksDB's list of live files, as its Rust binding gives it, leaves out blob files. A checkpoint
of the frozen copy, opened read-only, has exactly what its manifest names, as links. The inventory no longer allows for [a file that grows](bugs/118-growing-files.md).
A new folder of backups is now synced into its parent.

**A torn manifest.** Jobs that end together share a sync: a flush's two records, and one each of two merges. So up to three sound records may follow a torn one, where we allowed one.
Without parsing RocksDB's edits, that cannot be told from zeros over the last flush but one. Two tests had exactly that as damage, and now have one more flush behind their
zeros. The case that they had is now taken for a tear. It leaves an older store and never one with a hole, which the test of every range of sectors still checks, and
[a replica whose store is old catches up before it serves](bugs/98-altered-rows.md).

**The units** no longer want `time-sync.target`, and only come after it.
