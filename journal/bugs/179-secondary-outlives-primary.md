# 179. A secondary plan's payment stood after the primary claim was corrected

**Found by** an earlier check, and shown again by three independent checks of billing.

**How it showed.** The primary denies a scan and the secondary pays $1,200. The primary claim is corrected and paid, and
the hospital holds $2,400.

**Cause.** What is left is the hospital's word when it bills. No insurer can see another's rulings. The right amount is
known only at the new ruling, whose insurer can neither see the secondary nor debit the hospital.

**Fix.** The later claim [names the version that it rests on](../naming-the-earlier-claim.md), and is refused unless that
stands, has been ruled on and has its figures. Whatever withdraws that version reopens it, or is refused.

| what the first fix had left | now |
|---|---|
| Either claim is a FHIR Claim or was typed, or their `CLM01`s differ | The name links them |
| The secondary comes between a correction and its ruling | It is refused, since the correction has no ruling |
| The void is made without the keyring, or the secondary cannot be corrected | The void is refused, if a later claim has named its claim |
| The plans' ids for the patient differ, with no table `filed` | The link has the later claim's key |
| An insurer accepts the doubt | The copy has nothing left, so the replicas let no ruling pay |
| The denied service is billed anew under another number | That bill is refused, in any form |

**What cannot be known.** A plan outside the exchange is the hospital's word, and so is saying that a plan is outside. A
link cannot be read once the hospital has given up its keys for good. Secondaries from before this fix have no link, so
`claim upgrade` links those whose primary it can find, and lists those that no longer agree with it.

**Test.** `billing/accounts/later.rs`, and the random chains of three plans in `billing/chains.rs`.

## The first fix, which a272ed92 has

It matched claims by likeness. The three events can come in any order, and each order has its rule.

| the last to come | what is done |
|---|---|
| A correction, a void, or a new bill for a denied service, after which less may be left | It *reopens* the secondary claim in the same transaction: the payment goes back, and a copy takes its place, whose ruling is in doubt. The hospital's next replacement or void acts on that copy, even by the old number |
| The ruling on a correction that did not reopen it | The correction says how much has been passed on. A ruling that leaves less is in doubt |
| The secondary claim | If the primary has changed, and leaves less than it says, it is saved in doubt |

Less may be left if the earlier plan is now billed for a service that it had denied or not seen, or for less of one than
it had allowed. A third plan's claim is reopened by any change to the second's: in `billing/chains.rs`, a deductible moved
to a line of which nothing was left. Claims are linked by their `CLM01`. An 837 that an earlier release stored is found by
that release's notes.

**Cost.**

- If the new ruling is the same, the hospital must replace the secondary, or its insurer accept the doubt. Its account
  must cover both returns. A reopened claim has nothing to refund, and uses one of its 20 corrections.
- A replacement that drops a denied twin of a paid line reopens the secondary too, though no less is left.
- An equal service of the account on the day of a denied one is taken for that one, billed anew.
- The first insurer learns that the next plan has been billed, and for no more than its own ruling left.
- Over HTTP and in Python, only the claim's history tells of a reopening.

**What it left.** The payment still stood in these cases:

| case | why |
|---|---|
| Either claim is a FHIR Claim or was typed, or their `CLM01`s differ | Nothing links them. See the attempt below |
| The secondary comes between a correction and its ruling, which then leaves less | To hold it would hold every one that follows a mended diagnosis |
| The void is made without the keyring, or the secondary cannot be corrected | Neither may stop the first claim |
| The plans' ids for the patient differ, and the charter has no table `filed`, or no file has been sent since an earlier release stored them | [A search](347-two-primaries-before-the-amendment.md) for each correction saved none of 3,000, where they had taken 10 s |
| An insurer accepts the doubt, as after a change of its terms, or runs 445b97c2 | That release pays without one |

**What was tried, and taken out.** We listed each secondary under its patient and first day, and linked claims in any form by
a line's code, days and charge. We also reopened after a new enrolment. That mended the first row in our tests. But an
independent check then found these, and more after each mend:

| what it did | figures |
|---|---|
| Took back the left knee's payment for the right knee, and a clinic's for its physician's bill | $1,200 of $2,400 |
| Took back a payment when cover was only extended | |
| Made a typed claim wait for another region's shard | 5 of 6 calls failed |
| Searched a patient's 1,000 claims for each of 60 secondaries | None was saved, where they had taken 0.3 s |
| Put 200 secondaries with one made-up id on one list | 55 failed |
| Still missed a service that was billed anew just as its secondary was sent | 10 of 20 |

**Wrong at first.** Independent checks found these:

- A replacement with unchanged figures passed for a repeat, and left the copy held.
- The void of a late charge reopened the main bill's secondary, since the account's other bills were not counted.
- Once they were, the stay's own pharmacy hid a denied late one: $1,600 for $800. A late charge is now compared with late
  charges, and a claim that asks for more than the approved lines have left rests on the denied ones.
- Another name on the second card, or the hospital's other NPI, hid the secondary.
- A secondary was held for a small late charge, and a late charge for the main bill's secondary. The void of a claim that had
  gone to the wrong insurer reopened it. The amounts and the denial's group now count.

Our own tests found that a secondary for a denied line was held if an equal line had been paid.

**What else was considered.** Voiding the secondary would make its replacement fail, since a void is final. Refunding
it would miss one that is not yet paid, and leave nothing open to show what is owed. Refusing the correction would stop
ordinary billing, and so would reopening at every correction, as for a mended diagnosis. Correcting the secondary after
the new ruling needs a hospital's process that watches for rulings, and an 837 that the hospital never wrote.
