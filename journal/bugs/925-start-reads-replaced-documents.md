# 925. A restart first read every document that was lately replaced

**How it showed.** An independent check of the core restarted a shard with a cold page cache after 400,000 updates of 600 bytes. It saved its first write after 22 s.

**Cause.** Before it replayed its log, a replica derived the old rows of indexes from all the records that it keeps for earlier snapshots. Each was a read of the
disk, even in a table that has no index.

**Fix.** That is done after the start, in the background, and skips the tables that have no index. The rows go to a space of scratch rows, which the last release ignores. The limit of 1 GB on kept rows has gone with it.

**Cost.** Until it has ended, the replica refuses to read an index in a snapshot from before its start. From a cold disk, over about 250,000 replaced documents with an index
would take longer than that snapshot lasts, by calculation.

**Test.** `a_start_loads_no_replaced_document_and_later_only_those_that_have_an_index`.
