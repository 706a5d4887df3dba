# Giving the replica rooms

**The problem.** At 870e621 the replica was one struct of 44 fields, 40 of them open to the 29 files that implemented it. Twenty-one of those
called each other in a cycle. The five voting rules had five throttling exits among them, `learn` believed any bare `Decision`, quorums
were counted by hand in four places, and the crate asserted nothing. Three changes of design were about to go through that code at once.

**The test.** A move must change nothing. `ledgerline-sim --fingerprints` hashes the time, ends and signature of every message of a run,
and a signature covers all that its replica said in that tick. Seeds 0 to 2,999 gave the same 3,000 hashes before the move (ff95a32) and
after it (7815be9).

## What each handler is handed

| option | verdict |
|---|---|
| Keep `&mut Replica`, and only move the files | No boundary that the compiler checks. |
| Pass each owner what it needs, one by one | `on_prepare` would take the clocks, effects, events, timers, gate, policy and ledger. |
| A struct of borrows, made for each call | The same seven, with lifetimes, and each layer wants another struct. |
| **One owned `Context` that holds the four lowest owners** | Chosen. Each of the four has private fields. A handler names the higher owners that it touches. |

`Context` keeps the store as its last field, so `&mut Context<S>` coerces to `&mut Context<dyn Store>`. Only `node/` is generic, and a virtual call is
nothing beside a read of RocksDB.

`safety/` went to the very bottom, below `state/`, where the first sketch had it in the middle. It then uses nothing else in the crate, and the rule
for conflicts could move into it. The other folders can get a commit vote (`Ballot`) or an outcome (`Decided`) only from there.

## Calls that ran upward

| was | is |
|---|---|
| Releasing a lock answered parked reads | `Transactions` lists what it unlocked, and `Reads` drains the list |
| A lock on a change to the charter told `amending` | The doubt is a safety rule, and lives in `safety/tenure.rs` |
| A commit told `sealing` to recount | The count is a query on the transactions, and is cached with them |
| Finishers adopted a charter | They return the proof, and the node passes it on |
| Applying an epoch cancelled a copy | `apply_for` says that it applied something |
| Background reads called their three receivers | The node hands out each `Finding` |

## What went wrong

- The first assertion that we added was false. "Positions only rise" failed on seed 2116, where a faulty replica had signed a position at the end of
  time with its own key, and the sum saturated. It is now "never go back". An assertion must hold whatever others have signed, or it is a way to crash a replica.
- For the same reason, a log that contradicts itself is treated as damaged in replay. Only a live contradiction panics.
- Two thirds of the replica's planted bugs had to be written again, since they are edits to its text.
