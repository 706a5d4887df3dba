# 372. A keyed transaction at the limit of 3,000 items is always denied

**Open.** It is refused, and nothing is changed.

**How it showed.** An independent check of reloads made 1,000 records with two rows of indexes each, in one of two shards.
With no idempotency key 12 of 12 such transactions were saved, and with one 0 of 12. Before the fix of bug 357 it was 4 of
12, as the key's hash fell.

**Cause.** A part may have one key beyond `PART_KEYS` for this, but no item beyond `PART_ITEMS`. From level 2 the written
shard has either the key's record or its twin. The twins stay, since paying twice is worse.

**Test.** `a_full_part_has_room_for_an_idempotency_key`, which is expected to fail.
