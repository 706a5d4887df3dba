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

**Found by an independent check.** With a `reference` to match its document, a hospital still had the insurer's 835 name another
hospital's NPI. `x12 remit --directory` now checks the NPI and the payer's id against the insurer's own list.

**Open.** Without that list there is nothing to check them against, for the ledger has no NPIs. To leave them out of every 835
would stop honest billing systems from posting it, and to leave them out of the insurer's alone would give the two parties
different bytes. It takes a register of NPIs that the members have agreed on. The test is
`without_a_directory_an_835_names_no_payee_but_the_one_that_was_paid`.
