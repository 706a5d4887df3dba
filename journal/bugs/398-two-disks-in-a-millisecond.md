# 398. The simulator failed two disks at once, and demanded that the shard recover

**How it showed.** Seed 2504400004724 at 4ab79b24: shard 0 never recovered. Every check of safety passed.

**Cause.** The fault was the simulator's. It allows a shard one bad disk at a time, and takes the last to be over once its replica
serves. But s0-4's store was damaged at 37.5179 s, and it found that only at 37.5226. In between it still said that it served, so s0-1 was
wiped. Beside those two, s0-0 was a liar that had applied nothing for 15 s, and s0-2 was down and behind all kept history. That left the data on
two disks, [from which no one may copy](159-two-honest-disks.md), after three faults where two are allowed. An independent check replayed the seed, and agreed.

**Fix.** A replica whose store has failed has not recovered. Two lost disks are still tried on purpose, by
`with_two_lost_disks_it_stops_and_two_others_keep_the_data`.

**Test.** None of its own. The seed takes another course since other changes, and passes.
