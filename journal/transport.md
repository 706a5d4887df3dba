# The transport: one thread, rounds, and a share for each party

**The problem.** A transaction is about 55 messages, and the target leaves about 530 µs of CPU for all of it. A replica has
about 440 connections, any of which may belong to an attacker with a valid key.

**Rounds, not tasks.** The replica already works in ticks, so the transport has the same shape: poll, send, flush, on the
caller's thread, with mio and rustls. Messages are encoded straight into their connection's buffer, and a flush encrypts and
writes each buffer once. A task for each connection was not built: it would add a channel and a wake-up to every message.
`cargo run --release -p ledgerline-transport --example cost` times small messages with both ends on one thread, so without
wake-ups. Three runs on a shared 32-core machine:

| active connections, of 340 | messages to a write | µs a message, both ends |
|---|---|---|
| 1 | 1 | 3.9, 3.6, 4.0 |
| 340 | 1 | 5.2, 4.8, 5.2 |
| 340 | 8 | 0.88, 0.79, 0.85 |
| 340 | 64 | 0.33, 0.32, 0.30 |

The write is nearly the whole cost, so what matters is how many messages share one. A whole client endpoint with one idle
connection, together with the replica's end of it, took 72 KB.

**Raw public keys.** The charter already says who holds which key, so a certificate would only be a wrapper to generate and
parse. The consortium's id and the wire version are in ALPN, where a mismatch has an alert of its own.

**A welcome frame.** In TLS 1.3 the dialler's handshake ends before the listener has seen its key. A stranger would think
itself connected and start sending, and the reset that answers its data can hide the alert that says why. So the listener
speaks first, and the dialler holds its messages until then. That costs one round trip for each connection.

**A share for each party, not each connection.** With a limit for each connection, a member that opens 64 gets 64 times the
attention. Bytes alone are the wrong measure too: 1 MiB holds 70,000 of the smallest requests. So each party gets 1 MiB of a
poll, in which every message also counts as 512 bytes, and all handshakes together count as one party. The first plan was to
re-arm a socket that was cut short and let the kernel keep the order. It was dropped on paper: fresh data puts a busy socket
back ahead of its member's other ones. The endpoint keeps the order itself, and the price is `next_wake`, since its
descriptor no longer announces all work.

**At the limit, members are refused and replicas replaced.** Clients redial by themselves, so dropping a member's oldest
connection would set its clients pushing each other out for ever. A replica is one process, so its older connections are
leftovers, and the newest is the one to use.

**A bound for each party was not enough.** The first version let each party hold 30 MiB of unfinished frames and 30 MiB of unread
replies, and stopped there. With a tenth of 340 members hostile, that is 2 GB a replica. Now the sum is bounded too, and the party
that holds the most loses its fullest connection. What is left: while dozens of members do this, an honest transaction of several
megabytes can be the largest thing there, and has to be sent again.
