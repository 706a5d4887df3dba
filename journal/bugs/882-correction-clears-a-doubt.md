# 882. Any correction cleared the doubt of a primary whose secondary had been paid first

**How it showed.** An independent check of billing corrected such a primary without changing it. It was then paid with no
doubt.

**Cause.** As in [880](880-secondary-passes-over-denied-primary.md).

**Fix.** The decision of [one record](../one-record.md) does not know whether a version is a correction. That page has the
costs.

**Test.** `a_primary_that_a_secondary_has_passed_over_is_held_in_every_version_and_claim`.
