# 207. A claim that was voided and billed anew escaped the deductible

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** The patient's only scan was paid $1,200 in place of $700, unless the insurer reversed the void first.

**Cause.** Only a reversal or a correction gave the deductible back.

**Fix.** The plan notes the rulings that hold its deductible. Each new ruling first takes back what voided ones hold, at
any hospital.

**Cost.** A ruling reads one key for each such claim. [The upgrade step](../upgrade-step.md) notes the rulings of earlier
releases.

**What else was considered.** Reversing those claims too would make the insurer's own `claim reverse` fail.

**Test.** `what_a_voided_claim_took_goes_to_the_next_though_it_has_not_been_reversed`, and
`a_ruling_asks_more_than_two_replicas_for_another_hospitals_void`. No vote checks that read, so it can still miss a void
if two replicas are behind and three others are slow.
