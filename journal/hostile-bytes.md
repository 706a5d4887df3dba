# What hostile bytes can do to the decoders

**A frame's size did not bound its cost.** An empty item is 6 bytes on the wire and about a hundred in memory. A 10 MB
part made of them took 203 MB and 274 ms to decode, before any rule could refuse it, and any member can send one. A cap on
each list would not do, because lists nest. Borsh reads once for each field, so `decode` now rations reads: the same frame
is refused after 32 MB and 27 ms, and ordinary messages decode as fast as before (533 and 534 ns on average over the samples).

**Anyone can sign for a key of all zeros.** The ZIP-215 rules accept keys of small order, which is how batch and single
verification come to agree, and for such a key a fixed signature is valid on every message. Zeros are also what a person
would put in a charter as a placeholder. The charter now refuses all 14 encodings.

**`Evidence::certificates` divided by zero** on a header with no shards. Its comment said to check the header first, but it
exists to be called before verification. It no longer needs the check.

## Fuzzing

`make fuzz`, a minute for each target on one core, with AddressSanitizer:

| target | inputs | found |
|---|---|---|
| charter | 146,214 | nothing |
| message | 1,395,575 | nothing |
| proof, parts and contradiction | 545,616 | nothing |
| vote log | 11,090, after the fix | a damaged log that could not be cleared |

The vote log's target first managed 22 inputs a second, and found nothing: the search for a salt compared at every byte. With
`memchr` it does 181, and found that `clear` numbered its new segment from the notes of the very log that was damaged, so
that a note of all ones left no number to use. It now goes by the names of the files alone.

The fuzzer could not have found the first problem above, since its inputs stop at about 4 KB.

## TLS records

*This layer and its test were [later removed](libraries.md) in favour of rustls.*

Our own [record layer](cold-connections.md) cannot be fuzzed from the wire, where every mutation stops at the first tag. So `tls/records/hostile.rs` lets plain rustls
play either end of a handshake, opens its records with its own secrets, tampers with them, and seals them again under any of its keys or none. It splits, joins,
reorders, retypes and injects records on both sides of each change of key. A stream must not panic, finish a handshake that was altered, take data that was not under a
traffic key, lose data and carry on, or refuse a lawful peer. Every test run makes 4,000 such connections, and one run made 100,000. They found nothing, and nor did a reading for
reused nonces, truncation and reused slots.

Left as it is: a connection can hold 16 KiB of a record, 16 KiB of a handshake message and 65 KiB of sealed output, which are bounded by the number of
connections and not counted in the endpoint's 256 MiB.
