# 392. A replacement that took in a withdrawn late charge voided its twin

**Found by** the property test, whose draws had been changed to keep clear of it.

**How it showed.** A test is done twice in a day, and each comes as a late charge. One is voided, and the main bill takes it
in. Harbor took that line for the other, and voided it. The hospital was told, and was paid for one.

**Cause.** A replacement that adds a late charge's lines voids it, whatever else it may have taken them from.

**Fix.** Beside a void twin it cannot be known which is meant, so the replacement is rejected, and nothing changes.

**What cannot be known.** If the twin had a `CLM01` of its own, the account's files are just those of a restating, and the
hospital is told as much. Seed 34 draws that, and its clerk bills the voided one anew.

**Test.** `a_replacement_does_not_void_the_twin_of_a_withdrawn_late_charge`. The property test now sends such late charges
under their account's number, and gives one its own only after a rejection.
