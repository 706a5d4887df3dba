# Two shards on machines of their own

**The question.** One machine of 32 cores runs out of processors near 12,000 a second, with three replicas to a core. That cannot say whether a replica with 4 cores of its own carries its share of 60,000.
Two shards at 10,400 a second carry as many parts each as sixteen at 60,000, so 12 machines for replicas and 8 for members are the least that can. Does that rate hold locally, through a failure, and at a distance?
