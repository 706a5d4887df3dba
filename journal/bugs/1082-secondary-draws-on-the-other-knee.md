# 1082. A secondary with its contract's own code drew on the wrong line

**How it showed.** An independent check of billing had two secondaries paid for the left knee's remainder, and a lawful one for the right
knee refused.

**Cause.** `lines_followed` compared the contracts' codes as text, counted modifiers only if those were equal, and put the charge first.

**Fix.** It uses the record's sets of codes, and ranks by the modifiers in common before the charge. That costs nothing.

**Test.** `a_secondary_draws_on_the_knee_that_its_modifier_names_whatever_its_code_or_charge`.
