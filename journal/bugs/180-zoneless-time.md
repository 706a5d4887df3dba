# 180. An 837 that was held up for hours can undo a newer correction of another form

**Open.** **Found by.** The work on the order of versions.

**How it showed.** An 837 replacement is made, the claim is corrected by hand two hours later, and then the file is sent
for the first time. It replaces the newer correction.

**Cause.** A `BHT` has no time zone, and nor has a bare `created` day. Within about half a day the order is unknown, and
the later arrival wins.

**What else was considered.** Refusing whenever the order is unknown would refuse every 837 that follows a correction by
hand on the same day. No set is made after it arrives, so a claim's earlier files bound its sender's zone. But that says
nothing if they came late too, and refuses a good correction if `BHT05` is a constant. Neither was built. Next to try: a
time zone in the directory, and a refusal of an unknown order where it is missing.

**Test.** `an_837_of_two_hours_ago_undoes_no_correction_by_hand`, which is expected to fail.
