# An independent check of changed tests

It read the history and the code as far as ca5be72b, and ran no test. So it has not seen that what it says to restore passes or fails.

Since then the planted bug and the 15 s have been restored. Bugs 152 and 169 are open again, and they, 137, the leaping
clocks and 175 at level 1 have expected failures. Other rows say if they have been restored.

## Weaker

| test | change | verdict |
|---|---|---|
| Planted bug "a scan that is cut short passes for a complete one" | Its line, `let key = key?;`, has left `ranges.rs` | **Cannot be planted.** Find `let Ok(met) = met else {`, and replace it with `if met.is_err() { break; } let Ok(met) = met else {` |
| `with_little_room_missed_time_is_all_sealed...` (152) | c337e89f moved the commit from 15 s before the outage to 35 s. The page's "last 10 s" became "last seconds" | **Weaker,** and no reason is given. Restore 15 s. Add 0 s as an expected failure |
| `and_while_three_clocks_leap_under_running_replicas` (155) | 7b4af46a deleted it with the rule that made it pass | **Weaker.** The page admits the fault. Restore it as an expected failure |
| `truth/bills.rs`, `set_apart` (346) | Lawful late charges that the new rule rejects get another `CLM01`. More late charges are drawn | Design, but **weaker:** nothing checks those under the account's number. Send that first, allow only payment or rejection as a repeat, and renumber after a rejection |
| `at_level_1_a_feed_misses_nothing...` (296) | Demanded the changes. Now demands `Expired`, as at level 2 | Design. It asks for less, but silence still fails, and the rest is an expected failure. Nothing to restore. That now passes too |
| `and_so_is_a_range_of_which_most_has_been_deleted` (175) | Moved to level 2. A passing test pins level 1's failure | Design, but **weaker.** Have the level 1 test demand `Some(1_000)` as an expected failure. Also confirm the scan: at these 40,000 keys real calls fail, and the test passes. **Restored:** both are expected failures, and a wrong count fails outright |
| `an_exhausted_replica_neither_applies_nor_copies...` | 3b6d3711 moved the first sample from 70 s to 140 s, and added the log | Stricter on the log, and was weaker on the store. **Restored:** it also compares `stored_bytes` at 70 s |
| The manual's tested examples | `fhir.md` lost two refusals, `mirror.md` a query, and `python.md` an example. Some output became `...` | Slightly **weaker,** though none is a fault test. Keep the cut examples as tests. **Restored:** the four are tests beside their pages' |

## Closed bugs whose remaining fault fails no test

| bug | what its page says is left |
|---|---|
| 152 | A commit just before or during the outage holds up pruning, and the disk may reach its end. **Reopen it in part** |
| 230 | Overdrafts by a member that may not read the balance are still found by halving. **Reopened,** with an expected failure |
| 313 | A made-up key whose file was replaced and lost passes for true, so a request is paid twice. It cannot be known |
| 180 | A clock east of UTC, with no `time_zone` |
| 171 | Delays of 700 ms, or ones that jump about, still shed calls, as `delay-or-queue.md` says. **Reopened,** with expected failures |
| 173 | The two unknown outcomes were never traced. No test shows them. They count under bug 137 |
| 348 | A second group's bill with the same code and charge is still rejected. It cannot be known, and a test pins it |

Only 152's expected failure was replaced. The others pass with their own assertions.

## Sound

| test | change | verdict |
|---|---|---|
| Those of 137, 167, 170 to 173, 179, 180, 229, 230, 292, 320 and 346 to 348 | No longer expected to fail | As strict or stricter. What is left of 137, 167, 179, 229 and 292 has new expected failures |
| `a_megabyte_is_saved_in_ten_times...` (169) | Also on real processes, at the newest level. The simulator's is still expected to fail | As strict. The bug is open at level 1 |
| `uneven_overload` | One assertion became two | As strict |
| 175's other two | Follow the replicas' advice, and count the rows | Stricter: one try, not three |
| 345's | Moved, and given a full disk | As strict. Its neighbours show that the files do go |
| 312's | A real export and load | Design. As strict, and the old way of loading must be refused |
| 326's | Loses a real shard. A repeat may be refused | Design. As strict on doubling, and it also checks skipping and level 1 |
| 328's | A real reload. Billing is refused until `publish` | Design. The last assertion is the same |
| 249's | Is given the posted 835s | The old one asked for the impossible. It now checks each advice. Without `--posted` a payment is still remitted twice |
| 313's helpers | Set `remembers_since` to play the last release | As strict: `make_up_keys` puts the old keyring back before the assertion |
| `what_an_earlier_release_has_left_of_a_deductible...` (351) | Exact amounts in place of a refusal | Design. As strict |
| `only_what_is_missing_is_sent_again...` | A part is repeated only after `Lacks` | Design. Same bounds |
| `a_tables_rule_is_applied_to_each_call...` | One batch of 6 | The old one pinned bug 230. As strict |
| `grow_under_load`, and 322's | More assertions | Stricter |
| `an_exhausted_replica_stores_no_more_for_being_restarted` (371) | The disk is full at each start, records are new, and the first wait is gone | The first form was wrong. Same bound |
| `limit/crowds.rs` | New, and lengthened from 30 s to 60 s after it failed | It averages only the last half, so the first 10 to 15 s of queue have no bound. Add one of 600 ms. **Added,** and it fails, at 1,369 ms. So it is an expected failure of bug 171, beside a bound of 1.5 s that holds |
| `test_threads_can_each_run_a_function` (361) | New, and lost its raise | Design. Another test demands the refusal |
| The simulator's auditor and nodes | It passes over `Unfinished`. Every node says that it keeps damaged files | Design. Advice has no rows. But random runs are at level 1, and so never meet it |
| `a_busy_balance_can_be_read_from_far_away`, `layers.rs`, `growing.toml`, and the tests of gate, listing, spill, driver and `Response` | Follow moved code or new signatures | As strict |
| `sealing_the_time_of_an_outage_fits...` (152) | Sealing ends once room is added | The old one asked for the impossible. Same room |
| `with_little_room_missed_time...`, in 7ecf73d2 | The disk shrinks as it fills | The old disk was wrong. Stricter: all six, ten times a second |
| `full_volumes_refuse_new_data...` (160) | The shell's refusal is for the member that flooded | Design. Another member must now save |
| `a_replica_that_is_outvoted...`, `a_shard_starts_and_reads_on_volumes...` | It waits, and must not exit. The filler takes the ballast too | Design, and stricter |
| The rest of `clocks_ahead.rs` | Rewritten. Four early clocks pass | Stricter |
| `a_late_charge_is_paid_once_and_replaces_only_itself` | A replacement of the whole account is accepted | Design. It checks the balance |
| The rest of `accounts.rs`, `losses.rs` and both `reloading.rs` | Take new steps: `loading`, `--may-reopen`, `release --unnamed`. A mirror keeps an unnamed claim | Design, or stricter |
