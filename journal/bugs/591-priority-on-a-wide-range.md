# 591. One reader's priority on a wide range could waste two fifths of a shard

[An independent check](../checking-priority.md) found it.

**How it showed.** In the simulator, a shard that holds 400 calls a second was offered that many, each at a new key of one
range. One member that only read sent two requests for priority a second. Of 3,200 calls 936 failed, or 1,589 if it asked three
replicas and the liar voted no. With no attacker, none did.

**Cause.** One unsealed write makes a whole range busy, and a scan's priority then refused every write in it. So it was not true
that a quiet key was out of reach. The refused writes all come back when the slot ends.

**First fix.** All scans together refused at most 32 writes of quiet keys in a slot. That left 72 failures where the liar split
the votes, and 281 of 2,390 where the shard's traffic rewrote 500 keys. It also left Harbor's index rows in reach.

**Fix.** Priority [refuses no write of a quiet key](../bounding-priority.md), and closes at most 64 records in a slot, or 32 for one
member. A scan's priority suspends turns as a reader's does, and a write that has been refused twice waits for the slot's end.
All of those runs now lose no call. The price is [bug 680](680-scans-beside-inserts.md).

**What is left.** A refusal still costs a vote. Six or more members can close all 64 records. With the liar's help, that many
closed records failed 5% of the calls of a shard that holds only 400 a second and was offered 300, and none at 250.

**Tests.** Those of `calls/priority_on_ranges.rs`, and `a_scan_reaches_only_the_busy_records_of_its_range`.
