# Checking histories

**The problem.** A benchmark's history has a million transactions or more, and shows only what clients saw. Deciding
whether such a history is serializable is NP-complete once writes can be blind, and so is deciding which adds make up a
counter's value. A checker that guesses raises false alarms, and people learn to ignore it.

**The choice.** Our checker (`testkit/history`) draws only edges that are proven, and leaves the rest open.

- An update follows the version that it read, so a key's versions fall into chains. Chains are ordered only where real
  time or the final value forces it.
- An `unknown` outcome counts as committed once one of its writes is seen, or once a final balance can be explained in no
  other way. It never ends, since it can take effect after its client has gone.
- A counter's value is matched against every subset of up to 12 concurrent adds, and beyond that against the least and
  greatest sums.
- Real time goes through a row of junction nodes, so the graph has about three such edges for each transaction, not one
  for each pair.

**What that gives up, measured** (`cargo test --release -p ledgerline-history --test random -- --nocapture`). We change one
value in a valid history of 7 transactions, and compare with a search of every order.

| histories | false alarms | missed |
|---|---|---|
| 50,000 without blind puts | 0 | 0 |
| 50,000 with them | 0 | 1 of 33,477 |

With that test's large history raised to a million transactions on 10,000 records and 340 accounts, the check took 5.3 s
on one core of a busy machine, and the whole test 1.7 GB. The test keeps 200,000, to stay quick.

**Checkers that we did not write** (`testkit/referees`) cover our blind spots, and each has its own.

- Porcupine searches every order of a model of the whole database, accounts and authority included. The search is
  exponential, so it gets small histories. Its Go program parses the files itself. An `unknown` outcome that took no effect
  is modelled as running after the final read, which keeps the model deterministic. With 200 transactions at 50 a second
  on 24 records, it answered at once when they took about 0.1 s each, and not within 6 s when they took about 1 s. A test must not
  depend on the machine's speed, so its trace moves to fresh keys every 12 transactions, and groups that share no key are searched apart.
- `adya` takes large histories, but knows only registers. Its source shows that it draws no edge through a transaction whose
  outcome is unknown, so those whose writes were seen are handed to it as committed.

**The simulator** knows the stamps, so it replays that order instead (`serial.rs`). Stamp order need not follow real time
when clocks differ, so strictness is a separate search for cycles among conflicts and real time.
