# 205. An offer that a temporary one had ended came back

**Found by.** An earlier check, and shown again by an independent check of billing.

**How it showed.** With a future offer on the calendar, the first offer priced the day after the temporary one.

**Cause.** Only the calendar's last span counted as open-ended.

**Fix.** An offer goes by the days that it was given, which its own record has.

**Cost.** Such an offer is accepted only if both members run a build with the same rule. Otherwise the insurer makes it
again after the upgrade.

**Test.** `an_offer_that_a_temporary_one_has_ended_does_not_come_back_before_a_future_one`.
