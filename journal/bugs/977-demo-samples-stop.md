# 977. The demo's sample claims stopped after 256

**Found by** an independent check of the console.

**How it showed.** After about 40 s of `ledgerline demo --stay`, every sample failed.

**Cause.** Every sample had the account number `A-1`, and an account held at most 256 claims.

**Fix.** Each patient has an account of her own.

**Test.** `each_patient_has_an_account_of_her_own`.
