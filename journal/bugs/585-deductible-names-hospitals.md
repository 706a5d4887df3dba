# 585. A ruling's parts named the other hospitals that had met its deductible

**Open below level 3.**

**How it showed.** It was found by reading what a ruling writes, and then shown by a test. Each ruling writes its patient's deductible. That
record is not encrypted, and notes the hospital, the number and the amount of every claim that holds some of it. An insurer that gave a
hospital the parts of one ruling, batched or not, gave it those notes. The test of [bug 254](254-parts-show-other-hospitals.md) looked only at keys.

**Fix.** Harbor says whom the record mentions. If that is anyone but the ruling's hospital, the ruling is given
[excerpts](../excerpts.md) without it.

**What is left.** At level 2 a part can only be shown whole. Showing just the value's digest would not do, since it has no salt, and
the notes can be guessed. Only an insurer has these parts, so nothing leaks unless it hands them over.

**Tests.** `nor_do_they_show_which_other_claims_have_met_the_deductible` passes. `at_level_2_the_deductibles_record_names_no_other_hospital` is
expected to fail.
