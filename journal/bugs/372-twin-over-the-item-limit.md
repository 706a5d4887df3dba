# 372. A keyed transaction at the limit of 3,000 items was always denied

**How it showed.** An independent check of reloads made 1,000 records with two rows of indexes each, in one of two shards.
With no idempotency key 12 of 12 such transactions were saved, and with one 0 of 12. Before the fix of bug 357 it was 4 of
12, as the key's hash fell.

**Cause.** A part may have one key beyond `PART_KEYS` for this, but no item beyond `PART_ITEMS`. From level 2 the written
shard has either the key's record or its twin.

**Fix.** A part has a 3,001st place, which only a record of the idempotency table may take, and only from level 2.

A build of the last release cannot decode such a part. It is never sent one by a peer: at level 1 the part is denied, and
replicas pass on only parts that they have locked, or that are under 16 KiB.

**Tests.** `a_full_part_has_room_for_an_idempotency_key`, and `the_last_place_in_a_part_is_only_for_an_idempotency_key`.
