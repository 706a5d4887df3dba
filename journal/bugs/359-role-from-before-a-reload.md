# 359. After a reload, an erasure destroyed the held claims of a former role

An independent check of the operator's tools found it. It is [bug 216](216-holds-that-held-nothing.md) again.

**Cause.** An erasure learned its member's former roles from the chain of charters, which a reload begins anew.

**Fix.** An export that has the charter adds `request/MEMBER/former-roles` for each member whose role has changed. A later
export adds to that record, as it now does to the record of former keys.

**Test.** `an_erasure_spares_the_claims_of_a_role_from_before_the_reload`.
