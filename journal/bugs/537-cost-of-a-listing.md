# 537. A listing's time and cost show whether another member has a record

**Open.**

**How it showed.** An independent check worked it out while mending [534](534-probing-a-listing.md). A search for a member's records passes
others' rows, takes longer for each, and is charged for them. A member that repeats a narrow search can average the secret
blur away. By arithmetic, that takes a few searches for a record of 100 KB, and a quarter of an hour of its whole share for a
small one. It learns that a key exists, and about how large its value is, but not the value. The feed's cost has the same
kind of channel.

**What would end it.** Storing each reader's rows together, so that a search passes no one else's.

**Test.** `tables::probes::the_cost_of_a_search_tells_nothing_of_anothers_record` is expected to fail.
