# 238. A second reload dropped idempotency keys, and payments were saved twice

**How it showed.** An independent check of the operator's tools followed the runbook of a lost shard twice. The second
time, 17 of 28 imports stopped, and 6 of 56 repeated payments were saved again.

**Cause.** `import` keeps its marks among a member's idempotency keys, so the second export had the first reload's,
under the very names that the second would use.

**Fix.** A reload's marks are named for its consortium too. Other imports keep their names, since their marks must
outlive a reload as idempotency keys do. For that reason an export cannot simply drop all marks.

**Our first fix was wrong twice,** as an independent check showed. It named the loader's marks so only while the charter
was loading, and a repeat after the amendment saved its lines again. And it did not look for marks that the last release
had made. Now a loader's marks keep their names for good, and a consortium that was founded at level 1 also takes the
plain names, unless they were loaded. `a_reload_that_the_last_release_began_is_resumed` tests that.

**Test.** `a_reload_changes_no_answer_and_loads_nothing_twice`, in `crates/cli/tests/operators/backup/reloading.rs`.
