# Taking out our own cryptography

**The problem.** To save processor time we had written [curve arithmetic](curve.md), [the Ed25519 equation](verifying.md) and
[TLS records](cold-connections.md), and had derived the keys of [MACs](relaying-macs.md) from the signing key. No test ever
found a mistake in them. But every member's auditor would have had to read them, and could not lean on anyone else's audit.

## What replaced them

| was | is | commit |
|---|---|---|
| our records, on keys taken out of rustls | rustls's ordinary `Connection` | 54ffb3f |
| `crates/curve`, and our equation over curve25519-dalek | ed25519-zebra, alone and in batches | 55e3bcb |
| Diffie-Hellman on the Edwards form of the signing key, and a hash of the result | X25519 on a key of its own, and HKDF, both from aws-lc | 3c46aab |

With `crates/curve` went the only two `unsafe` blocks, and the workspace now forbids them. SipHash stays: it is a library's,
used as it was designed, with a secret key.

## What it cost

Alternating runs of `ledgerline bench --json --rate RATE --seconds 12 --liars mixed --hostile-percent 6` on an idle EPYC with 32
virtual cores, before (4147b4e) and after (55e3bcb). Every run saved everything, and every audit was clean.

| rate | | CPU µs a transaction | p50 ms | p99 ms |
|---|---|---|---|---|
| 10,000 | before | 2,352, 2,317, 2,289 | 60, 58, 59 | 103, 99, 99 |
| | after | 2,395, 2,324, 2,377 | 74, 72, 65 | 145, 135, 115 |
| 15,000 | before | 1,865, 1,830, 1,782 | 128, 131, 93 | 274, 275, 160 |
| | after | 1,912, 1,839, 1,870 | 120, 109, 102 | 305, 229, 190 |

The medians of CPU rose by **2.6% and 2.2%**, where we had expected a tenth. At 10,000 a second the median latency rose by 13 ms; at
15,000 the runs differ more than the versions do.

**That machine lacks AVX-512 IFMA, so our tables never ran on it.** Where they did run the loss is larger, and we have not measured it.
By the earlier figures a signature cost 7.6 µs from tables and about 26 in one of zebra's batches of 12. At 8 signatures that is
150 µs, or the tenth that we expected of a Xeon's 1,400.

## Choices

- **ed25519-zebra, not ed25519-dalek or aws-lc.** We need a batch and a single check to agree on every crafted signature (attack 8), and
  only zebra promises that. aws-lc has no batches. The tests of that agreement stay.
- **Zebra 4.2, not 5.** Version 5 insists on curve25519-dalek 5.0, whose AVX-512 backend gives wrong points. 4.1.4 has the fix.
  `deny.toml` bans the versions that lack it.
- **rustls's buffered interface, not its unbuffered one.** Reading its source, the unbuffered one copies each record that it opens too, and
  leaves more of the state machine to us. We did not time it.
- **Both secrets in one key file.** Outlines name one `.pub` file for each seat, as before, and no one can pair the wrong two. The price is
  that a member's file holds an X25519 secret that nothing uses.
- **A seat's two keys change together.** A replica keeps one exchange secret for its whole tenure, so that it can check MACs on old transactions.

## Paying for records that we no longer see

A key update is 27 bytes and makes a replica derive a key, so each record costs its sender as much of its share as a message. rustls
does not say how many records it has read. But each adds at least 22 bytes to its data, so the bytes that yield no data, divided by 22,
are never fewer than the records. Half a record looks like overhead at first; what was paid for it is credited when its data comes.
rustls itself closes a connection after 32 key updates with no data between them.

A connection can make rustls hold 64 KiB of a handshake message and 64 KiB of sealed output. As before, that is bounded by the number of
connections and is not counted in the endpoint's 256 MiB.

## The test that flickered

`changing_keys_is_paid_for_from_the_members_share` failed 38 runs of 100 on one machine and 11 of 500 on another. It sends 83 KB of key updates,
worth one and a half shares, and demands that the message behind them wait for a second poll.

**The test was right, and the endpoint was wrong.** The test's set-up returned as soon as the member had *written* its last flight. If the
replica had not read that yet, its next read of 32 KB held the flight and 1,200 key updates. That read began in the handshake, so it was charged
to the share that all handshakes have between them, and not to the member. The member's own share then paid for two more reads, which reached the message.

To confirm it, we peeked for the replica's welcome before sending. Of 1,000 runs, the 929 that had been welcomed all passed, and the 71 that
had not all failed. So any member could have had a free read with each new connection.

Now the read that ends a handshake is also charged to whoever the handshake names. The race has become two tests, one for each order, and neither leaves it to chance.
Because of rustls's limit, they put one byte of a message after every 32 updates; there are as many updates as before. Both passed
500 runs of 500 on 32 cores and again on 2. The second fails every time without the new charge, and both do without the charge for records.

## AVX-512 from the library

ed25519-zebra 5.0.1 takes curve25519-dalek 5.1, whose AVX-512 code is mended, and is chosen at run time. These are µs for each signature in a hot loop, on an EPYC that has those instructions,
as the fastest third of 300 batches. A processor without them gains little.

| signatures, keys | 1, 1 | 2, 2 | 4, 4 | 10, 10 | 30, 30 | 60, 20 |
|---|---|---|---|---|---|---|
| ed25519-zebra 4.2 | 39.9 | 30.6 | 23.7 | 19.6 | 19.1 | 12.6 |
| 5.0.1 | 25.9 | 19.9 | 16.5 | 14.1 | 13.9 | 10.0 |

Its batch decompresses each key again, which is about a fifth of what is left. Avoiding that would mean writing the batch equation ourselves, so we did not.
The benchmark's `reference_verify_us` is timed with the same library, so it fell too.
