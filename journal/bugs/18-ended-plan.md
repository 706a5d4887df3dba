# 18. A claim was paid after its plan had ended

**How it showed.** A hospital wrote a claim with `txn create` for a patient whose plan had ended, and was paid $1,200.
With no cheat, a claim that was waiting when the plan ended was paid $1,200 and not $160.

**Cause.** `Adjudicate` never read the coverage, and ending a plan overwrote its terms with 0 and 0%.

**Fix.** Enrolling is now an operation that reads. It keeps the period that it closes, with that one's timestamp, terms
and deductible, in the insurer's own record. A claim belongs to the period in which its first version was submitted, and
is denied as `CO-27` if that one is an ending. So is a line that a correction adds for a day after the end.

**Test.** `plans.rs` in the billing tests: both `lapsed_` tests, one that ends a plan twice and begins it anew, and one
of a correction.

**Cost.** A ruling reads the coverage too, and an enrolment takes a round trip to read. The deductible's record grows by
18 bytes with each enrolment. New terms do not reach claims that were already submitted.

**What failed.** Comparing the claim with the timestamp of the coverage alone is not enough. Ending the plan again moves
that time, and beginning it anew forgets the gap. Nor can a period begin at that timestamp: a shard that is loaded again
has new ones, and its claims fell into the period before. So a beginning is noted in the record.

**Found by an independent check.** After the end, a claim for $1 was corrected to ten scans without a date, and $12,000 was
paid. A line without a date is now owed only for as many units of its procedure as were billed before the end. And a day
between two enrolments was paid if it was billed under the second. A hospital can still give a false date, as on any claim.

A FHIR Claim that gave its days only in `billablePeriod` had lines without a date, so a stay between two enrolments was paid. Its lines now
have that period's first day, as an 837's have their statement's.

**Found by a second check.** A hospital that skipped the mapping left a line's day out of the claim's record, and was paid although its document
gave a day after the end. Both days now count: `a_day_after_the_end_is_not_owed_though_only_the_claims_document_gives_it`.
