# 76. `parts` show records to a token that may not read

**How it showed.** A `bill` token got 403 for a contract. It then submitted one claim, and the `parts` in the answer held all the
negotiated fees. The parts of a batch also hold other callers' writes.

**Cause.** A part quotes every record that a rule consults, so that replicas can check it, and the header commits to the whole part.

**Open.** The gateway keeps nothing, so that answer is the member's only copy of what a receipt proves. Dropping the parts loses it, and
with a quote left out they no longer match the header. Encrypting them under the member's key would lose them when that key is replaced.
It takes a store of parts, or a header that commits to quotes apart from writes. Until then, take `bill`, `pay` and `write` to
show whatever the rules of their tables consult.

**Test.** `a_token_that_may_not_read_is_shown_no_record_that_it_did_not_name` in `crates/cli/tests/http/hostile.rs`, which is expected
to fail.
