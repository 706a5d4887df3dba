# 387. A coded late charge was paid again as part of a replacement's sum

**Found by** an independent check of billing. 445b97c2 pays it too.

**How it showed.** A late charge has a drug of $100, with its HCPCS code under revenue code 0250. The stay's replacement
raises its own 0250 line by $100. Both were paid.

**Cause.** Lines were compared by their procedure, which for one is the HCPCS code and for the other the revenue code.

**Fix.** A coded charge also counts as added if the sum under its revenue code, and all lines under that code together,
have grown by over half of it. The second keeps out a sum that has only taken in one of its own bill's lines.

**Cost.** A sum that grows for another reason is rejected too, as it is beside a late sum. The hospital voids the late charge
and bills both.

**Test.** `a_replacement_does_not_roll_a_coded_late_charge_into_its_sum`.
