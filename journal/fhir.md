# FHIR Claims on Harbor's records, and over HTTP

The first choice below, and its limit of 200 items, have been [replaced](a-claims-life.md) by one record for all lines.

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

## Over HTTP

**Ids.** A FHIR id has at most 64 letters, digits, dots and dashes, and a claim's key has up to 256 bytes. An index from numbers to keys would add a row to every
submission, on the benchmark's path. A table of ids outside the region would take the patient out of it. So the id spells the key, and only a key that is too
long gets a digest, which is found by going through the member's index.

**Search** uses the index by stage that is already there. A scan of one patient's claims would be quicker, but an insurer may not make one: its name comes after
the hospital's in the key. Listing in a transaction would show a claim at once, but would conflict with every claim that a busy hospital files meanwhile. So a
search waits for a snapshot that is newer than the request, and its pages all name that snapshot. It is linear in the member's claims, and is no report: use SQL for those.

**`related` without a relationship is rejected.** Taken for a correction, it voids a claim that was only associated. Taken for a new claim, it bills twice.

**A wrong guess.** We first told a correction from its original only if `related` named the Claim's own identifier. But a client reads a Claim, edits it, and points
`related` at the id that we served, with the identifier unchanged. That would have been refused as a reused identifier. Now any correction whose identifier is taken is named by its content too.

**Checked** with `fhirpy` 2.3.1 and `fhirclient` 4.4.0 against two gateways. The second has strict R4 models, and accepted the resources that the test reads with it.
