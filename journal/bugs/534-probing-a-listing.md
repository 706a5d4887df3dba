# 534. A member could find others' keys by probing a listing

**How it showed.** An independent check sent one replica queries of its own making, in the simulator. No page held another's key, but two
things that the member could see depended exactly on the rows that a search had passed.

- To make room for a fifth search, the replica dropped the page that had been cheapest to find. Asked again, it says that it is searching only for
  that one. So listings of `mail/00000` to `mail/00004` showed which of them held another member's record. In Harbor that is whether a
  rival has billed for a patient.
- Searches take turns, a stride of 4 MiB each. So of two that are sent together, the second is answered first just if the first takes two strides.
  A binary search on `after` then spells out the key that lies 4 MiB before the end. None of 30 rows was left in doubt.

**Cause.** The design had refused to end a *page* at a count of others' rows, for this very reason. The same count still decided what was kept,
and in what order it was sent.

**Fix.** The page that is dropped is the one that has been asked for over the shortest time, which only the member's own asking decides. Each
stride begins with a secret draw of up to 256 KiB added to its cost, which blurs both where it ends and what is charged.

**What remains.** Time and cost still grow with the rows that are passed, and a member can average the blur away. [The
check](../whole-tables-checked.md#what-remains) estimates how fast. That was [537](537-cost-of-a-listing.md), whose fix has removed the blur.

**Tests.** `which_page_is_dropped_tells_nothing_of_others_records` and `a_member_hears_the_same_at_the_same_times_wherever_others_records_lie`.
