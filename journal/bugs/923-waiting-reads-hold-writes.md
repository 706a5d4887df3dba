# 923. Reads that waited kept all that was written meanwhile in memory

**How it showed.** In an independent check of growth, 340 feeds fell behind while documents were written at 26 MB a second. Replicas grew by a byte for each
byte, and passed 1,804 MiB after 54 s.

**Cause.** A read took its view of the store when it arrived, and a view holds the batches that RocksDB has yet to take. Views from different moments together held
every batch, and nothing that waited ever expired. Even a pinned snapshot kept its first batches for as long as a job or a listing held it.

**Fix.** Whoever holds a pinned snapshot now holds the pin, whose batches go once they are written, and feeds read from one. A range of the present still needs
its own view. So an errand expires after 5 s, or once 128 MiB more have been written, which bounds all such views together. A read or a check is then refused, and a part asks again.

**Cost.** A read that waits for over 5 s is refused, where it was answered late.

**Tests.** `a_pinned_snapshot_that_a_job_holds_keeps_no_batch_that_has_been_written` and
`a_waiting_errand_expires_with_its_caller_or_before_its_view_can_keep_much_in_memory`.
