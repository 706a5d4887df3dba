# 84. A liar beside an altered row can mislead a copier

**How it showed.** An independent check of [bug 1](01-lent-backup.md) altered one row alike at a liar and on one more disk. A third
replica refilled its store while one sound peer was behind and the other two were cut off. It stored the altered row.

**Cause.** Seals do not cover values, so a page is believed on its digests, and two must sometimes do.

**Open.** The copier hears two equal digests, one peer that lacks the page, and nothing from two. It hears the same when the liar is
silent, one of a seal's signers is down, and the two sources are sound. Then it must copy, or four working replicas would stop. So
no count of digests mends it. Seals would have to cover the data. The row spreads no further by the scrub: the three sound replicas
keep their stores, and repair the others once the liar is replaced.

**What failed.** Demanding that a third peer lacks the page closed the case in which all three others are cut off, and not this one.

**Cost.** A copy now waits while only two peers answer, and the repair of an altered row while two are away.

**Test.** `nor_while_one_of_the_others_is_behind_and_two_are_cut_off`, in `testkit/sim/tests/recovery/altered_rows.rs`, is expected to fail.
