# Shaving the replica's processor time, and how little it gave

On one machine throughput is bound by the processor, and over half of a replica's time is in user space. We looked for
savings there that change no rule. We found a few percent at most, and no build setting worth its price.

All runs are `bench --members 85 --seconds 8 --liars silent`, two to four builds at once on the same 16 cores. The machine
was heavily overloaded (a load of 80 to 250 on 32 cores), and which of two builds wins changes from run to run. So these runs
rule out a gain of a tenth, and cannot show one of 3%. The machine has no counter of instructions.

## Where the time goes

Of 5,185 samples in replicas' user space (`--shards 2 --rate 5000`, after the changes below), callees included:

| | share |
|---|---|
| `Replica::step` | 55% |
| of which comparing a part's reads with the ledger | 9%, over half of it in RocksDB |
| of which claims on keys | 7% |
| of which rule 1 | 4% |
| of which making MACs | 4% |
| decoding, with the hashes of values and headers | 12% |
| the rest of reading connections | 9% |
| signing, with its tree and paths | 5% |
| sending | 7% |

Across all of these, copying and comparing memory is 12%, the allocator 7% and SHA-256 6%. No one caller has over a
fifth of any of the three. We take most of it to be the first touch of memory that has left the cache, which moves
elsewhere when the code that happened to pay for it is removed.

## Fewer allocations and searches: kept

- A header holds up to three digests within itself, a key is decoded without a temporary string, and a path and an
  encoded row are allocated at their size. Borsh had been taking a kilobyte for every row.
- A reply waiting for its signature is plain data, not a boxed closure. A transaction's one asker needs no allocation.
  A tick's buffers are sized from its inbox.
- Budgets and the index of alarms are hashed, not trees. A part's weight is kept, not counted again when it is cold.

| old → new | 4 shards, 1,500/s | 2 shards, 4,500/s | 2 shards, 2,500/s |
|---|---|---|---|
| the replicas' CPU for each transaction, µs | 1,302 → 1,240; 1,295 → 1,295 | 601 → 611 | 681 → 696; 624 → 575; 616 → 636 |

That is 1% on average, and within the noise. To cancel some of the noise we divided the replicas' samples in user space by
those in work that did not change (hashing, ciphers, signing, RocksDB). The last three pairs gave 5.19 → 4.58, 5.42 → 5.35
and 5.73 → 5.49. So it may be 5% of user space.

## Short keys held inline: not kept

A hit in a map by key reads the key's text from a line of its own, and `memcmp` was 4% of the samples. With keys of up to 48
bytes held inline it fell by over a third (172 → 108 samples, and 106 → 65). But the total did not: 616 → 636, 731 → 699,
660 → 712 and 717 → 739 µs, with most of those runs overloaded, and the largest replica grew by 3 to 16 MB.

## Build settings: unchanged

The replicas' CPU for each transaction, against the default build of the same source at the same moment:

| | default → this, µs | |
|---|---|---|
| fat LTO, one code generation unit | 1,302 → 1,256; 1,295 → 1,307; 613 → 612; 624 → 595; 616 → 638 | over 160 s on one core for the last step |
| thin LTO | 613 → 607; 616 → 641 | |
| one unit for rustls and our seven hot crates | 642 → 601; 613 → 649; 624 → 623 | |
| incremental compilation | 1,302 → 1,347; 1,295 → 1,390 | **never measure with it** |

Tests share the shipped profile, so every test program would pay for LTO, to gain nothing that we could see. Incremental
builds leave even accessors such as `Header::stamp` as calls.

We did not then build for SSE 4.2, though [later we did](#a-third-attempt-fewer-misses-not-overlapped-ones). RocksDB's software checksum was 0.2% to 0.3% of the samples with documents of 1 KB, which is
the most that it could save there, and the binary would stop running on every x86-64. With documents of 10 KB it matters
more (see [store-costs.md](store-costs.md)).

## Not built

- **MACs only for the log shard.** The fast path needs the rest, and all of them together are 4%.
- **Less scrubbing while busy.** Hashing its pages is 1% at this load. It is a fixed cost each second, so less at the peak.

## A second attempt, on a quiet machine

A miss cost 130 to 250 ns on this machine, against 7 for a hit in the second cache, and looking up keys was a quarter of `Replica::step`. So we warmed the cache in stages before each tick's
handlers, in loops whose misses could overlap (d42a051, removed in 6af3f95). To get under the noise, half of the replicas of one run had it, by the parity of their process ids. At 18,000 a
second each of those had 80.3 samples in `step` and the others 81.7. The warming cost what it saved.

Kept, each for 5 to 25 µs a transaction in the profile, and none shown by itself in a total: no alarm for a transaction until it is 200 ms old; no list for a key with one unsealed write; digests compared inline; a
tick's messages handed on whole and not copied; sorted batches inserted into RocksDB with a hint; mimalloc for RocksDB too; and freed memory kept for 20 s, since it went back to the kernel just before the next epoch
needed it (1,629 → 1,606 µs in one pair).

## A third attempt: fewer misses, not overlapped ones

On this machine a read that depends on the last takes 145 ns, against 11 when several overlap, and the first touch of a megabyte takes 2 ms. A key was looked up about ten times in its life, in three tables. So:

- **One table, entered once.** Claims and unsealed writes share a slot, and a transaction keeps handles to its slots.
- **The row cache is a ring of bytes**, so no part's allocations outlive its epoch, nothing is rehashed, and a version is read without copying the value.
- **RocksDB is built for SSE 4.2**, after all. Its checksum had grown to 13 µs a transaction in longer runs.

We expected 11% of the whole. Old and new replicas were mixed in each run, at 16,000 or 18,000 a second under attack, and both had the checksum. Samples for each replica, in four runs:

| | old | new |
|---|---|---|
| changing holds on keys | 54, 43, 44, 43 | 29, 23, 25, 24 |
| all of `Replica::step` | 331, 293, 293, 283 | 307, 268, 275, 261 |
| **all** | **890, 769, 788, 788** | **860, 740, 764, 760** |

That is 3 to 4% of a replica, and 2% of the whole. Kept, since it is also less code in the ledger. A ring of 16 MB in place of 32 saved as much in page faults as it lost in RocksDB.

**Profile-guided optimization** took a further 4% (760 → 727 in one such run). It needs a profile of 2.8 MB in the repository, which goes stale with every change and every compiler. Not kept.
