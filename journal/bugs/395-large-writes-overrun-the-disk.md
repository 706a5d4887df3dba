# 395. Large writes ran an outvoted replica's disk out, and it then exited at every start

**How it showed.** An independent check of the core gave two replicas smaller disks, and had three members each save 7 MB every
2 s. The two exited 4 to 14 times in a run with "No space left on device", and went on doing so after the load. Nothing was lost.

**Cause.** A replica stops storing 12 MiB before [its disk's end](334-no-start-on-a-full-disk.md), but judged that only by what it had
already logged. It took in parts of up to 8 MiB, each of which needs room twice, and had 16 pages of a copy on their way.

**Fix.** What is on its way is bounded by what is left.

- It takes in a part of over 16 KiB that it would not vote for only if the disk could hold that, and all others in memory, twice.
  No yes vote is lost by this, so a member that fills the memory gains nothing. It gets the data later by a copy.
- A copy asks for one page at once for each 4 MiB that are left.
- The store takes each write off what is left at once, and not at its next measure.
- An exhausted replica asks its peers for no parts, which it would refuse.

The same check then saw no exit in two runs, and 13 in one without the fix.

**What remains.** A start still logs its peers' hand-overs whatever their size, unless the disk is exhausted.

**Tests.** `an_outvoted_replica_takes_no_part_that_would_run_its_disk_out` and `nor_does_it_ask_for_more_pages_than_it_could_store`.
