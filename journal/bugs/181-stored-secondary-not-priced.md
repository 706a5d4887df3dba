# 181. A secondary Claim that the first release stored could not be priced

**Found by** an independent check of upgrades.

**How it showed.** The first plan's response named the patient by that plan's own id, and the hospital's directory
listed both ids as one. After the upgrade the insurer could only deny the claim. 19 of 60 stored secondary Claims were
like that.

**Cause.** The insurer holds each stored document to the checks of intake. The second release made intake write the
ledger's name into a response, and demanded that of every claim.

**Fix.** A claim with a mark and no place came through the first release's mapping, and for it the unknown name is a
doubt. In general, [a new check is an objection](../one-value-for-each-fact.md), which refuses at intake and only holds
a stored claim.

**Cost.** A person must look at each such claim.

**Other ways.** Pricing it in silence, as the first release did, would also pay on a response that really is
another patient's. The insurer has no directory, and cannot tell.

**Test.** `a_stored_claim_that_would_now_be_refused_is_held_and_can_be_settled`.
