# 303. The last release called the repeat of a ruling another request, if its denials were out of order

The fix of [bug 265](265-repeat-spelt-otherwise.md) caused it. Nothing was saved twice.

**How it showed.** An independent check saved `--deny 3=CO-97 --deny 2=CO-97` under an idempotency key, and repeated it
from 445b97c2, as during an upgrade. That said that the key had been used for a different request.

**Cause.** The denials were sorted at every level.

**Fix.** At level 1 a request is saved as it was typed. So until the level is raised, a repeat in another order can
still be called another request, as in 445b97c2.

**Test.** `at_level_1_it_is_saved_as_the_last_release_spelt_it`.
