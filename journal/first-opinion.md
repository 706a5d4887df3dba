# A second library for Ed25519, as a first opinion

**The problem.** A small member spends 180 of its 1,270 µs for a transaction on Ed25519.
[ed25519-zebra](libraries.md) decompresses every key again in every batch, and ed25519-dalek's batch takes keys that
are decompressed already. The idea was to ask dalek first, to believe only its yes, and to let zebra judge the rest.

**We did not take it.** It is sound, but it gains 16% only until a liar chooses that it shall lose 80%. The program that
measured it is in the commit "Time ed25519-dalek's batch as a first opinion".

## Could two honest parties disagree?

No. Let *E* be a signature's error, *R* + *kA* − *sB*. ZIP-215 accepts it if 8*E* = 0. Dalek 3.0 accepts a batch if the
sum of *zE* is 0, with weights *z* of 128 bits that it draws from a hash of the whole batch. That sum times 8 is then 0
too, which is zebra's own equation. Both libraries decode points with the same function, hash the bytes as they came,
and refuse an *s* that is not reduced. So dalek's yes implies zebra's, unless someone finds a batch whose hash cancels
an error. The one catch is dalek's feature `legacy_compatibility`, which relaxes the check of *s*, and which any other
dependency could switch on.

## What it costs

These are µs for each signature, in a hot loop on a busy Xeon with AVX-512 IFMA. Each is the middle of three runs, and a
run gives the time that a third of its 300 batches beat.

| signatures, keys | zebra | dalek first | dalek first, with one liar's signature |
|---|---|---|---|
| 4, 4 | 32.8 | 28.0 | 59.7 |
| 8, 8 | 26.6 | 22.6 | 49.4 |
| 12, 12 | 25.3 | 21.2 | 47.2 |
| 20, 5 | 16.3 | 21.8 | 35.3 |
| 64, 20 | 14.9 | 19.8 | 35.6 |

- **A liar adds a point of order 8 to its *R*.** The signature is still valid, so nothing quarantines it and its proofs
  stand. Dalek refused 83 to 90% of the batches that held one, and both libraries then ran. Every shard may have a liar,
  so nearly every batch of a client's can hold one.
- **Zebra adds up the terms of one key, and dalek does not.** So dalek is a third slower wherever keys repeat, which is
  in every busy member and replica.
- The gain at best is 29 µs, or about 1% of a transaction's whole cost.

We could have found such a liar by checking each signature of a refused batch alone, and then shunned its acks. That is
a second kind of quarantine, for 1%.

## What else we looked at

| idea | finding |
|---|---|
| Keeping decompressed keys for zebra's single check | 44 µs against 51. Clients hardly ever verify one alone, so we did not build it |
| Larger batches at a client | Nothing to gain beyond 12 signatures unless keys repeat: 25 µs at 12, and at 64 |
| Fewer signatures | A client already verifies just the four of each shard that its proof needs, once the last has come |
| A signed outcome as one batch | Taken. On a tape played on one thread, they went from 2.9 µs for each part to 2.4, in one run of each |

So a client's cost is the library's, times what the promise of a quorum's proof asks for.
