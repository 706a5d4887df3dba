# What a signature costs to verify

*We have since [gone back to the first row](libraries.md). The equation and the example are last in 54ffb3f.*

Profiles showed that a member's verification of its proof was the largest single cost in user space: 9 to 13 signatures a transaction,
nearly always in one batch, by distinct signers among the charter's 96 replicas.

Figures are microseconds of the thread's CPU time, from `cargo run --release -p ledgerline-protocol --example verifying`, on an Intel Xeon
with AVX-512 IFMA that was running at a load of about 100. The options take turns within a run. "Cold" writes to 8 MiB before each batch,
which empties the core's own caches but not the shared one. Each figure is the middle of three runs' medians.

| batch, cold | 1 | 6 | 12 | 48 | 200 |
|---|---|---|---|---|---|
| ed25519-zebra 4.2's batch, AVX2 | 53 | 176 | 308 | 1,177 | 3,021 |
| curve25519-dalek 5.1.1, AVX2 | 50 | 170 | 300 | 1,180 | 2,920 |
| the same, keys decompressed once | 44 | 136 | 236 | 948 | 2,487 |
| curve25519-dalek 5.1.1, AVX-512 | 51 | 163 | 282 | 1,083 | 2,558 |
| **the same, keys decompressed once** | **45** | **133** | **226** | **862** | **2,087** |
| the same, with tables for the base point and all 96 keys | 46 | 159 | 263 | 901 | 2,771 |
| a table for the base point only, keys not kept | 51 | 159 | 280 | 1,095 | 3,147 |

We took the bold row (6080a8b). It means writing out the verification equation, in `ed25519.rs`, but no field or curve arithmetic.
`tests/protocol/oracle.rs` holds it to zebra's verdicts, and passes with and without the AVX-512 backend.
Later we [did write some](curve.md), and this became the path for whatever that cannot show to be valid.

## What did not work, or worked less than we guessed
- **AVX-512.** We expected a third. It gives 4% on a batch of 12 and 16% on one of 200. Decompressing each signature's `R`, about 5 µs,
  is not vectorised, and the library has no way to accept a point that the signer has already decompressed.
  Building the library as one codegen unit gave about 7% (242 to 225 for 12, one run of each).
- **Precomputed tables** (built in b41c730, removed in c1af449). In a hot loop they roughly tie: 214 against 217 for 12. Cold they lose,
  since each key's table is about 10 KB. The library also walks every table up to the last one used, and has no Pippenger's method for them.
- **One compression for a Merkle node.** Running SHA-256's compression function from a tagged state would be sound, since the input has a
  fixed length. It takes 0.05 µs against 0.14, so it would save about 6 µs on 13 paths of 5, and no one could then check a proof with a
  stock SHA-256. Not built. A whole path of 5 takes 0.79 µs, so `Hasher`'s small updates cost about 0.02 µs a node.
- **Signing** takes 9.5 µs for one statement and 24 for 32. It was left alone.

## The cache of roots
All that a verifier does besides the arithmetic took 0.80 µs a signature, with 85 verifiers in one process. Generations of 1,024 roots
instead of 4,096 made that 0.61, and by calculation a full cache takes 0.43 MB instead of 1.7 (130321d).

## The yardstick
The benchmark's `reference_verify_us` used to go through our own code, so it would have moved. It now calls ed25519-zebra directly.
Zebra 5 cannot be linked beside dalek 5.1, so it is 4.2: 47.4 µs, against 46.9 for version 5 in the same program.

## Bad signatures
A liar spoils one of a member's batches in 10,000, however slowly the member sends. With 20 transactions a second from each member
(`bench --shards 4 --members 12 --rate 240 --seconds 10`, one run of each) a transaction took 13.9 verifications, and 11.5 with
`--liars bad-signatures`. It falls because nearly every transaction then takes the slow path, whose proof is smaller.
