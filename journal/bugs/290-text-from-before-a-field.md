# 290. A reload refuses a record from before its table had fields

**Open.** An independent check of the operator's tools saved `title=Annual report` in a table that later gained an
optional field. The loader's import stops at that line, with an error. The rest loads once the line is taken out, or an
empty line is put before its text.

**Cause.** A table is loaded with its fields, which its older records never had to pass. And an export does not say
which records those are, so an old text that does look like fields is loaded as fields.

**What was tried.** We loaded such a table without fields, for the amendment to add. An independent check then overwrote
another member's record: from level 2, rules see no fields in what was written while its table had none. That was worse,
and is undone.

**What to try.** Have the export mark the older records, and load in two steps, with the fields added between them.

**Test.** `text_from_before_a_table_had_fields_is_loaded`, in `crates/cli/tests/operators/backup/reloading.rs`, is
expected to fail.
