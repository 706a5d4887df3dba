# 240. A reload refused a large total

**How it showed.** An independent check of the operator's tools saved a total above the limit of one add. The loader's
import stopped at it.

**Cause.** A total was loaded as one add.

**Fix.** The loader adds a large total in instalments, each with a mark.

**Test.** `a_reload_changes_no_answer_and_loads_nothing_twice`, in `crates/cli/tests/operators/backup/reloading.rs`.
