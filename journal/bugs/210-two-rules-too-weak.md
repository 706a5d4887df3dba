# 210. Two rules of the tables were weaker than the manual

**Found by.** Independent checks of authority and of membership.

**How it showed.** A correction changed the place of a claim that stated none. An insurer that was running off made a
link.

**Cause.** One rule applied only to a stated place, and the other only to a link's receiver.

**Fix.** Both rules are whole. The first release's secondary claims state no place, so a consortium without pseudonyms,
which may hold them, keeps the old rule of places. There the insurer refuses a correction that leaves the place in its
claim's document. If that has none, the first place was never known, and a later one can only lower the payment.

**Cost.** A running consortium gets them with its next amendment. Harbor's own client refuses both already.

**What else was considered.** The whole rule everywhere would leave those secondary claims with no way to be corrected.

**Test.** `a_claim_that_states_no_place_keeps_the_first`, `an_insurer_that_is_running_off_makes_no_link`,
`without_pseudonyms_the_insurer_holds_a_claim_to_the_place_in_its_first_document`.
