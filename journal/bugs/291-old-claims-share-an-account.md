# 291. A claim of an earlier release can share its `CLP01` with another

Found by us, as what is left of [bug 188](188-wrong-account-in-835.md).

**How it showed.** Two claims have one identifier under different systems, and are paid in different periods. Both have
that `CLP01` if an earlier release saved both. So they do if it saved the first, and the second comes through a gateway
or Python before the hospital has sent any file from the shell. Their `CLP07`s differ.

**Cause.** Whose a number is gets settled when a claim is saved, and earlier releases did not do that.

**Fix.** The pass over stored claims is part of [the upgrade step](../upgrade-step.md), and notes each claim's number. A
hospital's 837s and Claims are refused in every interface until it has run, so no new claim gets a stored one's number.
The step lists the stored claims that already share one.

**What is left** is a limit of stored data. Claims never change, and the insurer cannot read the hospital's notes. So to tell two stored claims
apart, each party would have to read all of history for each 835. That would also move a claim that has been posted
already to another number. If an earlier release has remitted both, no fix is possible: each reversal must go to the number
that its payment was posted to.

**What was measured.** An 835 of all time does tell them apart, so its reading is what such a fix would cost. Beside 4,000
earlier claims, an 835 of one claim takes 0.2 to 0.4 s, and that reading 7 to 9 s. One of Harbor's insurers has about 50
million records, and would read them for every 835. So it was not built.

**What else was considered,** and not built. Each 835's writer could note which claim it first gave each number. That
takes a write for every claim remitted, knows nothing of an earlier release's 835s, and lets the two parties' 835s differ.

**Test.** `claims_that_were_stored_without_notes_are_not_billed_again`, `stored_claims_that_share_a_number_are_listed` and
`a_typed_claim_does_not_share_its_account_number_in_another_835`.
