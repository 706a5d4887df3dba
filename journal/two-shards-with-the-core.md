# Two shards, with the smaller core

**The question.** [The last run on two shards](two-shards-with-planes.md) collapsed at 20,800 a second, and missed *all at once*
at 10,400. Since then clients keep to the pace of a slow replica, one patient's rulings share a batch again, and the voter does
less. One machine runs out of processors below 20,800, so only twelve can say whether that rate holds now, what the voter takes on a
core of its own, and whether three times the limit still collapses a shard.
