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
| `truth/bills.rs`, `set_apart` (346) | Lawful late charges that the new rule rejects get another `CLM01`. More late charges are drawn | Design, but **weaker:** nothing checks those under the account's number. Send that first, allow only payment or rejection as a repeat, and renumber after a rejection. **Restored** |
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

## From 4ab79b24 on

An independent check read each change to an existing test up to ad2efed1, but for the tests of stalls, which it had changed itself. It ran none.

| test | what changed | as strict? |
|---|---|---|
| `a_split_is_refused_if_the_disks_cannot_hold_both_halves` (369) | The simulator's expected failure is deleted. One of that name now runs a child's replica with `--proposal` | **No.** The old one demanded that the shard refuse the split. One that is sent with `--force` still commits, and nothing shows that. The bug's page says so |
| `a_backup_from_before_the_made_up_keys_...` | Its command gained `--own-erasures --may-reopen` | **No.** It passed without them, and does not assert the refusal that they answer |
| `a_claim_under_a_lost_key_that_no_list_has_...`, `a_key_file_that_was_lost_just_before_a_reload_...`, `a_loaded_consortium_does_not_take_a_later_key_file_...` | Each first asserts a refusal, and then consents | Yes on the result. They no longer demand a recovery without consent, which is the cost of the fix of bug 374 |
| `the_last_erasure_is_not_undone_unasked_...` (374) | It asserts the refusal and that the claim stays locked. The old assertion now follows a second erasure | Yes, by the two new assertions. The old one no longer shows the bug |
| `repeat_payments_after_a_reload` (357) | A repeat may be refused | Yes at level 2, where none may be. At level 1, where it was expected to fail, any number may be. Totals are checked as before |
| `recover_from`, in `backup/losing.rs` | Two rows of flags are set aside before the exact comparison | **Nearly.** A missing flag fails, but a needless one passes |
| The clerk of `billing/truth` | A late charge is renumbered only after it has been rejected as a repeat | Stricter |
| `days_outside_an_enrolment_are_denied` | Its FHIR Claim has an identifier of its own | Yes. The old input billed one service twice |
| `volume_a_remittance_is_written_...` | Its claims have pseudonyms | Yes |
| `an_exhausted_replica_neither_applies_nor_copies_...` | It compares the store from 70 s on | Stricter |
| The scans of `long_scans.rs`, and the crowds of `limit/crowds.rs` | A wrong count fails outright, and the longest queue is bounded | Stricter. The queue's 600 ms is an expected failure |
| `so_does_a_cursor_of_level_1_that_was_kept_...` (296), `a_cursor_survives_as_text_...` | More is asserted | Stricter |
| `test_functions_that_share_a_key_can_await_another` (298), `refunds_that_leave_no_trace_...` (302) | The first's old case passes, and a harder one is expected to fail. The second shares a helper | Yes |
| The tests of bugs 179, 292, 352, 367, 372 and 373 | The marker is gone, and the assertions stay | Yes |
| Two planted rows | They name new, harder tests, and the old tests stay | Yes, by reading |
| The examples of the FHIR and mirror pages | Those that were cut from the manual are now in the tests | Yes, for those two pages. Other cuts to the manual were not compared |

Since then bug 369's expected failure is back unchanged, and `a_backup_from_before_the_made_up_keys_...` asserts its refusal.
`recover_from` now fails on a needless `all-torn`, but not on a needless `deletes-torn`.

### The tests of stalls

An independent check read each change, and ran the planted bugs and a sweep of `longest_stalls.rs` over distances. It did not run the two ignored tests.

| test | change | verdict |
|---|---|---|
| Two of bug 145, and one each of 49, 64 and 142 | No longer expected to fail | As strict: the same seeds, draws, distances and bounds |
| `also_while_seals_are_held_back` (143), and the test before it | The helper returns the attempt's number | As strict: the same 4 s and 1 s. The first attempt is a new expected failure |
| `beside_the_slowest_add` | Split in two | As strict. Its old tests keep the check that the add never passes for stuck. The two new ones lack it |
| `parts_that_only_half_of_a_saturated_shard_admits...` | Its body is a helper | As strict |
| `a_much_read_record_is_read_and_updated...` (64) | Its body is a helper | As strict. But bug 64's only expected failure is now ignored, so `make test` does not run it |
| Two planted rows on stalls | Unchanged, but the fix left their tests time to spare | **Were no longer caught.** One now names the test at 150 ms, and the other a new one. Both are caught |

