# FHIR Claims on Harbor's records

**The problem.** A Harbor claim is one procedure and one amount. A FHIR Claim has items: one of the
four HL7 examples that we tried has three. Pricing only the first, or the total under one code, would
pay the wrong amount. Giving Harbor's record a list of items would change the path that the
benchmark measures.

**The choice.** Each item is an ordinary Harbor claim, with consecutive ids, and a FHIR operation is
the ordinary ones run in one transaction. No record, table or existing operation changed, and the
replicas' guard against paying twice covers each item. The cost is that the inbox shows every line,
and `is_fhir` picks out the first.

**The response is derived, not stored.** If the insurer stored a ClaimResponse, the hospital would
have to check it against the ruling and the payment. Made from those records, it cannot disagree
with them, and it can also say `queued`. The other direction does need a check: the hospital writes
both the resource and the lines, so the insurer's client refuses a pair whose amounts differ.

**Nothing is guessed.** Defaults were tempting: the patient's id from `Patient/1`, the procedure from
a numeric code. But all four examples, from three different claim systems, are about `Patient/1`, and
code `1200` appears both with a system and without. A wrong guess bills for the wrong person or
service, so the directory must list everything. Likewise a fraction of a cent is rejected, not rounded.

**A wrong guess.** The limit was first 256 items, counting three keys for each against a part's
1,000. Settling also reads the payment, so there are four: such a Claim could be submitted and then
never adjudicated. The test that takes the longest Claim all the way found it. The limit is 200.

**Checked.** HL7's four examples went from submission to payment on a cluster with a liar, and
`fhir.resources` 8.3.0 accepted each response. Its nearest models to R4 are R4B's, so those are what
the tests use. They use Claims of our own.
