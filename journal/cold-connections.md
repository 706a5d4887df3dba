# What a message costs on a cold connection

**The problem.** At 15,000 tx/s, sockets and TLS took about a third of all processor time. A transaction is about 25 writes, nearly each on a
connection that has left the caches since it was last used. Between two hot endpoints a message costs 3 to 5 µs, so [the first
measurement](transport.md) could not show this. `cargo run --release -p ledgerline-transport --example crowd` can: it passes messages of
600 bytes over 8,160 connections in turn.

## What was built

*The record layer was [later removed](libraries.md). The rest stays.*

**Our own record layer.** rustls still runs the handshake and derives every key. Then it hands over the traffic keys, through the interface that it
has for kernel TLS, and `tls/records.rs` seals and opens records with the same cipher from aws-lc, in one scratch buffer for each endpoint. The profile
had shown rustls spending nearly as much outside the cipher as in it, besides an allocation and a copy for each record in each direction. Its
unbuffered interface keeps the same large state for each connection, so we use it only for the handshake, and did not time it.

On the wire nothing changed, except that only AES-256-GCM is offered, which is what had always been chosen. The tests have plain rustls at either end, and cover
key updates, the limit on a key's use, padding, fragments and alerts. The price is about 200 lines that an auditor must read. Writing them also showed that
a record with no message in it cost a member only its bytes, although a key update of 27 bytes makes the replica derive a key. Now it costs as much as a message.

**Less to look up and allocate.** Connections lie in one array and accounts in two, where there were hash maps and boxes. A round's frames are encoded
into one buffer, where each connection allocated 4 KB for each write. Events are put straight into the caller's list. Writes use `send`, not `writev`.

| `crowd`, four runs of each, all at once on 32 cores | µs a message, both ends |
|---|---|
| before | 12.4, 12.7, 12.8, 12.9 |
| records, arrays and `send` | 9.6, 9.7, 10.2, 10.9 |
| and one buffer for a round | 9.7, 9.8, 10.2, 11.8 |
| the same with AES-128 | 10.0, 10.1, 10.3, 10.6 |
| the same, expanding the key for each record so as not to fetch its tables | 9.9, 10.0, 10.8, 10.9 |
| the same with Reno in place of BBR | 9.8, 10.2, 10.9, 11.0 |
| the same, turning `TCP_QUICKACK` off before each read | 10.7, 11.0, 11.0, 11.1 |

The example shows nothing for the one buffer. We kept it for what the cluster's profile shows, one `perf record` of 3 s for each column, during
`bench --rate 15000 --seconds 10 --liars mixed --hostile-percent 6`:

| µs a transaction, in the functions themselves | before | records, arrays and `send` | and one buffer |
|---|---|---|---|
| rustls | 47 | 1 | 2 |
| aws-lc | 55 | 51 | 54 |
| the transport | 33 | 33 | 33 |
| copying, everywhere | 93 | 77 | 68 |
| allocating, everywhere | 87 | 77 | 65 |
| the system calls that write, read and poll, with all that they do | 338 | 350 | 348 |

That is about 90 µs less outside the kernel. The benchmark's own total fell by less, from 1,745 and 1,654 µs to 1,675 and 1,616, while p50 fell from 218 and 154 ms
to 70 and 94. We think that [the cadence](cadence.md) spends what is saved on shorter rounds. Other work shared the machine in all these runs.

## The kernel's part did not move

We had hoped to halve the whole. A small C program with the example's pattern and no TLS shows why not: the kernel alone takes three quarters of
what is left, spread over dozens of functions that each touch one more cold part of a socket. Five or six runs of each, on a busy machine:

| | µs a message: median, and range |
|---|---|
| epoll, `send` and `recv` | 7.8 (7.5 to 9.4) |
| `writev` in place of `send` | 9.0 (7.9 to 9.7) |
| not asking epoll about room to write | 8.5 (7.6 to 8.8) |
| io_uring for the writes, in batches, on registered files | 8.4 (7.8 to 9.6) |
| and for the reads, multishot with deferred task work | 7.8 (7.2 to 9.1), beside 7.4 (7.0 to 9.4) for epoll |
| UDP, one socket for each endpoint, `sendmmsg` and `recvmmsg` | 2.4 (2.2 to 2.8) |

- **Bare acknowledgements** sent from within `recv` cost 21 µs a transaction. The option that holds them back must be set again and again, and at
  0.8 µs a message that would cost about as much as it could save. It was not tried in the cluster.
- **Not waking a client that rests.** A second epoll set between the endpoint and tokio, muted during each rest, left the cost of announcing data where
  it was: 46 µs a transaction against 33 to 41. The last column above was taken with it in place.
- **mimalloc for the C libraries too** took 8 µs from aws-lc and 10 from RocksDB in one profile, for 11 MB more in a replica. The total did not show it.
- **Datagrams** are the one large gain, since they have no state for each connection. They were not built. They would need their own encryption,
  congestion control and fragments, and all members would share one queue in the kernel, which any of them could fill. Today a flooder fills only its own.

So what is left to gain here is in writing less often: the kernel takes about 14 µs of a loaded cluster for each write.
