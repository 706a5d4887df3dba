# 69. A caller with no token held up every request for 10 s

**How it showed.** A stranger opened 2,000 connections and pipelined `HEAD /harbor/openapi.json`. Commits on another connection went
from 3–13 ms to 10 s. Forged tokens on any route did the same, more mildly.

**Cause.** That document was rendered for each request. Behind that, nothing limited what strangers could have waiting for a
processor, so each step of a commit queued behind thousands of their tasks.

**Fix.** The document is rendered once. A connection is closed after a request that is not let in. Until one is, each step of the
connection takes one of 4 turns, so other work waits behind at most 4 steps of strangers, whatever they ask for. The listener
takes a turn after every 32 connections, or a flood would push a new caller out before its turn had come.

**Test.** `other_work_waits_behind_only_a_few_strangers_however_many_are_busy` in `crates/gateway/src/connections.rs`, and
`only_a_request_that_is_let_in_keeps_its_connection` in `crates/cli/tests/http/hostile.rs`.

**Cost.** A probe, or a file of the console, takes a connection of its own. Handshakes use at most 4 cores.

**Found by an independent check.** Only 128 connections could wait to be taken, so beside strangers who dialled 76,000 times a second a
new caller's handshake was dropped, and its commit took up to 7 s. Now 4,096 can: `a_burst_of_connections_waits_to_be_taken`. Beside
63,000 a second, on the gateway's own four cores, it then took up to 3 s.

**Found by a second check.** That delay was the kernel's queue overflowing, while the listener waited for its turns. Worse, a caller
that needed 200 ms for its handshake, as a distant one does, was pushed out by the next 2,048 strangers: 11 of 11 beside a flood
of silent connections. Both came of treating all strangers as one, and they now share the room and the turns by address.

**What failed.** At first each address had a quota of connections, which was lifted once a caller from there had been let in. A third check
broke that in three ways. So addresses that have been let in now have a room of their own, and the quota has gone: with TLS a connection
is sure of a second, and the listener closes what it has no place for, and never waits.

| commits on new connections, beside 10,000 to 45,000 others a second | with the quota | now |
|---|---|---|
| 8 at once, beside only 1,000 silent ones a second from 4,000 addresses | 58 of 464 saved | 448 of 448 |
| TLS handshakes from 60,000 addresses | 0 of 100 | 148 of 148, the slowest in 0.2 s |
| the same, and the caller's address is new | 0 of 36 | 23 of 30: it is known once one is in |
| TLS handshakes from where a token had expired | 2 of 3, and one timed out after 10 s | 38 of 38 |
| TLS handshakes from the caller's own address | 2 of 2, in 5 s | 1 of 19, and the rest are closed at once |
| silent, with TLS, from the caller's own address | 67 of 67 | 35 of 79 |

The floods ran on the gateway's own four cores, of a busy machine. The tests are those in `connections/strangers.rs`,
`a_caller_that_takes_its_time_is_not_pushed_out_by_a_flood_from_another_address` and
`a_new_caller_waits_behind_only_a_few_steps_of_another_address`.

**Cost, and what cannot be fixed here.** The last two rows: callers that share the flood's address look just like it until they have shown a token.

**Found by a fourth check.** One token, shown once at each of thousands of addresses, made them all known. Long after it had expired they could fill that
room too, and 65,536 made the gateway forget everyone else's. A subject now brings in at most 64: `nor_does_one_from_addresses_at_which_a_token_was_once_shown`.

**Two lines that strangers could stand in.** Callers of `/readyz` waited for one round of questions in a line, so each waited for the turns of
all the strangers before it. And each token that named an unknown key left a task waiting for the issuer, even once its caller had gone.
All now wait side by side (`gateway/survey.rs`): the test there, and `strangers_that_hang_up_leave_nothing_waiting_for_the_issuer`.
