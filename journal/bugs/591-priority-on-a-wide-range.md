# 591. One reader's priority on a wide range could waste two fifths of a shard

**Open in part.** [An independent check](../checking-priority.md) found it.

**How it showed.** In the simulator, a shard that holds 400 calls a second was offered that many, each at a new key of one
range. One member that only read sent two requests for priority a second. Of 3,200 calls 936 failed, or 1,589 if it asked three
replicas and the liar voted no. With no attacker, none did.

**Cause.** One unsealed write makes a whole range busy, and a scan's priority then refused every write in it. So it was not true
that a quiet key was out of reach. The refused writes all come back when the slot ends.

**Fix.** All scans together refuse at most 32 writes of quiet keys in a slot. The same runs then lose none, and 72. The price is
that a scan beside more inserts than that, or beside an attacker who uses up the 32, can lose to inserts as it does at level 2.

**What is left.** Those 72, where split votes cost what the shard has to spare. And writes of busy keys have no such cap, since an
attacker could then switch off everyone's priority. If a reader may read most of a shard's traffic, and that rewrites its keys
every few seconds, the shard still loses two fifths of its time: at 300 calls a second on 500 keys, 281 of 2,390 failed.
Charging each refusal to the members that asked was not tried.

**Tests.** In `calls/priority_on_ranges.rs`, `so_are_writes_of_new_keys_at_the_full_rate` passes. `and_at_all_of_it` and
`and_so_are_writes_of_busy_keys_that_nearly_fill_a_shard` are expected to fail.
