# Passing over a replica that keeps lapsing

*This [has been removed](bugs/37-ties.md).*

**The problem.** A write to a socket costs the kernel about 14 µs, and [nothing but fewer writes lowers that](cold-connections.md). Under attack a sixth of
them go to or come from a liar, whose votes are then thrown away, or worse, spoil a batch of signatures or start a fallback. Yet nothing ever needs more than 5 votes.

**What we built** (76aabea). A client scores each replica by whether it had given a good vote when a transaction was saved. If just one of a shard keeps
failing, it is not asked to vote, and gets its part with the outcome, in a write that may wait a quarter of a second for company.

We had a score already, of votes that were late for the fast path. It would not do: near the peak honest replicas are late all the time, and passing one over takes away the
fast path, which costs more than it saves. So only a vote that is still missing a whole round later counts, and votes within 50 ms count once, since one hiccup holds up all that are in flight.

**Five, or four?** Four votes are enough too, so we built that as well (424f38b, removed in b49bfd9). One run each on 28 cores, with
`--liars mixed --hostile-percent 6`. In both, the lapsing replica was not yet asked for its ack.

| asked to vote | 12,000/s with ticks held at 20 ms: CPU, µs; p99, ms | 17,000/s: CPU, µs; p50 and p99, ms |
|---|---|---|
| all six | 1,721; 225 | not run cleanly |
| five | 1,629; 254 | 1,526; 108, 406 |
| four | 1,549; 270 | 1,565; 136, 854 |

Four looked twice as good until the machine was full. Then waiting for the slowest of four, in place of the fourth of five, cost more in retries than it saved. It would also
leave an honest replica behind on every write, and with the liar it makes the three witnesses that prove a part withheld.

**What we got wrong.** We took the replica that is passed over for the faulty one, and did not ask it for its ack either. [A review](protocol-review.md#a-third-reading-passing-over) showed that any
member can get an honest one passed over, and the simulator's seed 1367 found the result on the same day: with the liar among the five, each commit waited out a retry. All six are now asked
for acks, which gives back some of the 5% above. We did not measure how much.

**Not built.** The log shard's votes go to the client only to be sent back to the same six. Exchanging them between peers would save 5 of about 31 writes, which the profile puts at 4%
once the peers' own writes are paid for. It needs votes to be kept for transactions not yet heard of, and a second way for an ack to be justified.
