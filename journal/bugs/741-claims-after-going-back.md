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

**Open in part.** If the two insurers have different ids for the patient, only a note leads from one claim to the other. Release
a272ed92 writes that note for an 837, but not for most typed or FHIR Claims. Until the hospital runs the step again, the second
insurer's ruling on such a pair is then not in doubt, and both can pay. Nothing enforces that run.

| option | why not |
|---|---|
| Count only a run that began at level 3 | Every hospital's billing would stop at the raise, until it had run the step, and nothing would be gained before it |
| Have the first claim of each process run the step, or look for a claim that lacks its notes | It waits for a seal, and visits all that has changed since the last run. A gateway cannot wait for that |

A later release could have each program mark its claims in an index, so that one read shows whether any lacks its notes.

**Tests.** `an_older_programs_claims_count_without_another_run`, before and after the raise.
`an_older_programs_claims_count_under_another_id_for_the_patient` is expected to fail, and
`claims_that_were_stored_without_notes_are_not_billed_again` shows that another run finds such claims.