The new expected failures of bugs 49 and 142 use 100 and 150 ms, but the faults begin sooner. With two rounds split, the counter is unreadable from 30 ms,
and a key is blocked for over 2 s from 70 ms. With one, the counter is unreadable if the add stalls in a shard of 70 ms and its own has 30 ms or less.

Bug 64 has since been given an expected failure that is always run.

### The tests of full disks

An independent check read 48a0ac93, 22d9047b, c1f7813b and e2a63fd2. None eases a test that 4ab79b24 had.

| change | verdict |
|---|---|
| The simulator counts a damaged store before its replica has noticed ([398](bugs/398-two-disks-in-a-millisecond.md)) | As strict within the faults allowed. The seed had two stale disks beside a liar |
| Bug 395's two tests were loosened within minutes of being written, and then replaced | Each now has a control, but **neither bounds all that a shrinking disk takes,** which is what the bug is about. Only a check on real processes has shown that |

### The last changes, to 8efd9932

A further independent reading found no fault test of 4ab79b24 with eased limits, timing or seeds. It corrects two rows above.

| test | what changed | verdict |
|---|---|---|
| The clerk of `billing/truth` | After seed 34 failed, it accepts that a late charge is voided for its twin, and bills it anew (392) | **Eased,** but no weaker than at 4ab79b24, which set those apart. Totals are still checked |
| `nor_do_two_plans_pay_more_if_the_first_has_changed_its_terms` (179) | Its marker is back, and it accepts a doubt | As strict on money |
| `accounts/later.rs` | When linking by service was taken out, three of its new cases became expected failures | **Five more were dropped:** another `CLM01`, billing anew by FHIR and by hand, and typed claims with and without a reference |
| `so_it_is_whatever_the_draw` (64) | From 120 draws, ignored, to the one that fails, always run | The other draws have no floor now |

## After the planes

The whole suite was run once they had all come together. These tests were changed.

| Test | Change | Why |
|---|---|---|
| `attack_44_a_crowd_stalls_on_one_transaction_in_three` | The limit of 2 s is on the mean of eight draws of partial stalls, and not on the first alone | The first gave 2.07 s once the dice had shifted. Twelve draws give 0.85 to 2.11 s, and 1.68 on average. At 1cb37133 they give 1.02 to 2.25 s, and 1.75. With the test's planted bug, four give 3.9 to 4.9 s. A single draw may now be over 2 s |
| `a_member_earns_no_quota_by_the_commits_that_it_leaves_to_finishers` | Counts the parts that are queued, and no longer refusals | It took the refusal of another member's part for one of the deserter's. If one of those were refused now, the test would fail |
| The random runs' revivals | A replica that is about to be replaced is no witness | In seed 4845 a witness was wiped while it was cut off, so four logs were lost. The revival rightly waited |
| The expected failures of [64](bugs/64-much-read-record.md) and [137](bugs/137-unknown-in-an-overload.md) | Harder workloads | Each rested on a rare draw. Their pages have the figures |

## The changes since 1cb37133

An independent check read the difference of the tests, of the modules of tests and of the planted bugs. It ran what it restored, and no planted bug.
It did not judge the three tests of delays that moved to level 3, or `one_member_cannot_have_the_jobs_of_others_capped`.

### Eased

