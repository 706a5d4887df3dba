# 1103. A shard that needs its slow fourth replica fails calls

**Found by** an independent study of the limits.

**How it showed.** With two replicas absent, one lost race closed a client's window, and the slowest of the four was
sent more than it could take. Beside a liar that voted and then stopped, the slow replica never caught up.

**Cause.** `is_lost` takes an abort with no believed reason for an overload. `queue_delay` goes by the second and third
worst of six reports. While a liar votes, clients and seals go at the pace of the other three.

**What is left.** It is open, and has had no attempt and no test yet. It belongs with the work on speed through a
failure.

**It can fail `make test`.** At 55d9201d the check of the promises had one contended call of 13,202 refused as overloaded, while a
silent liar and a pause left four replicas, and the rest of the suite kept them waiting for cores. It had passed at 51afae83, and failed
in the same phase on a far busier machine. That fits `is_lost`, but it was not traced, nor compared with 0.4.0. The check is unchanged.
