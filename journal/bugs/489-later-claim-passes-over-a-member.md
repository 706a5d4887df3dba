# 489. A later claim could pass over a member's claim on its own account

**How it showed.** An independent check typed a primary to one member, and a secondary with `--after outside` on the same
account. They paid $1,920 for $1,200. So did an 837 after a typed primary. A tertiary that named the primary, and not the
secondary, was paid the patient's share again. A Claim whose ClaimResponse had lost its identifiers was never reopened.

**Cause.** The guard of bug 179 read only an 837's account, and only claims whose keys were noted. The lists
that every form has were written at the same time, for the check across insurers, and it did not use them.

**Fix.** The guard has moved to `Rivals`, which every form passes. It looks at the listed claims in each place between
the last that is named and the claim's own. An ordinary claim has none, so it reads nothing more. In the other order, a
primary that comes after such a secondary is held. That is checked only for an account's first claim in its place, since
a recurring account would otherwise read all its secondaries for each visit.

**Tests.** `no_claim_passes_over_a_members_claim_for_the_care_of_its_account`, and the two after it.
