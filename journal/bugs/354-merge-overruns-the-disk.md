# 354. A merge ran an outvoted replica's disk out

**How it showed.** An independent check of the core gave two replicas smaller disks, and loaded small records. They exited
14 and 8 times with "No space left on device", although no other program wrote there.

**Cause.** A replica that its peers outvote goes on storing, into the room that it keeps for merging. Any merge could
begin while 48 MiB were free, however large the tables were.

**Fix.** No merge begins unless all the tables would fit again.

**Not chosen.** To stop storing sooner. A merge that is under way takes that same room, so every replica of a nearly full
shard would stop during each one.

**Cost.** Such a replica gains a sorted run with each flush, and reads more slowly, until it has room. That
once [stopped its writes](../backup-costs.md#the-stall-after-a-time-without-merges) when merges resumed.

**Test.** `no_merge_begins_on_a_disk_that_could_not_hold_all_tables_again`.
