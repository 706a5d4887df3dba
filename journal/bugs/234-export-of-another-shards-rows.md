# 234. An export had the rows of a split's other half, and doubled balances

**How it showed.** An independent check of a growing consortium salvaged both halves of a split with the charter file
that their replicas ran with. All exports agreed, and after loading, 20 of 20 balances were doubled and 20 deleted
records were back. A backup from before a split did the same without `--half`, and once so did a child's own first
backup.

**Cause.** The rows' owner came from a file or a flag.

**Fix.** `salvage` takes the longer of the given chain and the folder's. It, `export --half` and `check` refuse a
charter that lacks a split which the data records. `export` goes by the backup's owner and the newest terms in the
backup or the charter, and refuses to guess which half is wanted. An old backup alone cannot know of a split, so the
loader's `import` refuses a record or a total that is there already.

**What else was considered.** Exporting the parent's half by default would silently drop the child's when both are lost.
A first line that states an export's share of the keys would find an overlap even where no key is in both, but would
break every script that reads one. And exports with no key in common double nothing: each is then true as of the time
that it states. The runbook gives `export` the charter, with which it asks for the half.

**Cost.** Loading reads each counter first.

**Test.** `each_export_has_just_its_shards_rows_and_the_lists_just_what_is_torn`, in
`crates/cli/tests/operators/backup/losing.rs`, and `a_reload_changes_no_answer_and_loads_nothing_twice`, in
`crates/cli/tests/operators/backup/reloading.rs`.
