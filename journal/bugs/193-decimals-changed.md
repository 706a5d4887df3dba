# 193. A Claim's decimals were changed before it was stored

**Found by** an independent check of the connectors.

**How it showed.** Lab values of `0.010` and `7.40`, sent over HTTP or in a Bundle, were stored for good as `0.01` and
`7.4`. In FHIR those are other values. No amount changed.

**Cause.** The Claim was written out again from a tree that holds doubles.

**Fix.** `ledgerline_input::spelling` writes such a tree with each number as its text had it. The gateway and the
mapping use it, and so does a read of a Claim by its id.

**Cost.** Writing passes over the text once for each level of nesting. A response that is copied in from a Bundle, and
the Claim that answers a `POST`, still have their numbers respelt. Stored documents cannot be mended.

**Other ways.** `serde_json`'s `arbitrary_precision` would change every crate's numbers, and the digests by which a resent
Claim is known.

**Test.** `a_decimal_keeps_its_precision_however_its_claim_is_sent`.
