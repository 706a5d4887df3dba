# 180. An 837 that was held up for hours could undo a newer correction of another form

**Found by** the work on the order of versions.

**How it showed.** An 837 replacement is made, the claim is corrected by hand two hours later, and then the file is sent
for the first time. It replaced the newer correction.

**Cause.** A `BHT` has no time zone, and nor has a bare `created` day. Within about half a day the order was unknown,
and the later arrival won.

**Fix.** After a correction of another form, an entry is rejected unless it is known to be the newer. It is if it gives
that correction's number, or by its time. The directory's new `time_zone` makes that exact to two minutes.

**Cost.** Without `time_zone`, a fresh file from New York looks just like one from a clock on UTC that is five hours
old. So it is rejected, with both ways out, for up to 26 hours after such a correction. A zone takes the system's `tzdata`.

**Wrong at first.** Without `time_zone`, a clock was taken not to be ahead of UTC unless its file arrived before its own
time, since X12 is American. But a file of nine hours ago from Tokyo is byte for byte a fresh one from a clock on UTC, and it
undid the correction. No rule can accept rightly in both zones, but refusing is safe in both, so that guess is gone.

**What else was considered.** No set is made after it arrives, so a claim's earlier files bound its sender's zone. But
that can only show an entry to be older, and never newer. The machine's own zone need not be the billing system's.

**Test.** `an_837_of_two_hours_ago_undoes_no_correction_by_hand` and
`a_time_zone_or_the_latest_number_puts_an_837_after_a_correction_of_another_form`.
`nor_does_one_from_east_of_utc_with_no_time_zone` shows the second.
