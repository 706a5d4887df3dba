# 586. A call that failed took another hospital's key into a batch's whole parts

**Found by** an independent check of [excerpts](../excerpts.md), by reading. It was never in a release.

**How it showed.** A ruling reads the voids of other hospitals' claims that hold some of the deductible, and has those keys withheld. If
it then fails, as for a doubt, its reads still join the batch. If no other call there withholds anything, as a reversal that gives nothing
back does not, the parts were given whole, with the other hospital's name and claim number.

**Cause.** The reads of a failed call kept its parties, and dropped what it had withheld. That was right while only writes could be withheld.

**Fix.** They keep both.

**Test.** `what_a_failed_call_withholds_is_not_shown_to_the_others_of_its_party`.
