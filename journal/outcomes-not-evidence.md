# Replicas keep outcomes, not evidence

**The problem.** The first draft had a replica log the justification with its ack and keep the evidence for every outcome, to pass on
to a finisher or a peer. Adding up the bytes before building it: a signature with its Merkle path is about 320 bytes. A justification
is 9 of them at 6 replicas, and slow-path evidence is 5 at 13 replicas. That is 38 KB of log for a transaction whose own data is 7 KB
over all replicas. The disk here writes 486 MB/s (`dd bs=1M count=4000 conv=fdatasync`), so evidence alone would cap the machine
near 12,000 tx/s, and it would sit in memory until the seal as well.

**Options.**

1. *Keep evidence in memory only.* No disk cost, but about 100 MB a replica at the target rate, and after a restart it is gone, so the
   protocol has to work without it anyway.
2. *Keep nothing, and derive the outcome again from votes and acks.* This has a hole, which we found on paper. Suppose 5 acks decide,
   one of them the liar's, and the log shard's honest replicas all learn the outcome, so they stop their fallback timers. The liar
   falls silent. A finisher from another shard sees 4 acks one way and 1 the other for ever.
3. *Let a replica sign the outcome that it has seen.* Two matching outcomes from one shard include an honest replica's, so they are
   evidence like any other. That closes the hole in 2: if two honest replicas know, they say so, and if only one does, the other four
   are still running the fallback and it answers them.

**Chosen: 3.** A replica logs a decision, which is one byte. It keeps a justification in memory only while the transaction is
undecided, and only to catch a replica that voted both ways. The same statement serves a replica that is behind and asks its peers.

**What it costs.** A proof's finality may rest on 2 signatures instead of 5. It still carries a quorum from every shard, and under the
threat model (one fault in a shard) 2 are as sound as 5.
