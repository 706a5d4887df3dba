# 69. A caller with no token held up every request for 10 s

**Open,** for a flood that looks just like a caller: see the last section.

**How it showed.** A stranger opened 2,000 connections and pipelined `HEAD /harbor/openapi.json`. Commits on another connection went
from 3–13 ms to 10 s. Forged tokens on any route did the same, more mildly.

**Cause.** That document was rendered for each request. Behind that, nothing limited what strangers could have waiting for a
processor, so each step of a commit queued behind thousands of their tasks.

**Fix.** The document is rendered once. A connection is closed after a request that is not let in. Until one is, each step of the
connection takes one of 4 turns, so other work waits behind at most 4 steps of strangers, whatever they ask for. The listener
takes a turn after every 32 connections, or a flood would push a new caller out before its turn had come.

**Test.** `other_work_waits_behind_only_a_few_strangers_however_many_are_busy` in `crates/gateway/src/connections.rs`, and
`only_a_request_that_is_let_in_keeps_its_connection` in `crates/cli/tests/members/http/hostile.rs`.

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

**Cost.** The last two rows: see below.

**Found by a fourth check.** One token, shown once at each of thousands of addresses, made them all known. Long after it had expired they could fill that
room too, and 65,536 made the gateway forget everyone else's. A subject now brings in at most 64: `nor_does_one_from_addresses_at_which_a_token_was_once_shown`.

**Two lines that strangers could stand in.** Callers of `/readyz` waited for one round of questions in a line, so each waited for the turns of
all the strangers before it. And each token that named an unknown key left a task waiting for the issuer, even once its caller had gone.
All now wait side by side (`gateway/survey.rs`): the test there, and `strangers_that_hang_up_leave_nothing_waiting_for_the_issuer`.

**Found by a fifth check.** It took no quick flood to close a new caller's connections, only a room full of silent ones from as many addresses, which 70 a second
keep up. A caller with two was then the largest source, so its third was refused, and any newcomer pushed out its first. While half the room has had its
second, one of those now gives way: `and_so_has_each_of_its_connections_beside_many_that_sit_still`. Only half, or a quick flood from one address would push
out every slow caller.

**Found by a sixth check.** It was the oldest of all that gave way, so two addresses could do what had taken 2,048. One sat on half of the room, and the other filled the rest a second
later. That closed any caller's connection, from any address, that needed over a second, as one does that has lost a packet. Now the place is taken from the largest source that has one
to give, so a lone connection goes only if 1,024 addresses have theirs: `nor_does_one_from_two_addresses_that_take_turns`, and the random floods in the test after it.
Beside such a flood on real sockets, 24 of 24 slow callers were served, where 12 had been.

A seventh check read that rule and found no fault: the search for a source is long only while half the room is old, and each search then uses up an old connection.

## What is open, and why no fix is possible

A token comes after the handshake, and so does a client's certificate. Until then a stranger can send just what a caller sends, at the same pace, and from the same
address if they share one. Between addresses that it has never seen, a gateway has nothing to go by either. So whatever rule it follows, it treats the two alike.
If it has N places, and a caller needs one for t seconds, it can see only N/t such connections a second through. Of r a second, the caller's is among those
with a chance of at most N/(rt). More places or a shorter respite move that rate, and the second shuts out distant callers. Leaving the rest in the kernel's queue
was tried above, and delays or drops everyone's. The kernel can wait for a connection's first message, so that a silent one takes no place, but a stranger need only
replay a caller's. A ticket from an earlier TLS session marks no caller's first connection. What the argument leaves open is a secret in that first message, such as a name for
the server that only callers know. That is another way of signing in, which every caller would have to take up, and which anyone on the path can read.

Here N is 2,048 and t is 1 s. No connection is refused, or closed in its first second, unless its room is full and over 1,024 have been given a place there in the
last second. From a single address it takes 2,048 a second, and then only callers at that address lose. To reach a caller at another, a flood must hold no more
places at each of its addresses than that caller asks for: 2,048 addresses against one connection, and about 256 against eight at once. Against connections that have had their second it takes half as many. They must be known to the gateway if the
caller's is. A caller that is refused learns so at once, has sent nothing, and can try again. Only something that knows more, such as a firewall or a proxy that limits each
host behind the shared address, can do better.

`a_caller_gets_a_place_beside_a_flood_that_looks_just_like_it` shows both cases, and is expected to fail.
