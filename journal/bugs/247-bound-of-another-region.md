# 247. `export` sent one region's key to another region's replicas

**How it showed.** An independent check of the clients exported prefixes of two regions at once, and found the first's
last key in the memory of the second's replicas.

**Cause.** `export` passes its last key as the next prefix's `after`, and the client sent any bound as it was.

**Fix.** The client replaces a bound outside a range's prefix with one that selects the same keys, for every caller.
Refusing such a bound at the replicas would come too late.

**Test.** `a_range_within_its_prefix_has_the_same_keys_and_names_no_other`, in `crates/protocol/src/key.rs`, and
`a_bound_of_another_region_is_not_sent`, in `crates/cli/tests/members/shell/bulk.rs`.

**What the fix broke.** The index rows of a split's child name its ancestor. So the bound for a listing's second page was
dropped, and the listing never ended. The existing test of a listing across a split caught that. An index's bounds are now
sent as they are, and a listing keeps them in their region by itself.
