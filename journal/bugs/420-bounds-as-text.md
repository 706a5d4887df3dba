# 420. A listing's bound was compared as text, and a FHIR search refused ordinary times

**How it showed.** In independent checks, "older than an hour" with an offset east of UTC listed records that were
seconds old. `--after 10 --through 100` on a number listed nothing. `_lastUpdated` refused `+00:00` and `.000Z`.

**Cause.** The client pasted a bound onto an index's prefix. The shell and one route converted times by themselves (bug
262), and the FHIR search had a third parser.

**Fix.** `client/api/bounds.rs` reads each column of a bound, and each leading value, by its type, and refuses what is
not of that type. Every listing passes through it. Its `TimeSpan` also serves the FHIR search and every flag that takes
a time. A time with no offset is refused, since it is most often a local one.

A plain number counts as its value, so `after 10` leaves out 10 and `through 100` includes 100. A time keeps its meaning
as the start of a period, so that two listings which meet at one time miss and repeat nothing.

**Tests.** `a_bound_is_read_by_the_type_of_its_column`, `a_time_may_have_an_offset_or_a_fraction`, and
`test_a_hospital_pages_through_its_waiting_claims` in Python.
