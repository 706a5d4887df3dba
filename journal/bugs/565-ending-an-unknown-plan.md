# 565. Ending a plan that was not found said "saved", and dropped its last day

**How it showed.** An independent check ran `claim enrol r0 cy --lapsed --until 2026-06-30` under a made-up pseudonym key. It was saved, but
with no day, and a claim for 1 July was then approved. No keyring had to be wrong: a mistyped patient did the same, and the plan that was meant
went on paying. With the right name and key, the day was kept.

**Cause.** An ending of a plan that could not be read began an empty one. Only a period can keep a last day, and that plan had none, so all
that was written was an inactive coverage. A spoilt record of the deductible lost the day in the same way.

**Fix.** An ending is refused, with "there is no such coverage", unless the plan is there. An insurer may still end a spoilt plan at once, but
must enrol the patient again before it can state a day. A program that ends patients whom it never enrolled must now allow for the refusal.

**What cannot be mended.** The day of such an ending was never stored. If it was made under a made-up key, it counts from when it was made, once
the true key is back ([bug 294](294-two-keys-of-pseudonyms.md)). Insurers should give again any ending of which `get coverage/...` does not show the day.

**Tests.** `a_plan_that_is_misnamed_is_not_ended_and_a_last_day_is_never_dropped`, and
`a_plan_that_a_made_up_key_hides_is_not_ended_until_the_true_one_is_back`.
