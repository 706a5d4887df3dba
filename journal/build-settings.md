# Optimising the programs as a whole

**The problem.** [The profile is flat](needless-work.md#the-profile), and the compiler is the one thing that reaches all
of it. [An earlier trial](client-cpu.md#whole-program-optimization-not-kept) of link-time optimisation found 2%, and it
was left at that.

## What each setting gains

All are builds of 1cb37133. Each ran at the same time as the usual build, on the same four cores of a busy Xeon, with
`bench --shards 2 --hostile-percent 6 --liars mixed`, for 15 or 20 s. Every run saved all, and every audit was clean.
The figures are the change in processor time for a transaction, one for each pair of runs.

| setting | offered | replicas | clients |
|---|---|---|---|
| fat, one codegen unit | 500 | −7.9%, −8.7% | −9.6%, −9.5% |
| | 300 | −4.9%, −2.1% | −11.8%, −13.0% |
| thin, one codegen unit | 400 | −3.8% | −7.8% |
| | 300 | −5.7%, +0.7% | −9.0%, −8.7% |
| thin, 16 units as usual | 500 | −2.4% | −3.0% |

At the lower rate the cores were not full, and the faster replicas sent more packets, so they seem to have spent the gain
on [shorter ticks](cadence.md). One pair of fat against thin had the replicas 2% worse and the clients 3% better. Four
runs of all four builds at once overloaded the cores, and show nothing.

**None of this was confirmed on 32 cores.** The fat build had not ended there after the eight minutes that we had
allowed it.

## What each costs

These are of `ledgerline` alone, without RocksDB, on a machine with a load of 50 to 70.

| setting | on the clock, s | processor, s | its last step: clock; processor |
|---|---|---|---|
| fat, one unit | 951 | 1,730 | over 600, on one core |
| thin, one unit | 554 | 1,770 | 222; 683 |
| thin, 16 units | 615 | 2,240 | 223; 1,182 |

In the release profile, every test program would pay for such a last step too. There are dozens, and three of them link
nearly all that `ledgerline` does. We did not try `make test` so.

## Where to put it

| option | verdict |
|---|---|
| In the release profile | No, for the tests' sake, and an edit would take minutes to try |
| In `make build` | No. A newcomer would wait at least twice as long, and the tests would then compile all again, RocksDB included, since its build script's hash depends on the setting |
| A wrapper round the compiler, which does it for two programs only | One build would serve both. But every `make test` would wait for the last step, and it hides a setting from Cargo |
| **`make optimised`, on which `make dist` depends** | Chosen. Operators get the gain, and `make test` costs what it did |

`make test` still packs the tests' own build. So only `make test-dist` and `make test-fresh-system`, run by themselves,
try the programs that ship.

## Not tried

- **Another allocator.** [jemalloc was within 1%](first-touch.md#trying-again-what-the-faults-had-hidden) of mimalloc.
- **Profile-guided optimisation.** It should suit this profile. But it needs a recorded profile in the repository, which
  no auditor can read and every edit outdates, or a cluster in the middle of each build.
