# 235. An export left out a member's own table named `origin`

**How it showed.** An independent check of the operator's tools recovered a consortium without Harbor that had such a
table. Every step succeeded, and none of its 10 records was loaded.

**Cause.** An export writes each of Harbor's origins anew, after its record, and dropped the stored ones by the form of
their keys.

**Fix.** A row is passed over only if the record that it would be the origin of exists, and has just written it. The
charter cannot decide this, since a backup does not hold the founding terms.

**Cost.** One look-up for each origin.

**Test.** `a_reload_changes_no_answer_and_loads_nothing_twice`, in `crates/cli/tests/operators/backup/reloading.rs`.
