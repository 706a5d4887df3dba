# 367. A FHIR `transaction` holds fewer Claims than it did

**Open.** Found by an independent check of billing. Nothing is saved, and the caller is told.

**How it shows.** On one shard, 445b97c2 saves a Bundle of 160 Claims, each with an `id` and an identifier. Now one of
130 is denied as too large. Send it as a `batch`, or in two.

**Cause.** A transaction has 1,000 keys in each shard. By our count such a Claim took 5, and now takes 8: two notes
that stop it being billed again under another name, and one that settles its `CLP01`.

**What was considered,** and not built. Leaving two of its reads out of the transaction would make that 6. But two copies
of a Claim that were sent at once could then both be paid. Next to try: one note for all of a Claim's names in a plan.

**Test.** `a_transaction_of_160_claims_fits_in_one_shard` is expected to fail.
