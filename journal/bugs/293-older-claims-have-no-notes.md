# 293. Claims that an earlier release stored lacked the notes of three checks

**Found by** the work on those checks. An independent check of keyrings showed the same after the loss of a shard.

**How it showed.** Such a claim was voided and billed anew before its reversal, and [escaped the
deductible](207-void-keeps-deductible.md). It was also paid again if it [lost its first
identifier](197-lost-identifier.md), or was billed to [a second plan as primary](198-two-primaries.md).

**Cause.** Each check finds the earlier claim by a note, which older builds do not write, and a lost shard can take.

**Fix.** [The upgrade step](../upgrade-step.md) writes the missing notes once, and what relies on them is refused until
it has run. No check scans any more.

**The first fix,** which that has replaced, made every ruling on a plain enrolment pay for a scan:

| check | how it finds a claim with no note | cost |
|---|---|---|
| The deductible | If notes do not account for all that has been met, a ruling scans the patient's voids at its hospital | One more round trip for each ruling on an older enrolment |
| A lost identifier | A new Claim scans its patient's claims, unless its care is later than level 2 and any reload | One more round trip for such a Claim |
| Two primaries | `x12 submit` and `fhir submit` first write the notes of all the hospital's stored claims, in a pass that resumes | The first file waits for that, at one transaction for each claim. At level 1, every file waits for a seal, and visits what has changed |

We believed that a consortium which was founded at level 2 paid none of this, and were wrong: a plain enrolment recorded
no whole deductible, so it looked like an older one. The scans are outside the transaction, which may have only
16. A void with no note at another hospital still needs its reversal, and so may a claim that an older build bills at
the same moment be missed.

**What else was considered.** An older build's note of a claim's name could be probed for each insurer, at 80 reads a
claim. That shows that a claim exists and not whose it is, so it cannot tell a denied one. A command for the pass would
leave the checks off until someone ran it. The gateway and Python cannot wait for a pass, which is why identifiers are
found by a scan.

**Test.** `claims_that_were_stored_without_notes_are_not_billed_again` and
`a_stored_claim_that_is_voided_and_billed_anew_meets_the_deductible`.
