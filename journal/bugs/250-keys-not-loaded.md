# 250. A member whose idempotency keys were not loaded paid twice

An independent check of the operator's tools expelled an insurer, reloaded the consortium, and released the member to a
receiver. The receiver repeated an old payment, and it was saved again.

**Cause.** Only a member could write its idempotency keys, and an expelled one can write nothing. So a reload also
needed every other member to do its part.

**Fix.** From level 2 a founding charter may be `loading`, and its loader may then create anyone's. No amendment can
turn that on. An export is loaded whole, and the runbook's comparison covers these rows like any other. Members can
still load their own, as the earlier runbook had them do.

**What else was considered.** Telling a loading charter by its grants needs no new clause, but would give that power to
any application's role called `loader`. Having clients refuse keyed requests until their member has loaded its keys
would stop every consortium that is loaded already.

**Cost.** One more voting rule. In a consortium that was loaded at level 1, a released member must still import its own
lines of the exports.

**Tests.** `a_member_that_has_no_part_in_the_loading_does_not_pay_twice`, and
`only_a_loader_creates_anothers_idempotency_key_and_only_until_the_loading_ends`.
