# The store holds only what is sealed

**The problem.** A replica must answer with the newest committed value, serve snapshots at a seal, let a peer copy its state in pages
that another replica will cut identically, and apply commits that arrive in any order. Counters make it harder: a late add changes the
version of everything after it.

**Options**, costed on paper from RocksDB's unit prices (4 to 6 µs a put, 8 to 14 a get):

1. *Many versions in the store*, keyed by key and stamp. Every read is a seek rather than a get, which bloom filters help less; every
   write is put once at commit and deleted or folded at pruning; and replicas differ until they have pruned to the same point.
2. *One row for each key, holding its chain of versions.* One get, but a hot record rewrites its whole chain on each update, and an
   insurer's account would hold tens of thousands of adds.
3. *Sealed state in the store, and the last few seconds in memory*, rebuilt from the vote log after a restart. One put for each key
   in each epoch, however hot. RocksDB's own log can be off. At a seal the store is byte for byte the same on every honest replica, so
   a snapshot is a RocksDB snapshot, and copying and scrubbing compare raw rows.

**Chosen: 3.** It has two weak points, and each has an answer.

*Applying an epoch at once would stall the replica*, and all replicas at the same moment, since they seal together. So an epoch goes
in by slices, one for each tick. Every row carries the stamp of its last write, which makes a slice harmless to repeat after a crash
and lets reads combine the store and memory while both hold part of an epoch.

*Seals can be held up* by another shard's outage, and then memory would grow without bound. We first tried to design the hold-up away,
by sealing an epoch with a list of exceptions. That loses what makes seals cheap: replicas that learn an outcome between two reports
could form two different seals. So old decided transactions are spilled to the store instead, as a cache of the log that a restart
throws away.

**Catching up without keeping old values.** Replaying a peer's transactions would mean storing every value twice. The history keeps only
headers and the keys that changed; a replica that is behind copies those, and then the present value of each key. Pages may come from
different snapshots, so a copy of any length never pins one for long.

**A hole found on paper.** State that was copied is not in the vote log. If a replica reported on the next epoch before the copy was
flushed, a power loss could leave a seal whose state only one honest replica can rebuild, and no one believes one replica. So a replica
does not report until what it copied is durable.
