# Independent checks of 49b5083f, and of its first fixes

Three checks attacked the release, and four more attacked the fixes. All used real processes, on a machine that was short of
processors, so none says anything about speed. Their expected amounts are model-labelled.

## The release

| area | found | what held |
|---|---|---|
| The core | 1054 | 17 recorded runs of about 200,000 transactions, at 50 to 200 calls a second, with 11 splits, 19 replacements, pruning, 129 slow disks and 180 killed clients. The checker caught 18 of 18 planted anomalies |
| Clients | 11 faults of 835s, among 990 to 999 | 7,248 keyed calls under kills and pauses, 609 killed imports, 4,601 transactions of joined functions, 695 rulings against a model of deductibles, and 553 killed rotations |
| The operator's tools | 8 faults after a reload, and an upgrade that never ended | Billing through a split, a revival and a reload. Holds and erasures through a reload |

## The fixes

| fixes | found | what held |
|---|---|---|
| Backups and disks, 820 to 864 | Five regressions and two gaps, all mended | An upgrade and a rollback beside a split, a salvage after 18 kills, and kills while stores were taken back |
| Memory, listings and mirrors, 920 to 927 and 970 to 983 | 1104, and a stored day in a refusal | 22,500 recorded transactions, partly beside 0.4.0's replicas. 490 pages of indexes, 120 feeds and 501 samples of mirrors |
| The record of care, 880 to 898 | Four more ways to be paid twice, which 0.4.0 has too, and one false refusal: 1080 to 1084 | 140 of 149 random histories. The other nine were one of those ways |
| Clocks, rules, 835s and billing | The first fix of 1054 took nearly four times the memory, and was taken out. Two regressions of 835s | Writes beside a fast clock with two replicas out, pauses, and mixed builds. Most of the fixes of clocks, 835s and billing were only read |

Each check also judged the tests that those fixes had changed. One is weaker, for [741](bugs/741-claims-after-going-back.md). The
mends of these finds have not been attacked. Most new tests were not run against the old code, and `make planted` was not run.

## What is left

Of the bugs that count as fixed:

| area | what is left |
|---|---|
| Memory | No test adds the bounds up, and by arithmetic their least values pass 1,804 MiB. Debits grow with the number of accounts. After a split, an index that is not ordered by group is passed row by row, and so is a first page across many deleted rows. No history of 60 million writes was rebuilt |
| Clocks | `Client::now` is still a plain timestamp, and the simulator draws no client clocks. An asyncio feed skips changes if the machine pauses before its first answer. A refusal that an application makes by `role()` is not confirmed |
| Disks | At level 3, four parents restored from before a split can still overwrite a child's survivor. Four logs whose segments are unreadable for 8 s are set aside. A store that was catching up counts as older than any backup. Another replica's backup that keeps its twelve-digit name still takes over a series |
| Reloads | 313 remains if the list of keys began after the reload. A key that was replaced before a reload can come back by amendment. If both namesakes' notes are lost, their claims' numbers can swap. An enrolment that is redone after `claim upgrade` counts from that day |
| Billing | A child with no entry in the directory, sent as the subscriber, passes for the parent. A secondary with nothing left is refused after a refund. After a reload, a redone primary's secondary is listed and not linked again. `x12 remit` still takes 1.4 KB for each claim |
| Mirrors | Harbor's mirror stops at a record that its database refuses, and reads a fixed number of records at once |

Leads that were seen once or only read:

- Seed 7000000000373 of the simulator accuses honest witnesses of a later seal, in 0.4.0 too.
- A rule such as `now + 60 >= 20281115` is still accepted, and `n * 2080 / 12 / 8` is taken for a date.
- `each_operation_costs_just_what_the_table_says` failed twice on a starved machine, with two more round trips for a refund. The test of a
  debit by one who may not read failed there too, since it needs a balance within 200 ms.
- A busy child never deletes its seed, and a copy that is killed loses what it has not flushed.
- `charter sign` and `submit` take 16 to 21 s beside a silent replica.
- A reload's settling stops if one member cannot pay, and may restore a torn refund that its author then makes again. Lost claims cannot
  be sent again to an insurer that has begun to run off.
- A run approves an expelled hospital's waiting claim, which can then be neither paid nor voided.
- Two `watch` commands that append to one file on a full disk can cut each other's lines.
- A stray folder inside `log` or `store` counts as damage once a sync has failed.
