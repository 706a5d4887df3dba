# 237. The list to reconcile missed torn transactions, and had whole ones

**How it showed.** An independent check of a growing consortium made 20 payments, split the shard that they credited,
and lost one half. If that was the child, none of the 10 torn ones was listed. If it was the parent, all 20 were. A
later check lost both halves, with backups of different ages, and nothing listed what was torn between them.

**Cause.** The list asked whether a header named the lost shard. Before a split, that number stood for both halves'
keys. And only `salvage` made a list, for one lost shard.

**Fix.** A part is lost if all the heirs of its shard are. If only some are, a surviving heir has the keys in its
history, and lists just the transactions that wrote a lost one, with those keys. `--lost` can be repeated, and `export`
makes a list too. What no list can have is stated, with its time.

**What remains** is [bug 322](322-reader-listed-as-torn.md).
A history does not say who deleted a record, so those are listed by key.

**Test.** `each_export_has_just_its_shards_rows_and_the_lists_just_what_is_torn`, in
`crates/cli/tests/operators/backup/losing.rs`.
