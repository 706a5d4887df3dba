# 780. Members' lists of keys could fill a replica's memory

**How it showed.** An independent check took it from [the design's own account](../unaimed-listing.md). Each member could keep
four lists of 16 MiB at a replica, for 4 hours. A crowd of 102 could so take 6.4 GiB of a machine that has 4 GB. No release had it.

**Cause.** Lists had a limit for each member, and none for all.

**Fix.** All lists have equal shares of a sixteenth of the replica's memory, or of 64 MiB if that is more. When another begins, those
that are over the new share lose their ends. No page changes, since a listing goes on past a list's end by another pass.

| option | verdict |
|---|---|
| Refuse a pass when the room is full | Hostile members would keep it full |
| A fixed share for every member | 180 KiB a list on a 4 GB machine, although it is the only one |
| Drop a list that is over its share | A crowd that comes and goes could undo an honest pass again and again |
| Share out by what lists hold | A member could measure its own share, and so count others' keys |
| **Equal shares by the number of lists, and cut in place** | Chosen |

A list's room never grows back. If it did, a member could shrink it for a moment, and see from the list's end how many of its keys the
pass had found by then. That would show where others' records lie. Keys are kept in chunks of 16 KiB, so a cut copies none of them.

**What remains.** A crowd cannot stop a pass, but it can make a long listing need more of them, and so run out of its 4 hours. By
arithmetic, 102 members leave a list 0.6 MiB on a 4 GB machine, and 10 MiB on one of 64 GiB. The first is 30,000 keys of 18 bytes for each
pass. A member can also tell roughly how many lists there are. Lists on the disk would end both. Pages that are kept for a member, up to
four, are outside this room, as they were before there were lists.

**Tests.** `a_crowd_of_listings_shortens_a_members_lists_and_takes_nothing_from_its_listing`, and
`a_list_ends_up_the_same_whenever_it_is_cut`.
