# Independent checks of the fixes of the known wrong answers

Each section is by a checker who wrote none of the code that it checked.

## The database, keys and the suite

The check used the shell, Python and HTTP on real replicas. It found five faults, which are all mended.

| bug | what it was |
|---|---|
| [465](bugs/465-small-pages-of-several-moments.md) | Small pages of `/v1/scan` still mixed moments. That had been called a limit |
| [466](bugs/466-export-without-an-inventory.md) | `backup export` checked nothing if the inventory was damaged too |
| [467](bugs/467-former-hospital-seated.md) | A hospital could be seated by giving it another role |
| [468](bugs/468-read-through-a-joined-function.md) | Code that read through a joined function could still undo another's update |
| [469](bugs/469-last-day-refused.md) | The bound `9999-12-31` was refused |

These held: paging 1,030 claims while they changed, an export that was killed and resumed after changes, and late or
unfingerprinted signatures. So did the proposals for a reload, a split and a new key that kept a hospital's seat, a
purse of several keys and a long name. The fixes for stale cached records, filled disks, keyrings, saved charters, the
mirror's settings and the console were only read.

**Changed tests.** All are as strict as before, with two exceptions that it agrees to. The test of 228 now admits that a
hospital can test an id for cover, and the wheel is built without pip's isolation. Two tests had relied on 466 and 468,
and were replaced. The benchmark's enrolments have lost their `details`, so those records are smaller than in earlier runs.

**Limits.** It agrees to all but the one that became 465. Claims that are made between a key's replacement and the next
rotation are a limit too, though not one of stored data, and now have their own row.

## Freezing a key

The check began from the manual alone, on real processes. The thief was an ordinary Python client with the key, whose
threads wrote, read, scanned, followed a feed and read an open snapshot. Each call's start, end and result were recorded.

| beside the freeze | what the thief got from calls begun after `freeze` returned |
|---|---|
| A pending amendment, one paused replica and one stopped | No write or read. An open `watch`, a mirror and a gateway were denied |
| Then all replicas killed, two disks wiped and one restored | None, of over 20,000 writes and 4,000 reads |
| Each of the 11 kinds of liar | None |
| A whole shard stopped, or paused | None. On waking, the paused shard answered snapshot reads that had waited there since about when `freeze` began. `freeze` had named it as not confirmed |
| A split, and a new region, with keys frozen before and during each | None |
| Level 2 | `freeze` refused clearly, and worked once level 3 was in force |

A frozen key can still learn the newest seal, which has no key or value. After its replacement, the member had the
payment that it had been sent meanwhile, opened its old claim with its keyring, and made a refund. The old revocation
then did nothing. A revocation file worked in each form that editors save text in, and wrong files were named as wrong.

It found three bugs, all outside one running consortium's ordinary path:
[475](bugs/475-reload-thaws-a-key.md), [476](bugs/476-freezes-leave-the-charter-stuck.md) and
[477](bugs/477-courier-without-end.md). The first two had been written down as limits. The check made those fixes
itself, so no one independent has tried them. It did not try a network cut, a replaced seat, or a crowd of couriers.

## Billing

The check billed as a hospital and three insurers would, in the shell, with typed claims, 837s and FHIR Claims. It also
upgraded a real consortium from release a272ed92, with stored claims and a shifted clock. It did not use Python or HTTP,
beyond their tests. It found eleven faults, most where two fixes met or where a fix met the upgrade. All have been mended.

| bug | what it was |
|---|---|
| [489](bugs/489-later-claim-passes-over-a-member.md) | A later claim could pass over a member's claim on its own account |
| [490](bugs/490-overlapping-nights.md) | Nights were paid twice if the second stay began on another day |
| [491](bugs/491-remittance-overwritten.md) | A second `x12 remit` emptied the file of the first |
| [492](bugs/492-two-kinds-of-claim.md) | A hospital's and a physician's claims were held in FHIR, and never in 837s |
| [493](bugs/493-padded-account-number.md) | A space after an account number hid a second primary |
| [494](bugs/494-billing-before-the-upgrade-step.md) | Until a hospital ran the upgrade step, its stored typed claims and Claims had no protection |
| [495](bugs/495-older-rulings-left-no-key.md) | A copy of a claim that an older program had approved after the amendment was paid |
| [496](bugs/496-stored-approval-of-future-care.md) | An earlier release's approval of future care was still paid |
| [497](bugs/497-a-line-of-several-days.md) | A service inside another claim's line of several days was paid twice |
| [498](bugs/498-first-remittance-after-the-upgrade.md) | The first `x12 remit` after the upgrade repeated all history |
| [499](bugs/499-claims-with-two-first-days.md) | Two insurers both paid as the primary for Claims that began on different days |

These held, with the right amounts: three plans whose primary was corrected, a FHIR secondary that was corrected, a swap
of two plans, a void and a new bill, both knees, interim bills with a late charge, a run over a recurring account, and
835s with and without `--with`. After the step, stored secondaries in all three forms were reopened with their primaries.

**Changed tests.** The fixtures had come to consent to any ruling that was held as a duplicate, so no other test could
have seen a wrong hold. They now consent only if the other claim stands and has that line, and the test of chains of
plans consents to nothing. The rest are as strict as before, or say what they have lost.

**Limits.** Five were faults, and became 490, 492, 495, 496 and 498. Two more became 497 and 499. It agrees to the rest.

**The check across insurers** is rightly the hospital's. The hospital would have chosen the name of an insurers' key too,
so that would stop no more liars. The cost is that a hospital's older or own software makes no check at all.

## The tests that changed after those checks

Another independent check read the later changes to tests, and ran nothing.

| change | verdict |
|---|---|
| `own_keys.rs` and `a_burst_from_a_member_with_no_past_is_saved_at_once` | **Eased without an edit.** Once parts queue, "none was refused" no longer shows that no limit was met. Both now also assert that none was queued |
| `a_large_transaction_voids_long_claims_...` | **Eased on purpose.** Since the fix of 499 each day of a Claim takes a key, so its 49 long Claims are saved as a `batch`. The transaction that voids them is unchanged |
| The three tests of `desertion.rs` that queueing changed | As strict |
| `a_scan_that_is_cut_short_...`, which had pinned level 1's refusal; the console's test, which now accepts each true contradiction; the backup at level 1, which now waits for a flush | As strict |
| The checkers' own changes, and the tests that moved with Harbor | As strict, or stricter |

It found no check dropped from `make test`, and agreed to the limits of freezing and of long claims. It found that the
exception of bug 476 gives nothing to a thief with fewer keys than the threshold. No one has tried to break the fixes
that the checkers made, or those of 497 and 499.

## What the whole suite then found

Two tests failed in one of three whole runs. No one independent has read either change.

- `ledgerline freeze` printed its refusal and then died of SIGABRT. We have no backtrace. Its couriers were detached threads, so the
  likely cause is that one was in a handshake while the process exited. `freeze` now waits about a second for them to end.
- `a_days_second_late_charge_is_paid_and_only_once` billed a visit over three days, two of which had that visit on another account. Since
  497 that is rightly held, for either of the two. The fixture that checks a hold compares only first days, so it failed when the
  hold named the second. The line now has a modifier, and repeats neither.
