# 541. A member that never read cost a replica a few times its bound

**Fixed.**

**How it showed.** `a_member_that_floods_and_never_reads_neither_stops_a_replica_nor_fills_its_memory` failed once, with 211 MiB against its limit of 200. In five more runs the flooded
replica reached 170 to 195 MiB, in steps of about 25. At 1cb37133 three runs reached 147 to 159. We did not find what had added the difference.

**Cause.** A party's waiting output is bounded at 30 MiB, but each connection kept it in one buffer, which doubled as it grew. The allocator never gives memory back, so the smaller buffers stayed too.

**Fix.** The output is kept in pieces of 64 KiB, which are used again. Two runs reached 133 MiB each. All these runs were on a machine with far more work than cores.

**Test.** The same one, and `all_comes_out_in_order_and_no_more_is_held_than_waits` in `transport/src/outbox.rs`.
