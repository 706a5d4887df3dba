# 147. `submit` called a part that came too late a conflict, even if it broke a rule

**How it showed.** In one full run of the tests, `a_quote_is_no_longer_than_a_line_of_fields` got `Conflict` where it
expects `Denied(TooLarge)`. It submits an invalid part of nearly 3 MB.

**Cause.** The six copies of a large part arrive far apart. The first replica to get one votes no and gives the reason.
Its vote starts its peers' timers, and one of them gives the part up as abandoned. With the liar that makes three, so
the rest give up at once, with no reason. No two replicas then agree on why it aborted. `transact` calls such an abort a
timeout, but `submit` passed it on as `Conflict`.

Our first guess was a starved machine, but the test passed 18 times of 18 on two crowded cores: there the timers grow
with the round trips. In the simulator, with the copies sent one after another beside the same liar, 60 of 60 invalid
parts aborted with no reason. We have not seen the failure again on real processes, so this is its likeliest cause, and
not a trace of it.

**Fix.** If an abort has no reason, or one that says only that the part was late or throttled, `submit` applies rule 1
itself, which is a pure function of the part and the charter. A part that breaks it is denied, since no retry can help.
Any other has timed out. What the replicas have said always comes first, and a part that they commit is never checked
here, so the tests of cheating still try the replicas.

**Test.** `a_draft_that_comes_too_late_to_be_judged_is_no_conflict_and_is_denied_if_it_breaks_a_rule`. The test that had
failed is unchanged.
