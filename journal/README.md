# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, what we chose, and what we got wrong.

**An entry describes the design of its day, and is not kept up to date.** Its figures, 60,000 a second among them, are not claimed for the present
version. A note below marks each whose mechanism is gone. [The protocol](../docs/internals/protocol.md) and [the results](../docs/reference/results.md) are of the present one.

*The baseline,* where an entry speaks of it, is 5b92dd3: the first commit that settled claims on 16 shards and audited the result. On 32 virtual cores it saved
3,700 to 3,900 transactions a second when offered 5,000. Under attack it held 2,000, and 3,000 in one run of two, at 7,900 µs of CPU and 107 verifications each.

## The bugs

- [The index of bugs](bugs/README.md), with a page for each: how it showed, its cause, its fix and its test
- [What the fixes cost](bugs/cost.md)
- [Verdicts on what was admitted or glimpsed](bugs/verdicts.md)

## The job and the protocol

- [The main job, and its target](main-job.md)
- [Where the protocol departs from Basil](departures-from-basil.md)
- [Shard verdicts: one commit path of three hops](verdicts.md). It ended the log shard, appeals, late votes, views and witnesses, wherever an entry below speaks of them
- [Voting and resolving under shard verdicts](verdicts-voting.md), and [their tests](verdicts-tests-voting.md)
- [Starting, and replacing a key](verdicts-starting.md), and [their tests](verdicts-tests-starting.md)
- [Reviving a shard from three disks](revival.md), and [an independent check of it](revival-check.md)
- [The upgrade to shard verdicts](verdicts-upgrade.md)
- [The simulator under shard verdicts](verdicts-simulator.md), and [its own tests](verdicts-tests-simulator.md)
- [A check of the restaged tests](verdicts-tests-check.md)
- [The author's side of shard verdicts](verdicts-authors.md), and [what became of its tests](verdicts-tests-authors.md)
- [Rounds, batches and timers under shard verdicts](verdicts-rounds.md), and [what became of the tests of deciding](verdicts-tests-rounds.md)
- [An independent check of starting, keys, sealing and the upgrade](verdicts-attack.md)
- [Upgrading a released consortium to shard verdicts](verdicts-upgrade.md)
- [Levels, and a retention period that can change](levels.md)
- [One upgrade step, in place of older data's costs in every claim](upgrade-step.md)
- [Opening a region](opening-regions.md), and [an independent check of that and of bulk receipts](regions-check.md)
- [Splitting a shard](splitting-shards.md), and [an independent check of it](splitting-check.md)
- [Replicas keep outcomes, not evidence](outcomes-not-evidence.md)
- [The store holds only what is sealed](sealed-store.md)
- [Harbor in a folder of its own](harbor-apart.md)
- [What Harbor's tables must enforce](harbor-rules.md)
- [Rules that replicas enforce between members](declared-rules.md)
- [Credit limits on an account that is never locked](credit-limits.md)
- [Changing the charter](changing-the-charter.md)
- [Freezing a stolen key](freezing.md)
- [Tables that can change](tables-that-change.md)
- [Voting members](voting-members.md)
- [Transactions that no one may decide](stranded-transactions.md). *Gone:* deciding with five, and the waiver ([bug 37](bugs/37-ties.md))
- [A commit on five votes, and deciding with four replicas](four-replicas.md). *Gone:* the commit on five votes, ties and the waiver ([bug 37](bugs/37-ties.md))
- [A second fault that lasts, and the replica that comes back](coming-back.md). *Gone:* ties, and the planned stop ([bug 37](bugs/37-ties.md))
- [A feed that is cut on demand](change-feed.md), and [who made a change](feed-authors.md)
- [Reading a whole table](whole-tables.md), and [an independent check of it](whole-tables-checked.md)
- [A listing that cannot be aimed](unaimed-listing.md)
- [Backup, audit and formats](backup-and-audit.md). *Gone:* backups from the middle of an epoch ([bug 15](bugs/15-lost-shard.md)), and the log that a restore wrote ([bug 2](bugs/02-empty-folders.md))
- [Backups that cost what has changed](backup-costs.md), and the stall after a time without merges
- [Which charter a backup is read by](charters-in-backups.md)
- [Giving the replica rooms](replica-layout.md)
- [Quotas that add up](long-ticks.md)

## Speed, in the order in which the bottleneck moved

- [Replicas check MACs, and only clients check signatures](relaying-macs.md)
- [How long a tick should be](cadence.md)
- [What a signature costs to verify](verifying.md). *Gone:* our own equation, for [libraries](libraries.md)
- [What the disk costs, and what was done about it](store-costs.md)
- [What it costs to apply an epoch](applying-costs.md)
- [The sealer, and jobs](sealer.md)
- [What is left on the voting thread](voter.md). *Gone:* three small changes that gained nothing
- [How cheap the store can be on RocksDB](store-floor.md)
- [A full disk, and a store that outgrows its upkeep](full-disk.md)
- [Spilling each document once](spilling-once.md)
- [Reading less, and taking turns at a hot record](remembering-records.md). *Gone:* express connections, for [batches](batches.md)
- [Couriers: built, measured and removed](couriers.md), [and again](couriers-again.md), with a count of writes and of the log's bytes
- [Shaving the replica's processor time, and how little it gave](replica-cpu.md)
- [What a transaction costs its client](client-cpu.md)
- [Where each microsecond goes](where-the-time-goes.md)
- [Three stages side by side](pipeline.md). *Gone:* stages that meet at each beat, for [free ones](free-running-stages.md)
- [Taking pure work off the thread that votes](screening.md)
- [Intake on several threads](intake.md), with its roofline, and fewer packets and wake-ups
- [Verifying signatures at intake](signatures-at-intake.md)
- [A second library for Ed25519, as a first opinion](first-opinion.md). *Not taken*
- [Finishing a transaction that names every shard](wide-transactions.md)
- [What a liar's false starts cost its peers](false-starts.md)
- [Less work for each part](less-for-each-part.md)
- [One table of keys, and warming](key-table.md). *Gone:* cutting slices early, for [the sealer](sealer.md)
- [What is left on the voting thread](voter.md). *Gone:* three small changes that gained nothing
- [The fleet, with five votes](five-vote-fleet.md)
- [The order of locked keys](key-order.md). *Gone:* for [families](families.md)
- [Families: a scan costs what it finds](families.md)
- [Readers fetch, compare and answer](readers.md)
- [One look at each key: the fast path of a vote](compact-keys.md)
- [Bytes, hashes and rules](bytes-and-hashes.md). *Gone:* passing on outcomes
- [Letting the stages run freely](free-running-stages.md)
- [Counting packets, and sending fewer](packets.md)
- [The benchmark across hosts](fleet.md)
- [Two shards on machines of their own](two-shards.md)
- [Shard verdicts on 96 machines](ninety-six-machines.md)
- [Two shards, with the planes](two-shards-with-planes.md)
- [Two shards, with the smaller core](two-shards-with-the-core.md)
- [A plan for the compact core](compact-core-plan.md)
- [The way into the compact core](compact-requests.md)
- [The table and the counting of a compact core](compact-table.md). *Gone:* boxed words, and warming the stages' queues
- [An independent check of the compact core](check-of-the-core.md)
- [Late messages must not cause more messages](late-messages.md)
- [Where the fleet's time goes](the-fleets-time.md): the phases of a call, and each machine's time, beside the limit
- [Ninety-six machines](ninety-six-machines.md): 60,000 a second, a failure and a power cut, and what the machines and the code each cost
- [This release on one machine](this-release-on-one-machine.md): each setting, beside the last release
- [Queueing over quota](queueing.md), which eases a collapse but does not end it
- [Reports and one window](reports-and-one-window.md), in place of the client's estimates of a queue
- [One rule for a crowd of calls](one-rule-for-a-crowd.md)
- [A client that stands still](a-client-that-stands-still.md)
- [Past the limit](past-the-limit.md): whose queue a client should follow, and when to spill
- [What feeds an overload](feeding-an-overload.md), and what a returning replica costs
- [A replica that falls behind under load](the-laggard.md)
- [Earlier runs across machines](earlier-fleets.md)
- [Verifying from tables, with arithmetic of our own](curve.md). *Gone,* for [libraries](libraries.md)
- [A hundred processes on one machine](sharing-one-machine.md)
- [Passing over a replica that keeps lapsing](passing-over.md). *Gone* ([bug 37](bugs/37-ties.md))
- [When a client should hold back](admission.md). *Gone,* for [one concurrency limit](concurrency-limit.md)
- [The hottest record is the fleet's ceiling](hottest-record.md)
- [Batches: many calls, one transaction](batches.md)
- [The first touch of memory](first-touch.md)
- [How the number fell on one machine](the-number-fell.md)
- [The results with five votes](five-vote-results.md)
- [How fast shard verdicts are](verdicts-speed.md), beside the protocol that they replaced
- [How fast the whole is, after the work on costs](speed-of-the-whole.md)
- [The scan in each ruling](the-scan-in-each-ruling.md)
- [What a transaction need not ask, send or write](needless-work.md)
- [Fewer bytes in the log and the history](fewer-bytes.md), and why documents are still written twice
- [What a transaction sends, and what that costs](the-wires-account.md)
- [Beside a liar that stays in service](beside-a-serving-liar.md), and what is left of the gap to 12,000 a second
- [Which calls run twice, and which are never saved](second-attempts.md)
- [Excerpts: one batch for all of a patient's hospitals](excerpts.md)
- [Optimising the programs as a whole](build-settings.md)
- [Tapes: one replica's input, replayed](tapes.md), with a study of a272ed92 and a profile by stage

## Liars, overload and faults

- [Liars that stay alive, and scripts that can fail](adversaries.md)
- [Abusing the budgets](abusing-the-budgets.md). *Gone:* blame and debts, for [windows](windows.md)
- [Overload, desertion and a contested record](overload.md). *Gone:* strikes and suspensions, for [windows](windows.md); and the client's window, for [one concurrency limit](concurrency-limit.md)
- [Windows in place of scores](windows.md). *Gone:* windows, for [one quota](one-quota.md)
- [One quota, one meter](one-quota.md)
- [Which defences an attack needs](fewer-defences.md)
- [Hot keys: who waits, and who is kept out](hot-keys.md). *Gone:* trust and closed keys, for [windows](windows.md); and rests, for [turns](turns.md)
- [Letting readers pass a waiting write, and shortening a hot update](early-timestamps.md). *Gone:* express connections, for [batches](batches.md)
- [Reading without locks](reading-without-locks.md)
- [Why a writer's reads still take locks](read-locks.md)
- [Turns at a record that many members update](turns.md)
- [Why a long overload fed on itself](long-overload.md)
- [One concurrency limit in the client](concurrency-limit.md). *Gone,* for [a permit for each request, and one record for each replica](permits-for-requests.md)
- [Calls that were refused though they could have finished](needless-refusals.md), and what bound one member's rate
- [Telling a delay from a queue](delay-or-queue.md)
- [Finding out why a call failed, or was slow](finding-out-why.md)
- [Precedence for a call that keeps losing](precedence.md). *Left out,* for [priority in fixed slots](priority.md)
- [An independent check of priority](checking-priority.md)
- [Bounding what priority can take](bounding-priority.md)
- [An independent check of the windows](checking-the-windows.md)
- [An independent check of changed tests](changed-tests.md)
- [One client on several threads](lanes.md)
- [Why overload left outcomes unknown](unknown-outcomes.md)
- [Attackers that work](raids.md)
- [Liars and faults on 96 processes](faults-at-scale.md)
- [Ending calls in time when every replica restarts](redialling.md)
- [Reading the protocol as an attacker](protocol-review.md). *Gone:* much of what it read, such as trust, strikes, passing over and the waiver. [The verdicts](bugs/verdicts.md#what-the-journal-left-open) close what it left open
- [What hostile bytes can do to the decoders](hostile-bytes.md)
- [Taking out our own cryptography, and a test that flickered](libraries.md)

## The parts

- [Paying a service once](duplicates.md)
- [The transport: one thread, rounds, and a share for each party](transport.md)
- [What a message costs on a cold connection](cold-connections.md). *Gone:* our own TLS records, for [libraries](libraries.md)
- [The vote log and the store](storage.md)
- [Memory in every phase](memory-in-every-phase.md)
- [Data that is not in memory](cold-data.md)
- [Taking the store off the thread that votes](off-the-voting-thread.md)
- [Where a transaction's bytes go, and how a document leaves the disk](disk-bytes.md)
- [Making the store cheaper: sorted runs, tiers and outlines](sorted-runs.md)
- [Saying from memory that a key is absent](absent-keys.md)
- [Merges, the scrub and the store's bytes, beside the vote](merging.md)
- [Large stores, one dimension at a time](large-stores.md)
- [Old data: half an hour on a store of ten times memory](old-data.md), and a catch-up that asks for less
- [What a client waits for, and what it does about a hot record](client.md)
- [What a client may take for the present](the-present.md), whatever its clock and however old its charter
- [The gateway and the console](gateway.md)
- [A gateway that can face a network](facing-a-network.md)
- [Packages, alerts, and how we know that they work](packages.md)
- [The shell: resuming an import, and what else was decided](shell.md)
- [The ways in: runs, pacing, import and export](ways-in.md)
- [Timing every way in](ways-in-timed.md): a command's start, and three costs for each item
- [Python over the one client](python.md)
- [Lines, denials, corrections and voids](a-claims-life.md)
- [Reading and writing X12](x12.md), and [what an 835 may rest on](one-835.md)
- [Laying Harbor out as a stack](harbor-stack.md)
- [A mirror that is of one moment](sql-mirror.md)
- [Any table in SQL](any-table-in-sql.md)
- [FHIR Claims on Harbor's records, and over HTTP](fhir.md). *Gone:* a claim for each item, for [one with lines](a-claims-life.md)
- [What an operator can get wrong, and what a leaked key can do](what-an-operator-can-get-wrong.md). *Gone:* restoring a peer's backup ([bug 1](bugs/01-lent-backup.md))
- [Bounding a backdated write, without trusting one clock](backdating.md)
- [Naming the cause: clocks, seals and expired history](naming-the-cause.md)
- [One request for each idempotency key](one-request-for-a-key.md)
- [Secondary claims: the cap as a record](secondary-claims.md)
- [A secondary claim names the claim that it follows](naming-the-earlier-claim.md)
- [One record of a hospital's care, in place of searches for look-alikes](one-record.md)
- [Pricing by the day of service](dates-of-service.md)
- [One value for each fact of a document](one-value-for-each-fact.md)
- [Growing a charter without changing its bytes](optional-fields.md)
- [Members who leave](leaving.md)
- [Clauses that have no effect](idle-clauses.md)
- [Whom the mirror trusts](mirror-trust.md)
- [Receipts that outlast the retention period](mirror-receipts.md)
- [Import circles, test binaries, and what crates could do](tidying.md)
- [Claims that operators cannot read, and that can be erased](secrecy.md), and [an independent check of that](secrecy-check.md)
- [The ledger decides and remembers each change of a keyring](keyring-history.md)
- [Keeping real ids out of every key](pseudonym-segments.md)
- [What people type and save](typed-input.md)
- [What we assumed of the kernel and of RocksDB](outside-assumptions.md)
- [Errors of the disk that pass](passing-errors.md)

## Testing and measuring

- [A model of the rules](model.md). *Gone:* its models of voting and deciding
- [A model of shard verdicts](verdicts-model.md)
- [A simulator that assumes the worst, and what it found](simulator.md)
- [A quicker `make test`](a-quicker-suite.md)
- [A client's memory grows, and then stops](client-memory.md)
- [Checking histories](checking-histories.md)
- [An oracle for paying each service once](billing-oracle.md)
- [Cutting the manual](manual.md), and [reading it cold](cold-reading.md) before 0.4.0
- [What changed before the first release](first-release.md)
- [Power cuts and half-hour runs, on earlier versions](long-runs.md)
- [Earlier runs of the check from outside](promise-runs.md)
- [Independent checks of 445b97c2, and of the first fixes](checks-of-445b97c2.md)
- [Independent checks of the fixes of the known wrong answers](checks-of-the-fixes.md)
- [An independent check of the replica's threads](check-of-the-planes.md)
- [The upgrade to 0.4.0, checked with the old releases' own programs](checking-the-upgrade.md)
- [The promises of 0.4.0, checked from outside](checking-0.4.0.md)
- [Independent checks of 49b5083f, and of its first fixes](checks-of-49b5083f.md)
- [Were the restaged tests as strict?](restaged-tests.md)
- [Tests that were eased after they failed](eased-tests.md), and what to restore
- [A local cluster that leaves nothing behind](local-cluster.md)
- [The benchmark's generators, audit and attackers](benchmark.md)
