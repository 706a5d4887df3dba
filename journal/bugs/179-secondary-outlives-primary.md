# 179. A secondary plan's payment stood after the primary claim was corrected

**Open,** in part. **Found by** an earlier check, and shown again by three independent checks of billing.

**How it showed.** The primary denies a scan and the secondary pays $1,200. The primary claim is corrected and paid, and
the hospital holds $2,400.

**Cause.** What is left is the hospital's word when it bills. No insurer can see another's rulings. The right amount is
known only at the new ruling, whose insurer can neither see the secondary nor debit the hospital.

**Fix.** The three events can come in any order, and each order has its rule.

| the last to come | what is done |
|---|---|
| A correction, a void, or a new bill for a denied service, after which less may be left | It *reopens* the secondary claim in the same transaction: the payment goes back, and a copy takes its place, whose ruling is in doubt. The hospital's next replacement or void acts on that copy, even by the old number |
| The ruling on a correction that did not reopen it | The correction says how much has been passed on. A ruling that leaves less is in doubt |
| The secondary claim | If the primary has changed, and leaves less than it says, it is saved in doubt |

Less may be left if the earlier plan is now billed for a service that it had denied or not seen, or for less of one than
it had allowed, or has enrolled the patient again for those days since its ruling. A third plan's claim is reopened by
any change to the second's: in `billing/chains.rs`, a deductible moved to a line of which nothing was left.

Two claims are linked by their `CLM01`, or else, if both came in files, by a service with the same patient, days and charge. The
patient's id with the first plan comes from the secondary's own document. An 837 that an earlier release stored is found
by that release's notes.

**Cost.**

- If the new ruling is the same, the hospital must replace the secondary, or its insurer accept the doubt. Its account
  must cover both returns. A reopened claim has nothing to refund, and uses one of its 20 corrections.
- An enrolment that is given again with details reopens too, since those are encrypted anew. One that changes nothing no
  longer writes its coverage.
- An equal service on the day of a denied one is taken for that one, billed anew.
- A dated original reads one more note, and a correction or a void one for each day. A secondary claim writes up to three,
  and scans its patient's claims to the first plan if that is a member.
- The first insurer learns that the next plan has been billed, and for no more than its own ruling left.
- Over HTTP and in Python, only the claim's history tells of a reopening.

**What is left.** The payment still stands in these cases, so the hospital must correct the secondary itself:

| case | why |
|---|---|
| Either claim was typed from the first | We linked those too, and took it out. A list may be in any shard, so 5 of 6 typed calls then failed while another region's was down |
| The claims have no days and no common reference | It cannot be known, since a weekly visit has equal lines |
| With no common `CLM01`, a denied service is billed anew just as its secondary is sent | An original reads its list aside, since a key for it would not fit in a Bundle |
| With no common `CLM01`, a denied service is billed anew for another charge, or to another primary under another id | Without the charge, a second visit on one day would take the first one's payment back. `billing/chains.rs` draws such visits |
| With no common `CLM01`, a denied line is billed anew that is not of the secondary's first day | A secondary is listed under one day, and an original reads one list. Not tried: more keys for each day had shut out Bundles |
| The secondary comes last, and its patient has over 100 claims to the first plan and no common `CLM01` | To search 1,000 claims for each of 60 secondaries ran out of time |
| The secondary comes between a correction and its ruling, which then leaves less | The correction can no longer be marked, and to hold the secondary would hold every one that follows a mended diagnosis |
| The void is made without the keyring, or the secondary cannot be corrected | Neither may stop the first claim |
| The plans' ids for the patient differ, and the charter has no table `filed`, or no file has been sent since an earlier release stored them | [A search](347-two-primaries-before-the-amendment.md) for each correction saved none of 3,000, where they had taken 10 s |
| An insurer accepts the doubt, or runs 445b97c2 | That release pays without one |

**Wrong at first.** Independent checks found these:

- A replacement with unchanged figures passed for a repeat, and left the copy held.
- The void of a late charge reopened the main bill's secondary, since the account's other bills were not counted.
- Once they were, the stay's own pharmacy hid a denied late one: $1,600 for $800. A late charge is now compared with late
  charges, and a claim that asks for more than the approved lines have left rests on the denied ones.
- Another name on the second card, or the hospital's other NPI, hid the secondary.
- Linking by service took back the left knee's payment for the right knee, a clinic's for its physician's bill, and that of a
  claim to Medicare for the void of one that had gone to the wrong insurer. It held a secondary for a small late charge, and a
  late charge for the main bill's secondary. Modifiers, the kind of 837, the denial's group and the amounts now count.

Our own tests found that a secondary for a denied line was held if an equal line had been paid. And 200 secondaries that gave
one made-up id for the first plan met on one list, so that 55 failed. An id now counts only if it has a claim for that care.

**What else was considered.** Voiding the secondary would make its replacement fail, since a void is final. Refunding
it would miss one that is not yet paid, and leave nothing open to show what is owed. Refusing the correction would stop
ordinary billing, and so would reopening at every correction, as for a mended diagnosis. Correcting the secondary after
the new ruling needs a hospital's process that watches for rulings, and an 837 that the hospital never wrote.

**Test.** `billing/accounts/later.rs`, `nor_do_two_plans_pay_more_if_the_first_has_changed_its_terms` and its neighbours.
`so_are_typed_claims` is expected to fail.
