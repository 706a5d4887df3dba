# 268. Clients went by an old charter file, or by a version that was not yet in force

**Found by** an independent check of amendments.

**How it showed.** During an amendment's notice, an insurer lost its listings and its links, `status` reported a lost
quorum, `audit` blamed a seat's next operator, and an outage failed batched calls that never touched it. An offer would
give the key of the pseudonyms to a member that was yet to become a hospital. With an old file, a hospital could not
read its claims to a new insurer, nor `watch` resume on a new table.

**Cause.** `Client::charter` is the whole chain as far as it is known, and callers took its newest version for the one
in force.

**Fix.** `Client::governing_charter` learns the chain and the time, and gives the version in force. Each of those
callers now goes by that version. A feed waits for the first seal that has its table.

**Test.** `client/rights.rs`, `shell/older_charter.rs` and
`a_call_is_blamed_for_an_outage_by_where_its_keys_are_before_a_pending_split`.
