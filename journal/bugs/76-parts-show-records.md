# 76. `parts` show records to a token that may not read

**How it showed.** A `bill` token got 403 for a contract. It then submitted one claim, and the `parts` in the answer held all the
negotiated fees. The parts of a batch also hold other callers' writes.

**Cause.** A part quotes every record that a rule consults, so that replicas can check it, and the header commits to the whole part.

**Fix.** The gateway keeps nothing, so that answer is the member's only copy of what a receipt proves. A token without `read` is given it
encrypted, under a key that is derived from the member's. `/v1/verify`, which needs `read`, and `ledgerline verify --decrypt-with`
decrypt it.

**Test.** `a_token_that_may_not_read_is_shown_no_record_that_it_did_not_name` in `crates/cli/tests/members/http/hostile.rs`, which also gets
the parts back in both ways.

**Cost.** A member must keep a key that it has replaced, or decrypt its parts first. If that key is lost, so are they.
[Bug 427](427-old-parts-locked.md) ended that.

**What failed.** Leaving out the quotes: the header commits to the whole part, which then no longer matches it.

**Tried by an independent check.** A token with every scope but `read` was put through submitting, correcting, ruling, paying, refunding,
voiding and raw commits, and no answer or error held a fee, a document or a deductible that it had not asked for. It can still learn
whether a key exists, as any writer can by creating it.
