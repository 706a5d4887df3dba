# Liars that stay alive, and scripts that can fail

## The problem

A test adversary is only worth what it can really do. Two ways for one to be harmless without anyone noticing were plain
from the protocol:

- A liar wraps an honest replica, and that replica stops signing a second after its peers stop witnessing its position. A
  liar that dropped or spoiled everything would soon be a dead replica, whatever its kind said.
- A hostile client needs 4 commit votes and 2 abort votes from one shard to split the acks. An uncontended transaction
  gets no honest abort vote, and the client has no side channel to the liar.

## What we chose

- **Lifelines.** What the inner replica asks for its own sake (hello, position, fetches, pages) always goes out untouched,
  even from the silent liar. Everything that it would do for others is the tactic's to change.
- **Collusion by convention.** The equivocating liar answers a repeated question with the opposite of its last answer, so
  a hostile client only has to ask twice. The client also keeps its part from up to 2 replicas and asks them after the
  grace, which draws honest abort votes. With 2 it needs no liar at all.
- **One signature a tick.** Lies are queued as statements and signed under one root, as honest votes are, so a benchmark
  under attack measures the defenders and not the liar. Only `root-per-vote` pays for each, since that is its attack.

## Removing each defence

The scripts in `testkit/sim/tests/recovery` passed 32 of 33 on their first run, which by itself shows little. So we took
the defences out one at a time: `testkit/sim/planted/recovery.toml`, 37 removals. 36 were caught.

The one that was not let a rebuilt replica report on an epoch behind its fence. The script had drawn its abort votes with
a rival transaction, the rival was handed over undecided, and that held the report back with or without the fence. The
script now draws them by withholding the part, and catches the removal.

## Two bugs, both in attack 30

The script that failed has a replica start on a clock 240 ms fast, show its position to the liar alone, and be wiped.

1. Its new positions started at the clock, which was *before* the one that the liar was holding back. At the next restart
   the liar could prove a good disk old, and force a second rejoin. Positions now start no earlier than the fence, which
   is after anything that the lost disk signed.
2. We expected that fix to make the script pass, and it did not. The trace showed a second cause: the replica began to
   serve in the tick that ended its hand-over, but nothing synced the log until its next heartbeat, so a power cut in
   between sent it back to rejoining. That tick now publishes a position, which syncs.

Neither could lose a transaction. Each cost a replica a rejoin, during which it is its shard's one fault.
