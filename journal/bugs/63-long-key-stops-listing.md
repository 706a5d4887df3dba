# 63. One long key stopped a listing for good

**How it showed.** With eleven shards, the page after a row of 256 bytes was denied as a bad range.

**Cause.** A listing puts its last place behind every shard's number, and the number of shard 10 is a byte longer.

**Fix.** A bound on an index may be longer than a key by as much as shard numbers can differ. Cutting it short in the client could have
split a character.

**Test.** `a_listing_can_be_paged_past_the_longest_key_that_a_member_can_write`.
