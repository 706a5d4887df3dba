# 881. A correction by hand, or with a new `CLM01`, was not compared with another insurer's claim

**How it showed.** An independent check of billing corrected a denied claim after a second insurer had paid as the primary.
Both then paid.

**Cause.** Only the new version's names were looked up. A typed correction has no `patient`, and a new `CLM01` has an empty
list.

**Fix.** In [one record](../one-record.md), a version has the names of its earlier versions, and of all that they have
followed. That page has the costs.

**Test.** `a_correction_keeps_the_names_of_its_earlier_versions`.
