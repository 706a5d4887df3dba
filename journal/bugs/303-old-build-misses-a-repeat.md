# 303. The last release calls the repeat of a ruling another request, if its denials were out of order

**Open.** The fix of [bug 265](265-repeat-spelt-otherwise.md) caused it. Nothing is saved twice.

**How it showed.** An independent check saved `--deny 3=CO-97 --deny 2=CO-97` under an idempotency key, and repeated it
from 445b97c2, as during an upgrade. That said that the key had been used for a different request.

**Cause.** `Operation::request` sorts the denials at every level. It should do so only from level 2. The fix stays,
since the bug that it mends needs no old build.

**Test.** `a_rulings_request_is_spelt_as_the_last_release_spelt_it` is expected to fail.
