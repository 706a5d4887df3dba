# 291. A claim of an earlier release can share its `CLP01` with another

**Open.** Found by us, as what is left of [bug 188](188-wrong-account-in-835.md).

**How it shows.** Two claims have one identifier under different systems, and are paid in different periods. Both have
that `CLP01` if an earlier release saved both. So they do if it saved the first, and the second comes through a gateway
or Python before the hospital has sent any file from the shell. Their `CLP07`s differ.

**Cause.** Whose a number is gets settled when a claim is saved, and earlier releases did not do that.

**Fixed so far.** A typed claim notes its number too, and [the pass over stored
claims](293-older-claims-have-no-notes.md) notes theirs.

**What is left.** Claims never change, and the insurer cannot read the hospital's notes. So to tell two stored claims
apart, each party would have to read all of history for each 835. That would also move a claim that has been posted
already to another number. If an earlier release has remitted both, no fix is possible: each reversal must go to the number
that its payment was posted to.

**What was measured.** An 835 of all time does tell them apart, so its reading is what such a fix would cost. Beside 4,000
earlier claims, an 835 of one claim takes 0.2 to 0.4 s, and that reading 7 to 9 s. One of Harbor's insurers has about 50
million records, and would read them for every 835. So it was not built.

**What else was considered,** and not built. Each 835's writer could note which claim it first gave each number. That
takes a write for every claim remitted, knows nothing of an earlier release's 835s, and lets the two parties' 835s differ.
Next to try: have the pass over stored claims leave a record that both parties can read, for a namesake that no 835 can
have reported yet.

**Test.** `two_claims_with_no_notes_do_not_share_their_account_number_in_two_835s`, which is expected to fail, and
`a_typed_claim_does_not_share_its_account_number_in_another_835`.
