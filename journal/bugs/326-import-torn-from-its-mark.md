# 326. After a lost shard, an import from since its backup doubled or skipped lines if it was repeated

An independent check of recovery found it.

**Cause.** A batch's mark may be in another shard than its lines, so either can outlive the other. An import whose mark
is lost looks new, and one whose lines are lost looks done.

**Fix.** A mark has an empty twin in each other shard that its batch writes. An export that is told of the loss looks
for marks and twins from after the backup, in its rows and its history, and adds a record that says that their import
is torn. A repeat finds that record, refuses, and changes nothing. Earlier imports, new ones, and ones that were lost
whole all run as before. Idempotency keys had the same fault: see [bug 357](357-idempotency-key-in-a-lost-shard.md).

Lines can still survive with no trace of their import, in three ways that the export can tell from the charter:

- The backup is from level 1, whose clients may write no twins.
- The shard is of a region that opened later, and so holds no marks, and two shards that do are lost, or the only one.
- The shard has been split from a lost one since the backup.

It then flags the members that may have lost a mark, as bug 357 describes. Each of their imports is refused unless `--new`
vouches that it had not begun by then.

| option | why not |
|---|---|
| The repeat compares marks and twins by itself | A split parts a twin from its lines, and a repeat that cuts its batches otherwise passes over surviving marks |
| Save just the lines that were lost | A line can span shards, and the runbook has squared its accounts by then |
| Refuse every import after a reload | Scripts would always pass `--new` |

**Cost.** One empty record for each further shard of a batch. In a loaded consortium, two reads for each import. An import
from after the backup is refused even if it happened to lose nothing. Deletes have no twins, so that a full shard takes
them. So after any loss, such a member needs `--new` to import deletes. At first that went by the line, and one that
also stored something was refused by a full shard in which it only deleted.

**Tests.** `an_import_whose_mark_was_in_the_lost_shard_saves_no_line_twice`, which used to strip the marks from an export
by hand, and now loses a real shard after 24 imports. And
`after_a_loss_that_may_have_left_no_trace_of_an_import_only_new_ones_run`.
