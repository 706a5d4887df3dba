# 810. A round that only the liar could complete was given a whole wait

**How it showed.** In the simulated fleet whose hosts stall, one call ended `Unknown`. Its abort came 32 ms after its
deadline.

**Cause.** Three honest replicas had voted in round 2, and the other two had acked round 1, so neither round could end
without the liar. The three still gave round 2 a whole wait, which the stalls had stretched to about a second.

The test first failed at "Verify a distrusted peer's batches together", which changed which of a forger's words are heard.
That only brought this seed to such a split: no round may depend on a liar's words. So it was not reverted.

**Fix.** A replica that has voted in round 2, and has heard two acks of round 1 and a vote of round 3, gives round 2 up two
round trips after it got its certificate. Round 1 has a certificate, so honest replicas have voted no, and an abort is no
liar's doing.

**What failed.** The same rule without the vote of round 3, in "Try giving up round 2 early after two acks of round 1". It
brought that abort 1.18 s sooner, but the slowest write of `writes_in_many_shards_are_only_late` took 2.41 s and not 1.35.
We did not trace why.

**What is left.** A call can still end `Unknown` if stalls outlast it. [Bug 142](142-split-rounds.md) stays open.

**Test.** `two_acks_of_round_1_and_a_vote_of_round_3_end_round_2_well_within_a_wait`, and `calls::late_messages`.
