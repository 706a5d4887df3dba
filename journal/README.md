# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, what we chose, and what we got wrong.

**The baseline** is 5b92dd3: the first commit that settled claims on 16 shards and audited the result.
On 32 virtual cores it saved 3,700 to 3,900 transactions a second when offered 5,000. Under attack it held 2,000, and 3,000 in one run of two, at
7,900 µs of CPU and 107 verifications each. [The results](../docs/results.md) are those of the present version.

[The bugs](bugs/README.md) have a page each, and an index of their own. Where a page below describes something that one of their fixes removed, it is history.

## The job and the protocol

- [The main job, and its target](main-job.md)
- [Where the protocol departs from Basil](departures-from-basil.md)
- [Replicas keep outcomes, not evidence](outcomes-not-evidence.md)
- [The store holds only what is sealed](sealed-store.md)
- [What Harbor's tables must enforce](harbor-rules.md)
- [Rules that replicas enforce between members](declared-rules.md)
- [Credit limits on an account that is never locked](credit-limits.md)
- [Changing the charter](changing-the-charter.md)
- [Transactions that no one may decide](stranded-transactions.md)
- [A commit on five votes, and deciding with four replicas](four-replicas.md)
- [A second fault that lasts, and the replica that comes back](coming-back.md)
- [A feed that is cut on demand](change-feed.md)
- [Backup, audit and formats](backup-and-audit.md)
- [Giving the replica rooms](replica-layout.md)
- [Quotas that add up](long-ticks.md)

## Speed, in the order in which the bottleneck moved

- [Replicas check MACs, and only clients check signatures](relaying-macs.md)
- [How long a tick should be](cadence.md)
- [What a signature costs to verify](verifying.md)
- [What the disk costs, and what was done about it](store-costs.md)
- [Reading less, and taking turns at a hot record](remembering-records.md)
- [Couriers: built, measured and removed](couriers.md)
- [Shaving the replica's processor time, and how little it gave](replica-cpu.md)
- [What a transaction costs its client](client-cpu.md)
- [Where each microsecond goes](where-the-time-goes.md)
- [Three stages side by side](pipeline.md)
- [Taking pure work off the thread that votes](screening.md)
- [Less work for each part](less-for-each-part.md)
- [Letting the stages run freely](free-running-stages.md)
- [Counting packets, and sending fewer](packets.md)
- [The benchmark across hosts](fleet.md)
- [Earlier runs across machines](earlier-fleets.md)
- [Verifying from tables, with arithmetic of our own](curve.md)
- [A hundred processes on one machine](sharing-one-machine.md)
- [Passing over a replica that keeps lapsing](passing-over.md)
- [When a client should hold back](admission.md)
- [The hottest record is the fleet's ceiling](hottest-record.md)
- [Batches: many calls, one transaction](batches.md)
- [The first touch of memory](first-touch.md)
- [How the number fell on one machine](the-number-fell.md)

## Liars, overload and faults

- [Liars that stay alive, and scripts that can fail](adversaries.md)
- [Abusing the budgets](abusing-the-budgets.md)
- [Overload, desertion and a contested record](overload.md)
- [Windows in place of scores](windows.md)
- [Hot keys: who waits, and who is kept out](hot-keys.md)
- [Letting readers pass a waiting write, and shortening a hot update](early-timestamps.md)
- [Reading without locks](reading-without-locks.md)
- [Why a writer's reads still take locks](read-locks.md)
- [Turns at a record that many members update](turns.md)
- [Why a long overload fed on itself](long-overload.md)
- [One concurrency limit in the client](concurrency-limit.md)
- [Why overload left outcomes unknown](unknown-outcomes.md)
- [Attackers that work](raids.md)
- [Liars and faults on 96 processes](faults-at-scale.md)
- [Ending calls in time when every replica restarts](redialling.md)
- [Reading the protocol as an attacker](protocol-review.md)
- [What hostile bytes can do to the decoders](hostile-bytes.md)
- [Taking out our own cryptography, and a test that flickered](libraries.md)

## The parts

- [The transport: one thread, rounds, and a share for each party](transport.md)
- [What a message costs on a cold connection](cold-connections.md)
- [The vote log and the store](storage.md)
- [Data that is not in memory](cold-data.md)
- [Taking the store off the thread that votes](off-the-voting-thread.md)
- [Where a transaction's bytes go, and how a document leaves the disk](disk-bytes.md)
- [Making the store cheaper: sorted runs, tiers and outlines](sorted-runs.md)
- [What a client waits for, and what it does about a hot record](client.md)
- [The gateway and the console](gateway.md)
- [A gateway that can face a network](facing-a-network.md)
- [Packages, alerts, and how we know that they work](packages.md)
- [The shell: resuming an import, and what else was decided](shell.md)
- [Python over the one client](python.md)
- [Lines, denials, corrections and voids](a-claims-life.md)
- [Reading and writing X12](x12.md)
- [A mirror that is of one moment](sql-mirror.md)
- [FHIR Claims on Harbor's records, and over HTTP](fhir.md)
- [What an operator can get wrong, and what a leaked key can do](what-an-operator-can-get-wrong.md)
- [Naming the cause: clocks, seals and expired history](naming-the-cause.md)
- [One request for each idempotency key](one-request-for-a-key.md)

## Testing and measuring

- [A model of the rules](model.md)
- [A simulator that assumes the worst, and what it found](simulator.md)
- [Checking histories](checking-histories.md)
- [A local cluster that leaves nothing behind](local-cluster.md)
- [The benchmark's generators, audit and attackers](benchmark.md)
