# 894. A claim to a second insurer was too large once its account had about 140 claims

**How it showed.** An independent check of billing got a refusal for the transaction's size, with 160 claims of other days
on the account.

**Cause.** The whole story of every listed claim was read before any days were compared.

**Fix.** An entry of [one record](../one-record.md) has codes and days, so only the fate of a line that collides is read.
The limit of 256 claims is gone. That page has the costs.

**Test.** `a_claim_to_a_new_insurer_reads_only_the_accounts_claims_that_it_collides_with`.
