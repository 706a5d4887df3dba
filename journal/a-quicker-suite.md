# A quicker `make test`

**The problem.** From a fresh clone on 32 cores, `make test` took 1,578 s. Its steps ran one after another, and most of
them left most cores idle.

## Where the time went

These are of a272ed92. Apart from the first build, they ran beside other work that kept the machine's load between 40
and 190. So the times on the clock are too long, and the processor times are the better guide.

| step | on the clock, s | processor, s |
|---|---|---|
| The first build, with RocksDB | 194 | 4,080 |
| 2,697 Rust tests, with 16 clusters at once | 898 | about 7,500, of which 5,900 were sampled |
| Examples in the API's documentation | 11 | |
| Building the programs again, installing the Python package, ruff and mypy | 160 | |
| pytest | 194 | |
| Building the wheel, packing, and following the guide | 97 | |
| The promises | 214 | 370 |

| Rust tests | how many | sum of their times, s | cores that each uses |
|---|---|---|---|
| `members`, on real clusters | 679 | 9,550 | about 0.25 |
| `operators`, on real clusters | 166 | 4,000 | about 0.3 |
| The simulator's sweeps of seeds | 3 | 1,020 | all, for 3,100 s of processor time |
| All the others | 1,849 | 3,760 | up to 1 |

13,550 s in 16 slots is 850 s. So the cap on clusters set the time of the Rust tests, while those clusters kept only 4 or
5 cores busy.

## What changed

No test was changed, and no check was dropped. The gains are computed from the figures above, and were not timed singly.
They overlap, so they do not add up.

| change | gain, s |
|---|---|
| 47 tests run at once on 32 cores, and still 2 on 2. At most 16 are `operators`, as before | about 550 |
| pytest, the packages, the promises, lint and the examples run beside the Rust tests, if there are 16 cores | about 500 |
| One cargo command builds the programs and the tests. The wheel is built, and the tools are installed, meanwhile | about 150 |
| The longest tests start first | up to 100 |

**The server and the command were compiled twice.** `proptest` turns on more of `regex-syntax`, which the log's filter
also uses. So `cargo build` and `cargo test` each made their own, and each replaced the other's in `target/release`.
`make test` now builds only the tests' kind, and packs that. `make dist` alone still packs the plain one.

**The Python package was built twice,** by `pip install` and then by maturin, and a first build costs 750 s of processor
time. pip now builds one wheel, which is both tested and packed. It has a target folder of its own, so it need not wait
for cargo's lock. That pip no longer makes an isolated environment for the build. Its maturin comes from the same line
of `pyproject.toml`.

**The simulator runs under `nice`.** Each sweep has a thread for each core, so three of them put 96 threads beside
clusters that have real timeouts. Now they get what the clusters leave.

**Is that too much load?** 47 clusters at 0.3 are 14 cores of 32. The run above got only about 8 cores for its 16
clusters and its sweeps, and no Rust test failed. On 4 shared cores the promises were all kept, although the replicas waited for
a core 1.4 times as long as they ran, and again beside pytest, at 2.9 times.

## The result

From a fresh clone of 8a017cfc on 32 cores, `make test` took **614 s**: 281 s to build, and then 328 s for the Rust tests, 329 s for
Python and the packages, and 315 s for the promises and lint, side by side. That machine already had Debian's packages, the
crates' sources, nextest and cargo-deny. The 1,578 s began with none of them.

## Not chosen

- **`threads-required` for the sweeps.** It would leave the machine to them for 100 s, in which no cluster does its waiting.
- **Epochs of 100 ms for billing's tests.** A seal takes 3 s, of which 2.5 s are the delay before closing and the
  allowance for clocks. Short epochs would save under a second of each wait, and cost ten times the seals. To shorten
  the delay too would make a busy machine miss it. We did not try it.
- **Unoptimised test programs.** Optimising `members` and `operators` costs about 1,000 s of processor time. But cargo
  sets that for a whole package, and theirs also holds the command. `operators` also has attackers, which would be slower.

## For a newcomer

`make core` builds no RocksDB, but runs the sweeps and all the attacks. `make smoke` runs 266 of the protocol's tests and
100 seeds, at `opt-level` 1. From nothing it took 92 s on the busy machine, and 700 s of processor time, which is about six minutes on 2
cores. Its first form used two cargo commands, and so compiled the protocol twice.
