# 303. The last release called the repeat of a ruling another request, if its denials were out of order

The fix of [bug 265](265-repeat-spelt-otherwise.md) caused it. Nothing was saved twice.

**How it showed.** An independent check saved `--deny 3=CO-97 --deny 2=CO-97` under an idempotency key, and repeated it
from 445b97c2, as during an upgrade. That said that the key had been used for a different request.

**Cause.** The denials were sorted at every level.

**Fix.** Nothing is written at level 1 any more, so 445b97c2 never meets a request that a later build has saved. One
that it saved as it was typed is still known. The first fix saved a request as it was typed while the level was 1.

**Test.** `one_that_an_earlier_release_saved_as_it_was_typed_is_still_known` and
`a_consortium_at_level_1_must_raise_that_first`.
