# 883. A patient's fifth FHIR Claim of a day was on no list

**How it showed.** An independent check of billing had four Claims denied and billed again to a second insurer. A third
insurer then paid one of them too.

**Cause.** A day's list had four places, to bound its reads, and denied Claims kept theirs.

**Fix.** The [one record](../one-record.md) of a name and month is one key, and drops no entry. That page has the costs.

**Test.** `a_days_claims_are_all_entered_however_many_came_before`.
