# 741. After going back, a hospital's claims were not compared with those to other insurers

**How it showed.** An independent check ran the hospital's `claim upgrade`, and then had release a272ed92 bill an insurer.
This release billed a second insurer for that account, also as the primary. After another run of the step, it refused.

**Cause.** The check reads the hospital's notes, which an older program does not write. The manual let a member go back at
any time, and did not say that the step is then due again.

**Fix.** As [an insurer's ruling](740-rulings-after-going-back.md) does, a claim now searches for as long as an older
program may have billed its care: below level 3, and afterwards for care up to the day after the raise. It scans the
hospital's claims for that patient to each other insurer, and writes the notes that those of its own account or visit lack.
The usual checks then find them. A first attempt had only changed the manual, in the belief that each insurer's own pseudonyms
leave nothing to search. But the hospital can make them all.

It costs such a claim one scan for each other insurer that has made the hospital an offer. That was not timed. A consortium
that was founded at level 3 pays nothing.

That left two insurers with different ids for the patient, since only a note leads from one claim to the other.

**The second fix.** The search is gone with [the notes](../one-record.md#older-programs). Level 4 shuts every older program
out, and makes the step due again: the hospital bills only once it has entered all that was left, and has been given a list
of what was billed twice meanwhile. We had first rejected this, because billing stops at the raise until the step has run.

**Tests.** `an_older_programs_claims_count_under_any_id_for_the_patient` and
`what_two_programs_have_both_billed_before_the_raise_is_listed`.

**Still open below level 4.** Between a hospital's `claim upgrade` and the raise, nothing finds what an older program has
billed since. 0.4.0's search found those claims where both insurers had one id for the patient, so that half is worse than it
was. `and_is_held_before_the_raise_too` is expected to fail.
