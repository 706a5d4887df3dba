# 621. An amendment could append a choice that the field had already

**How it showed.** An independent check changed `asked | granted | used` to `asked | granted | used | used`, and the
amendment took effect. No write was judged wrongly. But choices can only be appended, so the repeat could never be taken
out, and every later outline without it was refused.

**Fix.** The tools refuse a new repeat, in a list of choices too, like any other clause without effect. A charter that has
one stays valid, and can be amended.

**Test.** `a_choice_is_not_appended_twice_but_a_charter_that_repeats_one_can_be_amended`.
