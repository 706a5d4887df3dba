# 365. The void or replacement of a rejected late charge took back the stay

**Found by** an independent check of billing. 445b97c2 has it too.

**How it showed.** A stay is paid $3,000, and its late scan is rejected. The billing system voids that scan by its
`CLM01`, and the stay was voided for good.

**Cause.** An entry's lines were compared with its claim's only if the account had a saved part.

**Fix.** An 837I that gives only a `CLM01` is ambiguous if it is unlike every version of that claim. It is if it drops
all the rooms, or else has none of the codes and is a void or has another period.

**Cost.** A stay that is billed again as an outpatient visit must give its `CLP07`.

**What cannot be known.** Where the main bill has no rooms, an entry with one of its codes, or a replacement with its
period, is just what an ordinary correction looks like. It acts on the main bill.

**Test.** `an_entry_for_a_late_charge_that_was_never_saved_leaves_the_main_bill`.
