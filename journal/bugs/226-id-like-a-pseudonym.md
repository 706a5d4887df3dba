# 226. A real id with the form of a pseudonym was stored in the clear

The check of the promises had noted it, and an independent check found such an id on all six disks.

**Fix.** A new enrolment or claim is refused unless its pseudonym unwraps under the insurer's key. Records that are
already stored under such an id can still be read, settled and ended, so a read of one is still sent as it is typed.

**Test.** `a_real_id_that_has_the_form_of_a_pseudonym_is_refused`.
