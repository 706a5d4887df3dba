# 326. After a lost shard, an import from since its backup doubles or skips lines if it is repeated

**Open.** An independent check of recovery found it. A batch's mark may be in another shard than its lines, so either can
outlive the other. The transaction is on the list to reconcile, but its author cannot tell which lines it had.

Nothing that survives says which lines a lost mark stood for, so no fix exists for imports that have been made. A mark
beside the batch's first line would still miss a batch that spans shards. A refusal cannot be aimed, since an import
with no mark looks new.

**What to try.** Give a batch one mark in each shard that it writes, which a split keeps beside its lines, and have a
repeat that finds only some of them refuse and name the lines.

**Test,** expected to fail: `an_import_whose_mark_was_in_the_lost_shard_saves_no_line_twice`.
