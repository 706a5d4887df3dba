# An independent check of starting, keys, sealing and the upgrade

The check was made by a model that had written the rounds, and none of this code. It read `lifecycle/`, `epoch/seal.rs`, `upgrade/` and their
rules in `safety/`, and wrote each suspicion that it could stage as a script, in `recovery/hindered_starts.rs`. It found three faults of progress, and none of safety.

## Found, and fixed

| fault | trace | fix |
|---|---|---|
| **A start on a busy, distant shard never ended** | At 8,000 parts a second and a round trip of 100 ms, a peer's list grew faster than it was fetched. The replica had not started after 12 s | The first page names a time past all of the giver's entries, and the list ends there. It now starts in 2.5 s. What the giver says later is out of step with any earlier start, so nothing is lost |
| **A start waited for ever on a peer that had restarted** | R has A's list. A restarts on the liar's hand-over, while cut off from R, so R misses its `Hello`. R then drops every answer of A's, and the liar gives R nothing | A beacon with a later number makes R begin A's hand-over again |
| **A lying old key left its successor "abstaining" for good** | Beacons were ordered by their start number, which nothing signs. The old key claimed the greatest. With two others down, three peers were then out, and good parts aborted | That order holds for one second only |

## Tried, and held

| attack | how it was tried |
|---|---|
| The liar slips a forged part into three replicas' hand-overs, as committed, and then votes and acks yes | script |
| It slips in a signed change to the charter that was never sent, to leave a replica in doubt | script |
| Members spend three peers' budgets on made-up stamps, before a real part needs a fourth that has not heard of it | script |
| A giver has aborted, applied or spilled an entry between its list and its answer | read |
| An honest certificate fails at the asker: a longer chain, a deep path, a retired key | read |
| A forgotten no vote, report or clearance, against the fence; with a second copy running | read |
| An old key's hand-over beside its successor's vote | read |
| A liar's `Hello` or position that one honest replica accepts and another cannot | read |
| An old seal that only the liar holds, for an epoch after every export | read: its epoch is empty, or a ready folder would have had something open |
| Forged exports, and a forged seal of the new format to waive the count | read |
| `--drop-open` beside a rolled-back disk | read |

The upgrade was only read, since the simulator has no old replica.

## Left as it is

- While a healthy key is rotated beside a silent liar, one more outage stops the new time, since the successor is not let in before its first seal.
  The threat model lists that.
- A liar's hand-over can have a starting replica hold 48 MiB of made-up parts, which its peers then vote down at 2,000 a second. By estimate that keeps
  its reports back for 5 to 10 s.
- Exports of an earlier attempt at an upgrade still count as ready, as [that page](verdicts-upgrade.md) says.

## The list of changed tests

[The list](verdicts-tests-starting.md) was compared with the diff from f4d92c9. Of the 160 tests in its files, 37 are gone by name. Each is renamed, or is of
witnesses, appeals, late votes or the clearing of disks. Its table of weaker tests is right. The list lacks these:

| test | finding |
|---|---|
| The three floods in `lone_witness.rs` | They no longer show that the flood gets in the way. C and D already have an entry, so no budget is asked. `four_decide_a_part_that_one_of_them_first_hears_of_behind_a_flood` now does, and asserts that budgets ran out |
| `a_retired_key_that_thinks_itself_seated_clears_no_disk` | Deleted, and not named. No disk is cleared, and an asker heeds no page from a longer chain |
| `a_lying_old_key_holds_up_no_one_...` | It demanded 100 to 1,000 finishers, and now under 100. That is stricter, since no peer finishes for an old key any more |
| `attack_34_...` | Its second half went, in which R stayed silent once it knew the outcome. The fence no longer bars reports |
| `an_old_key_is_let_go_only_on_a_seal_that_outlasts_a_power_cut` | Unchanged, but it had stopped catching its planted bug. It now has a latency of 35 ms, so that no other sync comes between the seal and the power cut, and no copy of the seal is in flight |

## The simulator's list

[That list](verdicts-tests-simulator.md) was compared with the same diff. Of the 150 tests in its files, 20 are gone by name. Each is renamed, or is of late votes,
proposals, the lone source or a fence that barred reports. The restaged ones keep their limits, and the auditor's checks are stricter. The list lacks these:

| test | finding |
|---|---|
| `altered_rows.rs` | It hides the first seal, and has one more assertion |
| `old_rows::lose_a_write_after` | It kills the replica, where it cut the power |
| `attack_15_...` | It now stops the finishers |
| `liars::stale_and_forge_vote_yes_...` | The forger may vote no on 16 of 64 as well. It must still vote yes on all |
| `a_replica_that_is_behind_does_not_blame...` | Weaker in form: the reasons must have `StaleRead` and no `Throttled`, where it compared the whole reply |
| `hostile::stall_late_...` | It no longer counts justifications, which are gone. That the client tells no one is still asserted |

Hiding the first seal worked around a fault of the product. A replica that had lost its disk applied a shard's first, unused epochs while it started, no longer
counted as empty, and replayed all history in place of a full copy. `attack_06_an_empty_replica_...` showed that, and the fix belongs in `sync/catch_up.rs`.