| test | change | verdict |
|---|---|---|
| The two tests of `tight_quotas.rs` | They moved from level 1 to level 3 | **Eased, and restored.** Both run at level 1 too, and pass with the old limits |
| `nor_if_their_parts_are_large_in_one_shard_...` | It is new, and allowed no late failure. After it had one, it allowed 15 | **Eased after failing, and still eased.** With none allowed it passed on one commit, and failed on a later one. So that demand is the expected failure of [bug 566](bugs/566-shed-after-a-surge.md), from the same seed on, and this test allows 5 |
| `a_part_takes_few_allocations` | Work left the step for jobs. The step kept its 13, and jobs got 8 | **Eased, and partly restored.** They make 10.7 and 4.8, and may now make 12 and 6. The sum is not comparable with 13, since the scrub's pages were not counted |
| `a_route_that_has_grown_much_longer_...` | Removed with the old gate | **Eased, and partly restored** in `limit/tests.rs`. Without reports it allows 70 s, where it allowed 30 s ([bug 520](bugs/520-no-reports-below-level-3.md)) |
| `attack_44_a_crowd_stalls_...` | After its draw gave 2.07 s, the limit of 2 s moved to the mean of eight | **Eased after failing,** though some draws failed at 1cb37133 too. The limit on each draw is back as the expected failure of [bug 567](bugs/567-partial-stalls.md) |
| The random simulator's operator | After [527's fix](bugs/527-mark-beside-sound-replicas.md) seed 987 was never revived. It now forces a start that waits for a traitor | **Eased on liveness, and not restored:** one liar can now make `--force` necessary. It forces only once the checks have passed, and the checks of the outcome are the same. But it knows who the traitor is, and a real operator does not |
| `a_seat_that_has_been_revived_...` | One of its three marks is forced | **Eased** in the same way. It still demands that the checks find nothing |
| `a_commit_says_how_long_it_waited_for_each_shard`, `a_commit_says_if_an_outage_or_a_rival_held_it_up_...`, `a_shard_is_timed_by_its_fourth_ack_...` | Removed with `waits` and `held_up` | **Eased, and not restored.** A whole commit's time now counts for each of its shards, even if it waited for a rival or another shard. That cuts their windows beyond 700 ms, or without reports from 150 ms over the quickest trip. No test now demands that a commit which one shard holds up spares the other's window |
| `a_shard_that_answers_nothing_...`, `a_few_calls_are_sent_past_the_limit_...` | The first lost its last assertion, and the second is removed | **Eased, and not restored.** The behaviour went too: reads that fail no longer cut the window to 1, and no call passes the limit to escape being shed |
| Schemathesis | `/v1/feed` has a run of its own, with the same checks, seed and examples | **Slightly eased, and not restored.** The feed now meets a ledger to which the other routes have written nothing. The new `/v1/table` gets 10 fuzzed examples, and the rest get 100 |
| Every test of real processes | Replicas are told that they have 1,024 MiB | The limits are the same, but **no test bounds a replica's memory under the default,** which now gives it more room |
| `once_large_requests_have_had_half_of_the_time_...` | It names a replica without readers, and has a twin with them | As strict without readers. **Narrower with them:** the twin covers reads that are large, and not those that are only slow |

### As strict, or stricter

| test | change | verdict |
|---|---|---|
| `lost_replicas_that_still_run_make_no_quorum_...` | Its marks are forced | As strict. It is about safety, and a forced start has fewer checks to hide behind |
| `a_request_that_waits_for_its_rows_...` | No part is held before its key is checked, so it now demands no vote and no reader | As strict |
| The models of the key table, the row cache and the order of keys | Split or moved with their code | As strict: the same steps or more, and the same bounds. The slots' bound is tighter |
| The storage tests of `fetch`, of background reads and of peers' pages | They follow the code to snapshots and planes | As strict. The census now asks `lacks`, and so no longer covers `fetch` |
| `nothing_more_is_read_until_all_answers_...` | 12 real answers of 13, for 20 empty batches of 21 | As strict. The other two tests of the pipeline are unchanged but for their lanes |
| The two tests of `load.rs` | Removed with the reader of `/proc/stat` | Nothing to restore. The new rule has two |
| The scheduler's three | Their numbers follow a shift that is half as long | As strict. The longest shift may be 52 ms, where it was 70 |
| The gate's other three, `late_answers_that_come_all_at_once_...`, `a_later_round_is_not_taken_for_load`, `a_liar_cannot_make_its_shard_seem_slow` | Removed | Each has a counterpart in `limit/tests.rs` or `reports.rs`. That of the last allows a liar a tenth of the rate |
| `busy_counters.rs` | It asks the world whether a payment waited | As strict: the same counts |
| `limit/crowds.rs`, and bug 394's test | Four expected failures must now pass | Stricter. But the crowds' shard now reports, so they say nothing of levels 1 and 2 |
| `billing::costs`, `a_snapshot_outlives_an_epoch_...`, and the lists of routes | Fewer reads, a second case, and one more route | Stricter |
| The expected failures of bugs 64 and 137 | They had stopped failing when the dice shifted, and now have heavier loads | As strict, since the tests that must pass are unchanged. A fix must now do more to remove the marker |
| `for_a_second_after_a_loss_...` | Its last window is 20, where it was 32 | As strict. It is exact, and follows a new rule of slower growth after a cut |
| `writes_are_refused_before_held_up_seals_fill_the_disk` | It leaves 10 MiB, where it left 20, since a document is now spilled once | As strict: the same writes must meet the refusal on half the room |
| The random runs' witnesses | After seed 4845 failed, none is about to be replaced | As strict within the faults allowed, since that seed lost four logs |
| `a_member_earns_no_quota_...` | It counts queued parts, and no refusals | As strict: the counts that it demands are the same |
| The planted rows | They follow their code, and two name new tests | As strict, by reading. Their authors did not run those of the old row in the cache and of the retired root, or the two new ones of a revival's check |
| Three of Harbor's that ended a plan which was not there | They first write what an earlier release left, since [that is now refused](bugs/565-ending-an-unknown-plan.md) | The assertions are the same. This check made the change itself |

