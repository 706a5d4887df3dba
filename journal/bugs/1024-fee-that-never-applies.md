# 1024. A fee with a modifier, or in lower case, was accepted and never applied

**How it showed.** An independent check of billing offered `73721-26=300`, and the line `73721:26` was paid $1,200.

**Cause.** Any code was taken, and a line is priced by its bare code, as text.

**Fix.** An offer is refused if a standard code has a modifier or small letters, or if two codes differ only by case. A
directory's `procedures` takes no key with a modifier. Stored offers cannot change, so a ruling is in doubt if a fee
misses its line only by case or by a modifier.

**Cost.** A line with a modifier, or with no fee, has the offer's codes searched in memory.

**Test.** `an_offer_is_refused_if_a_fee_could_not_apply` and `a_ruling_is_in_doubt_if_a_stored_offer_has_such_a_fee`.
