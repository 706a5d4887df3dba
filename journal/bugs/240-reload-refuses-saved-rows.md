# 240. A reload refused rows that had been saved

**How it showed.** An independent check of the operator's tools saved a total above the limit of one add, and some text
in a table that later gained an optional field. The loader's import stopped at each.

**Cause.** A total was loaded as one add. And a table was loaded with its fields, which its older records never had to
pass.

**Fix.** The loader adds a large total in instalments, each with a mark. A table whose fields are all optional is loaded
without them, and the amendment that brings the rules adds them.

**Test.** `a_reload_changes_no_answer_and_loads_nothing_twice`, in `crates/cli/tests/operators/backup/reloading.rs`, and
`crates/cli/tests/operators/pages/after-a-split.md`.
