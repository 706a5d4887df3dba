# 593. Hostile writers with false ages gain by a reader's priority

**Open.** It was [taken for noise](../priority.md#under-attack), until [an independent check](../checking-priority.md) ran eight more seeds.

**How it shows.** In the simulator, 34 members claim false ages and write one record in their turns. At level 2 they fail 296
of 1,564 honest updates. If they also ask for priority as readers, they fail 400, and more in every seed.

**Cause, by reading.** A reader's priority suspends the record's turns in each slot, until some update has priority. The hostile
members' turns pile up meanwhile, and all go before the honest ones.

**What might mend it.** A replica could take any turn that claims to be over a second old for an update with priority. A false
age would then cancel its owner's priority as a reader. That was not built.

**Test.** `nor_do_they_over_several_seeds` is expected to fail.
