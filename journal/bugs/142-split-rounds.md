# 142. A liar that splits rounds keeps a write out for over 2 s

**Open.** Nothing is lost or wrong, and the write gets in afterwards. It came with shard verdicts.

**How it showed.** A hostile member's transaction reads a key, waits for another for as long as it may, and gets three yes votes and two no. The liar
completes round 0 for two replicas, once the third has given it up, and is silent when it leads. At a round trip of 100 ms a write of the key is kept out for
2.16 s. Up to 70 ms it is under 2 s.

**Cause.** The key is held until the shard has a verdict, and each round that fails costs a wait of 6 round trips.

**Not staged.** The design's timed model lets a liar that also times its peers' messages reach round 8, in about 60 round trips. That would pass 2 s from a round
trip of about 25 ms. No script does it, so the test shows the bug, but not its worst case.

**What failed.** [Shorter waits in later rounds](../verdicts-voting.md#a-liar-that-splits-rounds).

**Mended in part.** A replica that has voted yes, and has heard two peers give round 0 up, waited 6 round trips for a fourth yes. It now waits 2. One of those peers is honest, so the abort is no liar's doing.
The write is kept out for 1.37 s at 70 ms, 1.76 s at 100 and 2.23 s at 150. A part whose fourth yes is slow is now aborted sooner. Waits of 4 round trips in every round passed the same tests, but the timed model needs 6 in the later ones, and those bind.

**Mended further.** A replica that has shown its peers the certificate of round 0 [now gives round 1 up after 2 round trips](145-queued-readers-at-150-ms.md). A liar that splits one round keeps
the write out for 1.08 s at 70 ms, 1.35 s at 100 and 1.62 s at 150, so `nor_where_they_are_150_ms_apart` passes.

**What is left.** A liar that splits round 1 as well, and leads round 3, keeps it out for 2.78 s at 100 ms and 3.91 s at 150, where it took 3.49 and 4.85 s. An independent check found over 2 s from 70 ms. The part then also passes for stuck. Those rounds' waits are the ones that the model needs.
A wait of 2 round trips in round 2 as well gave 2.27 and 3.00 s. That meets no bound, and was not kept.

**Test.** `nor_does_one_whose_second_round_is_split_too_keep_a_key_from_being_written` is expected to fail.
