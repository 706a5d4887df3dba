# What a transaction need not ask, send or write

**The problem.** Sixteen shards on 32 cores are bound by all their processor time, of 3.8 ms a transaction. One asked 4.2
reads where we wanted 3, and wrote 36 KB where we wanted 30. We had a list of work that looked needless.

**The reads are now 2.65. The processor time and the bytes did not move.** Apart from [the build's
settings](build-settings.md), nothing on the list is worth more than about 2%, except one part that cannot go.

## The profile

This is 1cb37133 with 4 shards and 340 members, at 600 a second under attack, on four cores of a busy Xeon. Each of 12,090
samples counts for the function that it fell in. At so low a rate the ticks' fixed costs weigh more than on 32 cores.

| % of all | replicas | clients |
|---|---|---|
| Ed25519 | 15.9 | 5.2 |
| sockets, in the kernel | 7.8 | 4.5 |
| the state machines, and the driver | 7.9 | 3.1 |
| copying | 4.1 | 1.3 |
| the allocator | 3.5 | 1.7 |
| syncing the log | 5.1 | |
| TLS, and encrypting bodies | 3.2 | 1.6 |
| keys and rules | 3.3 | 1.3 |
| encoding and decoding | 2.6 | 0.6 |
| SHA-256 | 2.3 | 0.4 |
| LZ4 and checksums | 1.5 | |
| Harbor | | 0.4 |

About half of the stacks could be followed. In those, only Ed25519 had a tenth of the copying or of the allocator.

## Two reads became guesses

- **A typed claim guesses that its account's list is empty,** as it does [its other keys](duplicates.md). A correction, a
  stay, a claim to a later plan, an 837 and a FHIR Claim read it as before, since theirs often has an entry.
- **A ruling presumes that the status is as the claim's own transaction wrote it.** The rules have a claim come with its
  status, which can begin only as `submitted`. So the claim's stamp and that one field are all that the part needs. That
  does not hold of a claim that was loaded, or stored under older rules, whose status is read.

`Transaction::presume_unchanged` is the general form. Our first plan put the presumed version among the attempt's reads. But
it has no body, and a later call of a batch could have been given it as the record. So it is kept apart, a real read that
differs voids the attempt, and no batch takes a call that has one. A call that must queue reads the record while it waits.
The vote checks a guess as it does any read, and so does the check of a failure. A wrong one costs one attempt.

## On 32 cores

`bench --shards 16 --rate 7000 --seconds 15 --hostile-percent 6 --liars mixed`, on an EPYC. One build had switches for the
second and third rows. The first two rows ran by turns, and the last two while a linker used one core. Every audit was
clean, and every run saved at least 99.99%.

| | reads | commit votes | TCP segments | KB written | processor, µs | p99, ms |
|---|---|---|---|---|---|---|
| as it is | 2.64 to 2.66 | 12.1 to 12.2 | 69 to 70 | 37.5 to 38.0 | 3,947; 3,838; 3,833 | 185, 172, 170 |
| with no list of the account, which is unsound | 2.63 to 2.64 | 10.4 | 62 to 63 | 33.5 to 35.5 | 3,718; 3,626; 3,641 | 157, 143, 147 |
| without the two guesses | 4.15 | 12.2 | 71 | 38.1 | 3,766 | 254 |
| with `--idempotency-keys` | 2.67 | 13.2 | 71 | 38.8 | 3,823 | 213 |

So the guesses take away 1.5 requests, and show no gain in processor time. We had expected 3%. In one pair of 2 shards,
clients saved 2% and replicas nothing. By their shares of the workload, the list accounts for 0.8 requests and the status for 0.7.

## The account's list needs its own shard

It costs 14% of the parts, 10% of the packets, 8% of the bytes and 5% of the processor time. The test of costs had missed
it, and showed two parts for a submit: it counted only tables that the charter lists. A correction has up to seven.

Two claims of one account must meet in some shard, or neither could see the other. They have only the hospital, the account
and the month in common. A claim's shard follows from the pseudonym that its insurer gives the patient, and a contract's
from the insurer too. So neither will do.

| option | why not |
|---|---|
| Keep the entry beside the claim or the contract, and look in the other insurers' | Every claim would read 16 shards |
| Write entries later, many at once | Two claims within that time would miss each other, and a claim is marked only when it is made |
| Place contracts by hospital alone, and the lists beside them | It would work for a new consortium, and gain at most the second row. But the busiest hospital's claims would all touch one shard, and it changes the benchmark's placement |

## Where the bytes are

We decoded one replica's log and one flush of its store, after a run of 4 shards. The log's records were regrouped into
ticks of 20 parts, and compressed again with and without each kind of content.

| the log, for a part | bytes before LZ4 | what leaving it out saves after LZ4 |
|---|---|---|
| all but hard states and padding | 2,738 | 1,546 |
| encrypted bodies | 641 | 642 |
| quoted fee schedules | 266 | 179 |
| index rows | 173 | 38 |

| one flush of the store, of 9.1 MB | share | LZ4 would leave |
|---|---|---|
| claims and responses | 35% | all |
| the history | 24% | 67% |
| tables: statuses and their replaced versions | 18% | 90% of the tables as a whole |
| tables: index rows and their deletions | 9% | |
| tables: the rest | 14% | |

| not built | gains, calculated | why not |
|---|---|---|
| Index rows left out of the wire and the log | 0.5 KB, and under 2% of the time | LZ4 has taken most of their bytes, and every replica must still derive them. A part could no longer be hashed without its charter |
| Keeping bodies from LZ4 | 0.2% of the time | They are 13% of its time, since it strides over them |
| Compressing each group against the one before | 0.6 KB | The library indexes the dictionary anew for each group, and the log would need a new format |
| Compressing the store | 2 KB | It takes processor time, which is what binds, and the last release could not open it |
| Writing claims and responses once | 6 KB | [The store would depend on the log](sorted-runs.md#why-18-kb-is-out-of-reach) |

**So 30 KB needs nearly all of these, and the last above all.** We had thought that index rows were the largest, because
they are half of a part's keys.

## The client

| | share of all processor time | verdict |
|---|---|---|
| Checking the rules only after a denial | about 0.25% | No. The check reuses what building has found, and a denial would cost a round trip |
| Not rehearsing the rules to learn what else to read | about 0.6% | No. It would need a way back from the driver to the attempt |
| Outcomes that wait 24 ms for a ride whenever the client has other work | | Built, and removed |

The last is the commit "Let a busy client's outcomes wait for a ride, even with processors to spare". In four pairs of
runs, TCP segments for a transaction changed by −1%, −3%, +2% and −8%. The first pair was of 2 shards at 6,000 a second on 32 cores,
and the last two were overloaded. None had idle enough processors, so outcomes may have found rides in both halves.
[On VMs](packets.md) a like change saved 3 packets of 32, which is also within the noise there. It is worth a trial on a fleet.

## An idempotency key beside a record

A key on every payment and coordination adds 9% to the parts, and showed no cost in processor time in its one run. We did not let
a key lie beside one of its call's records. The same key with another record would then be another key, so "at most one is ever
saved" would no longer hold. Keeping all of a member's keys beside its account would keep that promise. But a key that was
used before the change lies elsewhere, and to look for it costs the part that was to be saved.
