# Verifying from tables, with arithmetic of our own

*This was [later removed](libraries.md). The code and the example are last in 54ffb3f.*

After [the first round](verifying.md), Ed25519 was still 165 µs of a transaction's 1,800 at its client, and 35 at the replicas: about 20 µs a signature,
in batches of 5 to 30 under distinct keys. Over half was doubling and adding points, and a quarter was decompressing each `R`. The library had nothing more
to give. But only 96 keys ever sign, and they are known in advance.

## What was built

A table of a key's multiples turns `sB - kA` into a sum of 96 entries, with no doubling: 64 for the key (radix 16, 64 KiB), and 32 for the base point
(radix 256, 512 KiB, one for the process). Its encoding is compared with the bytes of `R`, which is never decompressed. `crates/curve` adds the entries
eight at a time with AVX-512 IFMA, in about 700 lines of which two are `unsafe`: the calls that follow the test for those instructions.

- **It can only say yes.** If the bytes are equal then `R + kA - sB` is the identity, so the signature is valid under ZIP-215. Every other signature goes to
  the library as before, alone or with the rest that are in doubt. A wrong sum would therefore cost time, unless someone could aim it at a chosen `R`.
- **The lanes share one signature.** We set out to give each lane a signature of its own, but then one signature costs as much as eight, and nine as much as
  sixteen. Instead each signature's entries are dealt to all eight lanes, which are added up at the end. That was decided on paper, and only this was built.
- **One invariant.** Every operation takes any limbs below 2^52, and carries at its end. Carrying lazily would save about an eighth of the instructions by our
  count, and would need a bound argued for each line of the point addition.
- **A key gets its table at its 17th use**, shared by all the process's verifiers and by later versions of the charter. Making one takes about 210 µs, and the base
  point's 1 to 2 ms, so a command that checks one proof makes none. Only the charter's replicas have them: 6 MiB for 96.

## What it gives

Microseconds for a batch with cold private caches, from `cargo run --release -p ledgerline-protocol --example verifying`, on a Xeon at a load of about 45.
Each is the middle of three runs' medians. "Before" is the same program with tables turned off.

| signatures | 1 | 6 | 12 | 48 | 200 | 1, bad | 12, one bad | 12, all bad |
|---|---|---|---|---|---|---|---|---|
| before | 47 | 133 | 223 | 798 | 2,058 | 47 | 223 | 223 |
| with tables | 26 | 48 | 94 | 227 | 869 | 63 | 119 | 326 |

The last three columns are what a liar can do, and a signature that is valid only under the cofactor takes the same path as a bad one. At worst it costs both
methods. A batch with one liar in it is cheaper than it was.

On the main job we summed the samples in both libraries and in `ed25519.rs`, from `perf record -a` over all of `bench --rate 10000 --seconds 12 --liars silent`,
one run of each. They fell from **210 µs a transaction to 93**, with about 9 verifications in each. That includes starting 128 processes and making their tables.
Once those are made it is 67 µs, or 7.6 a signature. We had aimed at 4, and reach it only in large batches.

## What we tried

Sums alone, without the hashing, in microseconds for 8 under distinct keys. This was a scratch program, on an earlier form of the code, in one run.

| radix of a key's table | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| its size, KiB | 64 | 112 | 192 | 320 | 512 |
| making it | 212 | 276 | 370 | 520 | 739 |
| hot, under one key | 31 | 29 | 27 | 25 | 24 |
| after writing to 8 MiB | 49 | 50 | 52 | 51 | 47 |
| after writing to 400 MiB | 78 | 70 | 74 | 98 | 76 |

- **Wider tables** win only while they are in the cache, which they never are. We kept the smallest.
- **Inlining** the multiplication everywhere, as the compiler first did, put about 24 copies into the inversion alone, all to be fetched cold. Now there is one, and one of the squaring.
- **Keeping digits instead of pointers** between planning a sum and adding it up took the cold 8 from 49 to 44.
- **Comparing only `y`** would need no inversion, which is most of the 10 µs that one hot sum takes. But a signer could then commit to `-R` and pass here and
  nowhere else. There is a test for that.

What is left on the main job is about two fifths multiplying, a third finding and fetching entries, and an eighth the one inversion of each batch.

## How it is tested

The field is held to big integers, with limbs at both ends of their range. Sums are held to curve25519-dalek on the whole curve, for every entry that a scalar
can reach and in every place of a batch, and to four of RFC 8032's signatures. Verdicts are held to ed25519-zebra: ZIP-215's 196 small-order cases, each of the
1,024 bits of a signed message, and random mixtures. Since a wrong sum would hide behind the library, the tests also demand that honest signatures never reach it.
We planted ten mistakes by hand, and the tests caught each. They also pass under Valgrind, whose processor has no AVX-512; there they check only the fallback.

## A second reading

A reviewer who had not written it worked through the bounds on limbs and columns, the recoding of scalars, the final reduction, the square root, the pairing of
lanes, the two `unsafe` calls, and how a key finds its table, and found nothing to change. No `z` can be zero, since a table is made only from a decompressed point
and the addition is complete. A key of mixed order is no special case: the digits add up to `k` itself and not only modulo the group's order, and equal bytes leave no remainder at all.
