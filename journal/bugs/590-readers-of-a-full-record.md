# 590. A record that is past its capacity can fail its readers

**Open.** We found it while measuring [priority](../priority.md).

**How it shows.** One record is offered 60 updates a second at a round trip of 10 ms, on a busy machine where it takes 20.
Of 37 calls that read it and then another, 27 were saved. The build before priority saved 20.

**Cause.** One of its updates is always over 800 ms old, and a reader's priority then refuses none of them.

**Why that is so.** When a reader's priority outranked them, 34 hostile members took 40% of a record's time, and 28% of its
honest updates failed where none had. Alternate slots for readers and for updates would halve that cost, and were not built.
At a full record, any time for readers comes out of updates, and a replica cannot tell an honest reader from a hostile one. So
this cannot be closed while hostile readers are to fail no update: [the two were measured](../bounding-priority.md).
A snapshot reads such a record without conflict.

**Test.** `so_can_records_that_are_offered_more_updates_than_they_take` is expected to fail. At three quarters of the capacity,
`records_whose_updates_keep_them_mostly_busy_can_be_read_together` passes.

The slow test `each_is_saved_in_the_usual_time_at_10_and_30_ms` failed in four runs on a machine that was short of processors. In the last, 3 of 60 calls
conflicted. A starved record takes fewer updates, so we suspect this bug, but have not shown it. On eight idle cores all 120 calls at level 3 were saved.
