# Ninety-six machines

**The question.** [Two shards](two-shards-with-the-core.md) hold a shard's share of the peak. Sixteen have more connections, fewer
messages in each packet, and epochs that wait for the slowest shard. [The last fleet](the-fleets-time.md) had 4 cores for each replica,
and never ran 60,000 a second properly. Two shards show that a replica needs about 2.8 cores at that rate, and loses 0.7 more to its
host, so 6 is the smallest size that leaves any room. With those, does 60,000 hold, locally and through a failure? What happens all
at once? Is a miss the machines' doing or the code's? And does every saved transaction survive a power cut of all 96?

**A second question,** after the first two runs. Each machine's network goes through one thread, and that thread bound both runs. By a
model, rounds of 24 ms at both ends would halve a replica's packets. Do they halve that thread's work, and what do they add to a call?
Four shards at 19,000 a second load each replica as sixteen do at 60,000, so they can answer that.

**A third question,** after the last fleet. Two shards missed 20,800 because a slow replica stayed behind, and missed *all at once* because
a host of members stood still. Both causes have had a mend. Do those two rates hold now, on the same build as the fleet?
