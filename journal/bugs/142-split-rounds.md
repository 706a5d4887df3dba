# 142. A liar that splits rounds keeps a write out for over 2 s

**Open.** Nothing is lost or wrong, and the write gets in afterwards. It came with shard verdicts.

**How it showed.** A hostile member's transaction reads a key, waits for another for as long as it may, and gets three yes votes and two no. The liar
completes round 0 for two replicas, once the third has given it up, and is silent when it leads. At a round trip of 100 ms a write of the key is kept out for
2.16 s. Up to 70 ms it is under 2 s.

**Cause.** The key is held until the shard has a verdict, and each round that fails costs a wait of 6 round trips.

**Not staged.** The design's timed model lets a liar that also times its peers' messages reach round 8, in about 60 round trips. That would pass 2 s from a round
trip of about 25 ms. No script does it, so the test shows the bug, but not its worst case.

**What failed.** [Shorter waits in later rounds](../verdicts-voting.md#a-liar-that-splits-rounds).

**Test.** `nor_does_it_keep_a_key_from_being_written_where_replicas_are_100_ms_apart` is expected to fail.
