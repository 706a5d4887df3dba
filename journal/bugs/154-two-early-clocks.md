# 154. Two replicas that booted with early clocks stopped the other four

**How it showed.** An independent check of the core restarted a shard with two clocks an hour ahead, and 8 s later with
all of them right. The four that had always been right went on catching up, and reads and writes failed.

**Cause.** The shard's clock is the median of five or six, which no two can move. But the fence went by the second
latest of the peers' clocks, and a fence is never lowered.

**Fix.** The fence goes by the same median, of four or five peers and the replica's own clock. An earlier start signed
nothing later than a lease and the skew past an honest clock, and the median still lies between two honest ones.

The old rule was also safe beside two *late* peers, whatever the replica's own clock said. To keep nearly all of that,
its own clock is left out if its disk is stale, or if it is behind what is closed. What is given up is three late clocks
at once, one of them the replica's own and within the open epochs, with a rollback that no peer can show.

| also considered | why not |
|---|---|
| The third latest of four peers | The liar and one late clock would set it too early, which is unsafe |
| Peers answer with the shard's clock | A peer that is starting has heard too few clocks, and older builds would not do it |
| Lower a fence that is far ahead | Nothing shows that no earlier start signed up to it |

**Cost.** None. A fence that an older build has already logged stays.

**Tests.** `up_to_four_early_clocks_do_no_lasting_harm`, `beside_two_the_shard_goes_on_even_without_a_third_replica`,
and those of `start_rules.rs`.
