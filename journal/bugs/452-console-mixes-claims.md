# 452. The console showed one claim's payment, and its verdict, under another

**How it showed.** An independent check paid a claim, corrected it, and looked up both. Each showed the same seven steps,
with no numbers and no dates, so the unpaid correction said "Paid $960.00". A green "Valid" stayed when another claim was opened.

**Cause.** The panel's route returned the steps of every version as one list. Only typing in the box cleared a verdict.

**Fix.** The route returns the stage and the steps of the claim that was asked for, and the keys of the claims before and
after it, which the page links to. Each step has its date, from the record, so it is there after the proof has expired.
Opening a claim clears the proof and its verdict.

**Test.** `a_claim_and_its_correction_each_show_their_own_stage_amounts_and_dates`.
