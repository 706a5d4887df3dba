# 28. A hospital's document misled the insurer

**How it showed.** A hospital was paid for 73721, for `W1001`, and the insurer's 835 said 99213, for `W2002`. `fhir
adjudicate` approved $1,200 for a resource that showed $100, because its total was wrong too.

**Cause.** The 835 took codes and ids from any document whose amounts matched. The check on a resource ran only if it
parsed, and only in `fhir adjudicate`.

**Fix.** The check is now in `Adjudicate`, so every interface has it, for 837s too. A document that passes for a claim
must be one that the hospital's own mapping accepts. An insurer can still deny it.

An 835 takes its codes, dates and the patient's id from the ledger, gives the 837's code in `SVC06`, and names the
ledger's hospital and patient in `REF` segments. A document that fails is not used, and its payment appears all the
same. An NPI or a name is still the hospital's word: the ledger has none, and both parties must get the same bytes.

**Test.** `remittances.rs` and `responses.rs` in the billing tests. pyx12 checks the new segments.
