# 537. A listing's time and cost showed whether another member had a record

**How it showed.** An independent check worked it out while mending [534](534-probing-a-listing.md). A search for a member's records passed
others' rows, took longer for each, and was charged for them. A member that repeated a narrow search could average the secret
blur away. It learned that a key exists, and about how large its value is. On real processes, 15 listings of each of 16 groups
told which held another's record of 900 KB, with 14 right.

**Cause.** The member chose where a search began and ended. A first mend took away a prefix whose next segment must name the member,
and any `after` that was not a record of its own. That left two ways to aim.

- A prefix that ends earlier, or grants that name different segments. An insurer that listed `claim/{region}/{patient}` passed that
  patient's claims to other insurers.
- A record of the member's own. One that may write such records could put them on both sides of another's.

**Fix.** No search goes among others' rows any more. Where the member's keys are not a range of their own, one pass over the whole
table finds them, by the clock and at a fixed price, and pages are then looked up by key. The same trial gets 8 of 16 right.
[The journal](../unaimed-listing.md) has the other designs, the cost, and what a member can still learn: the size of the table.

**Tests.** In `tables::probes`, `a_member_hears_the_same_at_the_same_times_wherever_others_records_lie`,
`a_pass_goes_by_the_clock_and_not_by_the_disk` and `a_pass_costs_whole_strides`.
`the_cost_of_a_search_tells_nothing_of_what_follows_a_record_of_its_members` and
`the_cost_of_a_search_tells_nothing_under_a_shorter_prefix` were expected to fail, and pass.
