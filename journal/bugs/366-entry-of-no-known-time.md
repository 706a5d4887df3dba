# 366. A reissue, or a void with an unreadable time, undid a newer correction

**Found by** an independent check of billing. 445b97c2 has it too.

**How it showed.** A correction that had never arrived was reissued after the next one: $190 for $1,390. An old void
with a `BHT05` of `930` voided a corrected claim.

**Cause.** Neither says when it was made, and the later arrival won.

**Fix.** Their order is unknown, as in [bug 180](180-zoneless-time.md). After a correction, each is rejected unless it
gives that one's number, or comes in a file with it.

**Test.** `a_reissue_or_a_void_with_no_time_undoes_no_correction_that_it_does_not_name`.
