# 593. Hostile writers with false ages gain by a reader's priority

It was [taken for noise](../priority.md#under-attack), until [an independent check](../checking-priority.md) ran eight more seeds.

**How it shows.** In the simulator, 34 members claim false ages and write one record in their turns. At level 2 they fail 296
of 1,564 honest updates. If they also ask for priority as readers, they fail 400, and more in every seed.

**Cause, by reading.** A reader's priority suspends the record's turns in each slot, until some update has priority. The hostile
members' turns pile up meanwhile, and all go before the honest ones.

**Fix.** No turn is suspended while the oldest call in line says that it is 800 ms old. So a false age cancels its owner's
priority as a reader. In ten seeds they now fail 376 of 2,013, against 372 at level 2.
[A smaller lie](../bounding-priority.md#the-hostile-row) gains a little by priority, and does a fifth of that harm.

**Tests.** `nor_do_they_over_several_seeds`, and `an_update_waits_for_readers_only_until_its_call_is_800_ms_old`.
