# 28. A hospital's document misled the insurer

**How it showed.** A hospital was paid for 73721, for `W1001`, and the insurer's 835 said 99213, for `W2002`. `fhir
adjudicate` approved $1,200 for a resource that showed $100, because its total was wrong too.

**Cause.** The 835 took codes and ids from any document whose amounts matched. The check on a resource ran only if it
parsed, and only in `fhir adjudicate`.

**Fix.** The check is now in `Adjudicate`, so every interface has it, for 837s too. A document that passes for a claim
must be one that the hospital's own mapping accepts. An insurer can still deny it.

An 835 takes its codes, dates and the patient's id from the ledger, gives the 837's code in `SVC06`, and names the
ledger's hospital and patient in `REF` segments. A document that fails is not used, and its payment appears all the
same.

**Test.** `remittances.rs` and `responses.rs` in the billing tests. pyx12 checks the new segments.

**Found by an independent check.** With a `reference` to match its document, a hospital still had the insurer's 835 name another
hospital's NPI. It could also choose the payee's name, the insurer's own name and address, and a dependant's subscriber. And the
insurer's ClaimResponse repeated any NPI, payer id or member id that a Claim gave.

An 835 now names members as the charter does, and repeats an NPI or a payer id only if its writer's directory lists it for that
member. That holds for both parties, so they still get the same bytes. A ClaimResponse always has the ledger's identifiers.

**Cost.** A billing system that posts by NPI needs `x12 remit --directory`, as the command says when it is left out. The payer's
address is `UNKNOWN`. A ClaimResponse no longer has a contained patient's medical record number.

**What failed.** Checking only if a directory is given left the default unsafe. Refusing to write an 835 without one would stop an
insurer that has no use for NPIs, and it needs the same fallback for a hospital that is not listed.
