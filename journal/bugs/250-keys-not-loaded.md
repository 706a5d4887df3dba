# 250. A member whose idempotency keys were not loaded pays twice

**Open.** An independent check of the operator's tools expelled an insurer, reloaded the consortium, and released the
member to a receiver. The receiver repeated an old payment, and it was saved again.

**Cause.** Only a member may write its idempotency keys, and an expelled one can write nothing. Nothing in the new
consortium says that they are missing. The receiver can load them late, and [the
guide](../../docs/operate/leaving.md#releasing-a-frozen-balance) now has that step, but nothing enforces it.

**What to try.** Let the loader write that table under a loading charter, which changes a voting rule and so needs a
level. Or have a client of a loaded consortium refuse a keyed request until its member has loaded its keys, or said that
it has none. That would stop the members of consortia that are loaded already.

**Test.** `a_member_that_could_not_load_its_keys_does_not_pay_twice`, in
`crates/cli/tests/operators/backup/reloading.rs`, is expected to fail.
