# 822. `backup salvage` ignored all of a pending amendment that added a shard

**How it showed.** An independent check of the operator's tools lost a shard during the notice of an amendment that
opened a region and appended a field. After the reload, old text passed for that field.

**Cause.** The version that says where keys are was also asked for fields, former keys and roles.

**Fix.** `Rows` takes both versions, and asks the older only where a key is. This costs nothing.

**Test.** `the_age_of_a_charter_file_changes_nothing_that_is_written`, in
`crates/cli/tests/operators/backup/charters.rs`.
