# 45. While seals were held up, one member could fill memory, and each late vote read all that was spilled

**How it showed.** With another shard down, a member had the aborts of 2,000 made-up transactions confirmed, and never announced
them. All were still in memory two minutes later. And with 100 MB spilled, 40 appeals made one tick take 3.5 s, against 4 ms.

**Cause.** Nothing that was in the fallback and had no outcome was ever spilled, and one that was confirmed without any talk has no
timer to end it. A late vote decoded every later spilled commit, to see whether one had overtaken it.

**Fix.** What is confirmed and quiet is spilled. A spilled commit leaves a row for each key and range that it read, beside those for
its writes, newest first, so a late vote seeks only to its own keys and their prefixes. That search has [a reach](52-scans.md) like any scan.

A read of a counter was a twin of this: it went through every spilled add, of which a busy account has millions after an outage of minutes. Adds now
lie oldest first, one request adds up at most 262,144 of them, and the subtotal is kept for the next. An earlier add that commits late voids it.

**Test.** `reading_a_counter_again_does_not_go_through_every_add_that_was_spilled`,
`made_up_transactions_that_were_confirmed_do_not_stay_in_memory`,
`late_votes_do_not_each_read_all_that_was_spilled_in_one_tick` and
`a_late_vote_heeds_just_those_spilled_commits_that_it_conflicts_with`, in `recovery::held_up`.

**Cost.** Spilling writes about 50 bytes and the key once more for each key that was only read. The store has two new spaces.

**Found by an independent check.** Nothing wrong. It left a comparison with a plain list, over late commits, spills and seals:
`commits_that_come_late_and_are_spilled_and_sealed_read_as_they_would_from_a_list`.
