# The upgrade to 0.4.0, checked with the old releases' own programs

The suite has no old program: it plays one with a hidden level, with stored records, and with one archive. So an
independent check built f4d92c9, 445b97c2 and a272ed92, and ran them against this release. Everything below ran on four
cores of a busy machine, so it says little about speed.

## A rolling upgrade, back, and forward again

Release a272ed92 founded two shards, with a liar in each. Seven processes of both releases made 70 calls a second, with
transfers across shards, and recorded each. Two more raced through the same claims, beside a gateway and a mirror.

1. Every replica moved to this release, by SIGTERM or by `kill -9`. Then came the amendment, `claim upgrade`, new clients
   and `keys rotate`.
2. Every replica and client went back to a272ed92, with the same stores, logs, mirror, cursors and keyrings.
3. All went forward again, and the level was raised while two old clients still ran.

Every second switch was followed by a fault: a kill, a pause, a partition, a power cut, a restart of all, or a disk that was
wiped, old or damaged. Until the raise, each step of a backup and its restore was given to either release at random.

| run | liars | saved | violations | longest call with a quorum |
|---|---|---|---|---|
| Before the fixes | `forge`, `equivocate` | 13,652 | 0 | 1.3 s |
| After them | `stale`, `abort` | 14,761 | 0 | 2.1 s |
| c4565779, by another checker, on eight cores | `forge`, `equivocate` | 13,713 | 0 | 1.1 s |

The last of those missed no promise of time, at a load of 54 to 180 on 32 cores. A run on be4fec41, on the busy machine, gave
no wrong answer, but 7 calls with a quorum ended as unknown and 23 others failed. That was not traced.

The record was checked for lost and aborted writes, strict serializability, balances, feeds, claims, deductibles and the
mirror, after a last power cut. After the raise an old client exited with 6 and an old replica with 78, and an old `backup`
refused the folder. Each said why.

The rows of a spill have changed their form, so shard 0 also changed releases both ways while it could not seal, with 210 MB
unsealed and every replica spilling. All values came back, and the audit agreed. A first try spilled nothing, since a
shard goes on sealing unless it has an open transaction with the shard that is down.

## Old data

Each release founded and amended a consortium, billed, and kept proofs, receipts, backups, a mirror and a cursor. The later
two also rotated keyrings, held one patient and erased another. This release then followed the guide to level 3, with one
replica restored from an old backup. Records, documents, a backup's export and the mirror's rows were as the old programs
had shown them. Proofs verified, the hold and the erasure stood, and an idempotency key was remembered. Mirrors were only
tried in SQLite. On c4565779 the three releases' data passed again, in 141, 132 and 129 checks.

## What it found

The load found nothing. Three of the four came from asking what a step leaves behind if the member then goes back.

| bug | what it was |
|---|---|
| [740](bugs/740-rulings-after-going-back.md) | A service that an older program had approved was paid again |
| [741](bugs/741-claims-after-going-back.md) | After going back, a hospital could bill two insurers as the primary. It is mended where both have the same id for the patient |
| [742](bugs/742-parts-secrets-dropped.md) | The last release dropped a secret from the keyring |
| [743](bugs/743-paying-needs-the-keyring.md) | A break that the changelog did not list |

One guess was wrong. Two replicas found an empty charter file after a power cut, which looked like a missing sync. The
check had copied their folders a minute before, and had not synced the copies.

## The last release's examples

The examples of a272ed92's manual ran against this release: the shell's, those over HTTP, Python's and three in Rust. No
command, flag or public Python name has gone. Every example that failed met a break that the changelog lists: the reference,
a line's day, `--after`, a duplicate, `--fingerprint`, or a seat that a hospital runs. Other differences were only in the
text printed. The pages on a lost shard and on leaving stopped at that last break, and were not followed further. Those on
installing and on access were not run.

## The slow tests, the matrix and the planted bugs

All 51 slow tests ran, two or more at a time, which is not as they ask. Four failed.

| test | why |
|---|---|
| `no_document_takes_its_insurer_long_to_read` | Its 837 had no day, which is now refused. It passes with one |
| `replicas_whose_logs_run_out_of_room_wait_for_it` | The logs never ran out, so it did not reach its expected failure. [It waited for more logs than need run out](bugs/439-exit-on-a-filled-disk.md) |
| `a_crowd_that_deserts_the_largest_parts_leaves_no_outcome_of_a_bulk_load_unknown` | Its longest pause was 1.1 s, then 1.6 s, and then 0.8 s with less beside it. The limit is 1 s, so it needs an idle machine to judge |
| `each_is_saved_in_the_usual_time_at_10_and_30_ms` | One call of 120 still conflicted after 3 s, at 30 ms. In a second run 3 did, at 10 ms. The machine's load was over 100, but the cause was not shown |

The last two ran once more against the programs of c4565779, each on eight cores that other work also used. The tests
themselves were built at 4d2d8ea9, which has the same client. The bulk load **passed**, with a longest pause of 0.52 s, at a
load of 79 to 90. `each_is_saved_in_the_usual_time_at_10_and_30_ms` **failed again**. At 10 ms, 3 of level 3's 60 calls still
conflicted after 3 s: a scan, an update, and a read with an update. At 30 ms all 60 were saved. Level 2, the control, lost all
36. The load rose from 58 to 180 during the part that failed, and around then the host withheld a quarter of the processors' time. So
priority helps, but that it saves every such call in the usual time is not shown, and nor is the cause.

All 23 rows of the matrix held, on 2 shards at 500 a second, and not on the 16 at 5,000 that `make matrix` uses. The edits of
all 536 planted bugs apply to the source, but none was compiled or run.
