# 620. An amendment could hand the charter to voters who were all frozen

**How it showed.** On a trial cluster of 40 members, an independent check froze three keys, and then proposed those three
members as the voters. `propose`, `sign` and `submit` said nothing of the freezes, and the change took effect. The
amendment to replace the three keys was denied, as every later one would have been. So no key or replica could ever be
replaced again. With two of the three frozen, one member and the thief would have held the charter between them.

**Cause.** Replicas asked whether the signers of a change were frozen, and never whether those of the next one would be.
The bounds on a list count names, and a charter does not know of freezes. The seeded model allowed the same, since it
was written from the same rule. A freeze can also come while the signatures are being gathered, so no tool could be sure.

**Fix.** A replica votes no on a change to the list of voters, unless the keys that it leaves unfrozen reach the new
threshold. A key that the same change replaces counts. A change that keeps the list is exempt, since it may be one that
replaces some of the frozen keys. Rule 1 is unchanged, so the chain still verifies offline.

**What is left.** Keys can be frozen after the change has committed. If those are all the voters', the charter can never
change, as [the limits](../../docs/reference/limits.md) say.

**Test.** `the_charter_is_not_handed_to_voters_who_are_frozen_already`, and the seeded model beside it.
