# 290. A reload refused a record from before its table had fields

An independent check of the operator's tools saved `title=Annual report` in a table that later gained an optional field.
The loader's import stopped at that line.

**Cause.** A table is loaded with its fields, which its older records never had to pass.

**Fix.** Under a `loading` charter, text that does not fit a table's optional fields is stored unchanged, and is all
body for good. Text that does fit them is [bug 312](312-loaded-body-becomes-fields.md).

**What was tried first.** We loaded such a table without fields, for the amendment to add. An independent check then
overwrote another member's record: from level 2, rules see no fields in what was written while its table had none.

**Tests.** `text_from_before_a_table_had_fields_is_loaded`, and
`loaded_text_that_does_not_fit_its_tables_fields_stays_all_body`.
