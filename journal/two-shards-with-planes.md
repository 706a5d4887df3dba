# Two shards, with the planes

**The question.** Intake, readers and the sealer now have threads of their own. One machine cannot give twelve replicas
eight cores each, so it cannot say whether a replica now grows with its cores. Does it, from 4 to 8? Does 20,800 hold? Does
three times the limit still collapse a shard? What do packets of 1,500 bytes cost? The control is a272ed92, on the same
machines.
