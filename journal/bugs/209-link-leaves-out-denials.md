# 209. A link left out the lines that were denied as the patient's

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** The other insurer was told $240 where the claim showed $420.

**Cause.** A link had only `balance`, which the replicas hold to the deductible and the coinsurance.

**Fix.** Its body has the rest, and every interface and the mirror give the sum. The stored fields keep their meaning.

**Cost.** No replica checks that part, and older links lack it.

**Test.** `a_line_that_is_denied_as_the_patients_is_owed_everywhere_and_is_left_to_the_next_plan`.
