# 1023. An offer that was remade after a reload started on the day of the reload

**How it showed.** An independent check of reloading remade a lost offer a day later. A resent claim was paid the old
fee, and a surviving one could not be ruled on.

**Cause.** An offer or an enrolment that states no first day starts today.

**Fix.** Nothing that survives says on which day the lost one was made, or even that one was lost. So from a reload
until the insurer's `claim upgrade`, such an offer or enrolment is refused until it states its first day. So is the next
offer of a loaded contract, at any time.

**Cost.** An offer with a first day reprices corrections of days that were billed, which the lost one did not. An
enrolment that is redone after the upgrade, and the end of a plan, still count from today unless they state a day.

**Test.** `what_may_have_been_lost_is_not_made_again_from_the_day_of_the_reload`.
