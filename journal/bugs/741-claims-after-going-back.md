# 741. After going back, a hospital's claims were not compared with those to other insurers

**How it showed.** An independent check ran the hospital's `claim upgrade`, and then had release a272ed92 bill an insurer.
This release billed a second insurer for that account, also as the primary. After another run of the step, it refused.

**Cause.** The check reads the hospital's notes, which an older program does not write. The manual let a member go back at
any time, and did not say that the step is then due again.

**Only the procedure is mended.** Both upgrade pages now have the step, and the limits name such claims. Nothing enforces
it. Unlike [an insurer](740-rulings-after-going-back.md), a hospital has nothing to search: each insurer has its own
pseudonyms, so only a note leads from one claim to its rival.

| option | why not |
|---|---|
| Count only a run that began at level 3 | Every hospital's billing would stop at the raise, until it had run the step |
| Have the first claim of each process run the step | It visits all that has changed since the last run, and a gateway cannot wait for that |

A later release could have each program mark its claims in an index, so that one read shows whether any lacks its notes.

**Test.** `claims_that_were_stored_without_notes_are_not_billed_again` shows that another run finds them.