**Can [528's fix](bugs/528-backups-cover-for-a-witness.md) stall a catch-up?** Not within the promises, by reading. A replica that is not stale now waits until a peer
that has the epoch has started. No such start waits for it: only a stale replica waits for a copy before it starts, a stale one is exempt from the rule, and a
hand-over needs no copy. The wait is endless only if every peer that has the epoch is unable to start, as when just four replicas run. That shard has
[stopped anyway](bugs/158-one-of-four-restarts.md). No script aims at this wait.

### The tests of choices and voters

An independent check read each of these beside its earlier form.

| change | verdict |
|---|---|
| Two refusals in `chain.rs` expect the clause's name, in place of "every earlier table" | Stricter: the inputs are the same, and the two can no longer pass for each other |
| `optional.rs` gives `misquotes` the value's digest | As strict: both assertions remain |
| Two refusals in `unsafe-outlines.md` have new words | As strict: the same thresholds are refused, with the same range |
| The planted "a quote is believed" moved to `body.rs` | As strict, by reading: a quote without a digest is still always believed. It was not run |
| The helpers of the tests of freezes moved to `steps.rs` | The same, line for line |
| Promise N140 says "voters" where it said "members" | The same promise wherever all vote, as they do by default |
| The seeded model of voters refuses a new list with too few unfrozen keys | Stricter. It had allowed [bug 620](bugs/620-frozen-voters-are-named.md). This check made the change itself |

### The tests of the client's window

[An independent check](checking-the-windows.md) ran each of these as it was and as it had been changed.

| change | verdict |
|---|---|
| Three tests of bugs 171 and 173 were moved to level 3 | **Eased.** At level 2 all three failed, with 807, 842 and 108 calls shed, and only the second had an expected failure. Two now run at both levels again, one of them at three distances. The third is an expected failure at level 2 ([520](bugs/520-no-reports-below-level-3.md)), and may shed at most 30 |
| `one_member_cannot_have_the_jobs_of_others_capped` allows the attacker 2 large parts, and not 1 | **Eased by one job, and it catches the same.** With a shift of 50 ms it is 1 again. With 25, the last is judged 3 ms later, when the attacker's budget has just reopened. Without that budget 9 are served, and the test fails. The rival's part must still be served. Its comment had the wrong numbers |

### The tests of priority

[An independent check](checking-priority.md) read both changes, and ran the tests as they now are.

| change | verdict |
|---|---|
| Bug 166's test was moved to level 3, and must pass | **Honest.** Its load and its demand are the same, and the fix is a change of protocol. But no test that is usually run showed that level 2 keeps the bug. **Restored:** `nor_do_they_at_level_2` is an expected failure |
| Bug 168's expected failure gave way to three tests at a third of a record's capacity, and one at the old rate | **Weaker, and openly so. It is a limit, and no fix:** the old load fails as it did. That load was all that a record takes, so 99.9% could not be had. The new load follows the measured capacity, but the demand of 3.5 round trips keeps it from shrinking unseen. The test at the old rate allows four fifths to fail, so it would miss a small loss. Nothing tests half of the capacity, where real traces lost 5 and 22% |
| The manual's limit | **True of the simulator,** whose replicas take no time. Real processes on a loaded machine took 20 updates a second at 10 ms, and not 33. The manual now says that busy machines take fewer |
| The tests of hostile writers allow a twentieth more failures than the control | **Too easy.** On one seed that hid [a real loss](bugs/593-false-ages-with-priority.md), which now has an expected failure |

## The changes since 14efdf45

An independent check read those that came with excerpts, the feed's authors, the inbox, the table of entries, key digests and bugs 537 and 601. It ran only the tests that it restored.

| test | change | verdict |
|---|---|---|
| `a_ruling_reads_its_patients_other_claims_together` | Its round trips were divided by its attempts | **Eased,** so that 15 claims read one by one would have passed. **Restored:** both attempts together take 7, and the bound is under 15 again |
| The same | Its other claims are now passed over for their procedures | **Eased,** since nothing then read their rulings and voids. **Restored** by `and_the_rulings_of_those_that_it_repeats`, which takes 8 |
| `a_search_leaps_over_runs_...` | Moved from `mail-box` to `mail` | As strict on leaps, but **nothing bounded** the search that now needs none. **Restored:** both run |
| `a_rulings_parts_show_no_other_hospitals_claim` | Moved. It searches the file's bytes, and needs a mixed batch | Stricter. Its twin at level 2 has the old assertions |
| `the_cost_of_a_search_tells_nothing_of_anothers_record` | No longer expected to fail | Stricter: the same probe, bounded both ways. What is left of 537 has two expected failures |
| `the_order_of_answers_does_not_single_out_...` | Aims with the reader's own keys | As strict. Another's key no longer moves a search, which a new test shows |
| The screen's unit tests | No longer try a finding on another batch or sender | As strict. A finding is a private field of its batch. A wrong signer and a longer charter are still tried |
| The simulator's nodes | Screen after the liar's intercept, and cross-check every survey | Stricter, and as the server does |
| `keys_with_one_hash_are_kept_apart` | Real collisions among 3,000 keys, for one forged pair | Stricter |
| Those with `Done::Aborted`, and the driver's | One more field, and a shared helper | Stricter, and the same |
| `feed.rs` | Its world is at level 3 | As strict. One script keeps level 2, and the random runs check pages at level 1 |
| The fuzz target for parts | Decodes a `Disclosure` | As strict for whole parts. It now has an excerpt and an itemised part as seeds, and demands one encoding |
| The planted rows | Follow their code | As strict by reading, but for "three votes are a certificate", which now needs a second edit. None was run by this check |

### The tests of feeds' authors, of the mirror's engine and of catching up

An independent check judged these by reading.

| change | verdict |
|---|---|
| The simulator's tests of feeds run at level 3, where they ran at level 1 | As strict at level 3, and two assert more. Pages without ops keep one script, and `wire.txt` pins their bytes and digest, so the swap of a value under a true digest needs no second run |
| `pages_are_the_same_...` blanks the stamp in the op | As strict. Stamps are salted, and were blanked before. The author is now compared too |
| The feed's auditor checks ops, and the liar may swap one | Stricter. Below level 3 the liar draws its dice as before |
| The planted "a page's digest leaves out its values" | The same bug in the new text. Neither it nor the new one for authors has been run |
| Harbor's tests of the mirror, Python's test of feeds, and `wire.txt` | Only imports, an argument, further assertions and a new line |
| The third case of `nor_a_record_that_is_missing_or_old_or_deleted` | As strict. A deleted record is no longer asked for, so its old row cannot be offered. The case now demands that the copier catches up without it, and the world still compares the stores at every seal |

**Can a catch-up that takes empty and deleted records from the history store a wrong value?** No way was found. It stores
only the one row that it would have accepted from a peer, at the same point: once the history is replayed through the
snapshot, and for keys that the shard owns there. A later write replaces a key's row in `WANTED` and removes it from those
taken, and a new copy first clears what an earlier one left. The rows go through `write_copied`, as fetched ones do, so
the cache and the held snapshots see them. One net has gone: a fault in `WANTED` used to stall the copy, since no peer's
page would match. For these rows it would now be stored, and left to the scrub.
