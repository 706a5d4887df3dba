# 1025. Enrolling again with only the same `--until` took the deductible twice

**How it showed.** An independent check of billing did so to a plan that had a `--from`. The patient owed $400 of a
deductible of $200.

**Cause.** The earlier enrolment had to lack a first day too.

**Fix.** An enrolment with no first day restates the latest that has its last day.

**Cost.** None.

**Test.** `an_enrolment_that_is_given_again_with_only_its_last_day_keeps_what_has_been_met`.
