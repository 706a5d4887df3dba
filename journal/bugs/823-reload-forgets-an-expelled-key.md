# 823. After a reload, an expelled member's frozen key could work again

**How it showed.** An independent check of the operator's tools froze a key, expelled its member, reloaded, and took the
member back with its old key. That key then emptied the account.

**Cause.** The chain knows a retired key by its having counted once, and a key that the founding terms list as expelled
never has. Also, an export left out the revocation of any retired key, so an outline that still listed a replaced one
thawed it.

**Fix.** `propose`, `diff` and `sign` refuse a key that any version lists and the one in force does not count. Such a
charter stays valid, so no level is needed. An export has every revocation that its replica holds.

**What is left.** A key that the old chain replaced, and the new founding terms do not list, is unknown to the new
chain. The voters could bring it back by an amendment, as they could any stranger's.

**Cost.** None.

**Tests.** `a_member_that_was_expelled_from_the_founding_on_comes_back_only_with_a_new_key`, and
`a_frozen_key_that_was_replaced_is_frozen_if_it_is_listed_again`.
