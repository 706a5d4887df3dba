# 1021. A twin's claim was filed under her sister

**How it showed.** An independent check of X12 billing had twins named `BABY A` and `BABY B`. Both used one enrolment,
and the insurer paid $700 for $200.

**Cause.** A dependant's key had only the first name. The comparison of stays and the 835 dropped the middle name too.

**Fix.** The key has the middle name and the suffix. After a placeholder it has the last name and the sex as well. Those
two are not in every key, because that would break every directory, and twins with true names are told apart without
them. To fall back on the short key was rejected, since `MARIA JOSE` and `MARIA LUISA` would then be one.

**Cost.** Claims that give a dependant's middle name need new entries. An 835 that is written again now has that name.

**Test.** `x12_twins_are_told_apart_in_their_claims_and_their_835_and_in_either_loop`, and the first test of bug 1020.
