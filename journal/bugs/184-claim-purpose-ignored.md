# 184. A FHIR void, correction or late charge was taken for something else

**Found by** an independent check of billing.

**How it showed.** A Claim whose `subType` was 0138, 0137 or 0130 was paid $1,200 as a new one. So was a correction
whose relationship was `replacement` or `Prior`, and a Claim labelled as test data. A late charge (0135) with a `prior`
voided the stay. An 837 whose `ISA15` was `t` or `I` was billed.

**Cause.** The type of bill was read in one of its four places, and was not held against `related`. An unknown
relationship counted as none.

**Fix.** `fhir/purpose.rs` gathers every type of bill, relationship and label, and objects unless all agree with what
the Claim is taken for.

**Cost.** A local `subType` such as `0130` is read as a type of bill. At first `100` was too, until an independent check
found that refused. An interim bill is corrected with frequency 7, as in an 837.

**Other ways.** Acting on the type of bill, so that 0138 voids, would give a Claim two ways to ask for money
back, and it does not say which claim it means.

**Test.** The first three in `fhir/tests/facts.rs`.

**A later check** found that passing a hospital's own `subType` had let its 138, a void, be paid as a new bill again. A code
of that form which ends in 7 or 8 now counts in any system.
