# 105. A liar could have a reader keep a stale total

**How it showed.** In an independent check, a transaction read six busy accounts in two shards, beside a liar and a replica that was
rejoining. It returned five as they were, and one as it had been four saved payments before. They did not sum to 0. It was one call
in about 200,000, with a liar that was not trying.

**Cause.** A shard is done with a check once five replicas have cleared it with the same totals. But the client took the totals only
when every shard was done, from each replica's latest answer. A liar that was one of the five could answer again meanwhile, with other
totals. No five then agreed, so that shard's counters were left out without a word, and the attempt kept what it had read before.

**Fix.** Once a quorum has agreed on the totals, later answers do not change them. A cleared shard without totals is now a broken invariant.

**Test.** `a_liar_cannot_take_back_its_total_while_another_shard_is_awaited`, in `crates/commit/tests/session/checking.rs`.

**Checked again.** On real processes, an independent check had a liar in each of two shards tell the truth and then take it back, beside a dead
replica. With the fix undone, 60 of 1,782 sums were wrong, and with it none of 1,738. That check also read the client's other tallies, and found
no other in which a later answer could make it believe something false.

**Cost.** None.
