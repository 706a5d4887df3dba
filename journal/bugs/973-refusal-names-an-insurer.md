# 973. A refusal told a token without `read` which other insurer had a claim

**Found by** an independent check of rights and rules.

**How it showed.** A token with only `bill` sent a secondary claim, and was told the name of the patient's first
insurer.

**Cause.** The fix of bug 253 listed the errors to hide, so each newer one was shown.

**Fix.** The list is now of the errors that are safe to show, and all others are hidden. Faults of what was sent have an
error of their own, so that a billing system still learns them.

**Test.** `no_answer_shows_what_is_stored_to_a_token_that_may_not_read`, and
`free_text_is_shown_only_if_it_is_about_what_was_sent`.
