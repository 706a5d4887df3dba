# 254. A ruling's parts showed other hospitals' rulings

**Found by** an independent check of the gateway.

**How it showed.** Of 12 rulings that were asked for at once, on one patient's claims from three hospitals, 9 to 11 had
parts with the other hospitals' keys and amounts.

**Cause.** Rulings are batched by the patient's deductible, which all hospitals share.

**Fix.** An operation names its hospital through `Transaction::concerns`, and a batch takes only calls that name the
same. The others queue again behind it. A ruling reads other hospitals' voids outside its transaction.

**Other ways.** A queue for each hospital would have them race for the deductible. No batches at all would slow the
common case too. Sending the batch at each change of hospital, as the first fix did, left batches of one.

**Cost.** One patient's rulings take a commit for each hospital. Another hospital's void that lands during a ruling
gives its deductible back only at the next. That was not measured.

**Since then,** level 3 has [excerpts](../excerpts.md), and neither cost. This fix had also missed [the deductible's record](585-deductible-names-hospitals.md).

**Test.** `a_rulings_parts_show_no_other_hospitals_claim`.
