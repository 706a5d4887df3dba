# 459. A voided ruling with no note kept its deductible at another hospital

**Found by** reading, while the scan of [bug 293](293-older-claims-have-no-notes.md) was removed. That page gave it as a limit.

**How it showed.** A ruling had no note in its plan if a build of level 1 made it, or if 256 others already held some of
the deductible. Once its claim was voided, a claim from another hospital was ruled on as if the deductible were still
met, unless the insurer had reversed the void first.

**Cause.** The scan for such voids covered only the hospital of the claim in hand.

**Fix.** Every ruling that takes any deductible is noted, and [the upgrade step](../upgrade-step.md) notes the older
ones. A ruling has at most 256 voids among its keys, as before, and reads any more outside its transaction.

**Test.** `so_does_what_the_last_of_hundreds_took` and `a_stored_claim_that_is_voided_and_billed_anew_meets_the_deductible`.
