# 1083. A secondary for the right knee could name the left knee's claim

**How it showed.** An independent check of billing did so, and then had the right knee's primary corrected and paid in full.

**Cause.** The decision compared only the two primaries, which are unlike, although the secondary and the other claim are alike.

**Fix.** Unlike lines do not clear alike ends if one of those is unlike the line that it follows. That is a doubt, and costs no read.

**Test.** `a_secondary_that_names_the_other_knees_claim_is_held`.
