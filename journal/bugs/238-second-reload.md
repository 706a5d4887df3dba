# 238. A second reload dropped idempotency keys, and payments were saved twice

**How it showed.** An independent check of the operator's tools followed the runbook of a lost shard twice. The second
time, 17 of 28 imports stopped, and 6 of 56 repeated payments were saved again.

**Cause.** `import` keeps its marks among a member's idempotency keys, so the second export had the first reload's,
under the very names that the second would use.

**Fix.** A reload's marks are named for its consortium too. Other imports keep their names, since their marks must
outlive a reload as idempotency keys do. For that reason an export cannot simply drop all marks.

**Cost.** A reload that the last release began must be finished by it.

**Test.** `a_reload_changes_no_answer_and_loads_nothing_twice`, in `crates/cli/tests/operators/backup/reloading.rs`.
