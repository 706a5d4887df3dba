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
63,000 a second, on the gateway's own four cores, it then took up to 3 s. Such a flood must still be limited in front of the gateway.
