# Secondary claims: the cap as a record

**The problem.** The first release worked out what earlier plans had left from the hospital's own document, anew for each version
of a claim, in 1,441 lines, and paid in full when in doubt. Every independent check found another wrong amount:

| case | right | came out |
|---|---|---|
| a correction leaves out the first plan | $200, or a refusal | $1,200, so $2,000 on a bill of $1,850 |
| a primary claim is corrected after the secondary has paid | $960 | $0 |
| the secondary 835 | `OA-23` 1650 | `CO-45` 650 and `OA-23` 1000: the write-off twice |
| a second plan with a $200 deductible, and $200 left | $200 | $0 |
| ten claims that balance and state their share | paid | refused |

**The design.** A claim has `place` and `left` as fields. Replicas hold a ruling to `left`, a claim to the place in its coverage, and a
correction to its claim's place. The hospital's client works `left` out once. The insurer only checks that the document allows it.

## Choices

**Where the place is kept.** A table of its own would have added a read to every submission, and so to the benchmark. The coverage is
read anyway, but had no fields, and its stored values are not text. So [a table may gain optional fields](optional-fields.md), and a coverage
has a line of fields only once its insurer states a day or a place.

**No signed balance.** An earlier plan that is a member could write what it has left, for the later plan's rules to consult. That works only within one
region, and for one id of the patient, and a void would have to withdraw it. It is left out. The earlier plans' figures stay the hospital's word.

**A cap for each line, and a share of the whole claim.** A deductible for a stay is of no one line, but `left` must be. Spread by charges, a part falls on
lines that this plan has no fee for, and is lost. So it goes first to what the contract allows. A second loss came from this plan's own deductible: it
falls on the first lines, which is where `left` went. Spreading in proportion mends that for a coinsurance but not for a deductible. So lines that share
an amount share their benefits. The first release moved a denied line's part to other lines. Replicas now hold each line to its own, so a ruling that would lose it is refused until the hospital corrects the claim.

**The deductible.** A secondary plan credits its deductible with what it would have taken alone, but its response shows only what the patient owes. A
reversal needs the first figure. A new field on the response would not exist before the amendment, so it is noted in the insurer's own record, and only
where the response does not tell. [Dates of service](dates-of-service.md) needed the same note.

**Doubt: nothing, or a refusal?** A doubtful amount adds nothing and is shown. If that leaves nothing at all, a ruling of $0 would close the hospital's
account and lose the money quietly, so the claim is refused while it can still be mended. A stored claim is never refused for this: it is priced by what is certain.

**`PI` and `OA-45`.** Neither is a contract's write-off, and the first release cut them out of an `AMT*EAF`. Now they are left if the claim says that
the patient owes them, and not otherwise.

**One reader.** Both formats are mapped to one set of figures, and one function works out what is left. That is about 1,250 lines, of which FHIR's many ways to
say one thing are 500. It is a smaller cut than we had hoped for. What went is the inference of a share from what was not paid, the reading of later plans, and most reasons to refuse.

## Wrong guesses

- Bundles could do without a structure of their own, as a pool that the bundled lines share. Two bundles in one claim then traded shares when a line was
  denied. The random test of bundles found it, and lines that are priced as one are again one line.
- Only the last plan matters. A plan that denies a claim as `PR-204` says that the patient owes all of the bill, the first plan's write-off included.
- A sum for the claim that equals the sum of its lines is a repeat. In a claim that does not give every figure it may be beside them, and dropping it raised what was left.
  An adjustment is now taken for a repeat only if the claim accounts for more than was billed.
- A FHIR benefit and share that exceed the charge always mean a rate above the charges. With one figure spoilt, 202 of 10,000 random claims were then overpaid. It now
  takes an `eligible`, or a list with no write-off.

## What an independent check found

| fault | mended by |
|---|---|
| A plan that only put the bill down to earlier ones counted as having priced it, so an unstated share became $1,050 | It no longer does |
| What a plan had paid to the patient did not count as paid: $2,200 on a bill of $1,850 | It comes off what was left, like any payment |
| A plan that had settled the claim with no payment, as under capitation, was passed over for one that only turned it away | Only a plan that prices the claim overrides it |
| A FHIR denial, or a payment that was less an offset, became the patient's share by way of `eligible` | Nothing is inferred beside either |
| A share of the whole stay went to a day that was not covered, or to a small line that was then denied | Covered days and the largest fee come first. A denial that would lose a part is refused |
| A share above its line's charge was cut to that charge | The excess goes to the other lines |
| The reversal of a claim that the first release had paid did not negate what the hospital had posted | A ruling on a claim without `left` notes what it found. One with no note keeps the old reasons |

## Tests

`billing/chains.rs` sends random bills through three plans on a real cluster, in both formats, each with the earlier plans' real answers, and corrects and voids them.
Every line must agree with a calculation of 15 lines. `billing/places.rs` has the rules, and `billing/stored.rs` the first release's own records.

The random tests of the reader were kept, with three changes. A claim that does not state a share may be refused. One that is paid less than it might be must show a
doubt. And where an amount for the whole claim has come off several lines' payments, only the total is checked, since no one can tell which line it came off.

## The second pass: three known faults

This supersedes what is said above of a denial that loses a share, of `eligible`, and of the random tests' excuses.

**A share of the whole claim was lost with a denied line.** The cause was that the hospital had to divide it among the lines before anyone knew which would be
paid. Its guess went by the fees and by the coverage record, and an enrolment that changed afterwards made it wrong.

| option | outcome |
|---|---|
| Refuse the ruling for any denial, as for one by hand | Not built. An ordinary stay would wait for a correction, which would make the same guess |
| Let a ruling exceed a line's `left` within the total | Not built. It gives up the rule for each line |
| Each line states all that it can hold, and the claim states `left_in_all` | Chosen. One more rule for the replicas. The insurer divides the amount, as it already did for a stored claim. The refusal and the hospital's guess are deleted |

**Another patient's response in a raw write.** Only the hospital's directory knew that two names were one patient's, so the insurer could not check. The mapping
now puts that knowledge in the document, by giving such a response this insurer's name for the patient. One check, against the claim's key and with no directory, then
serves every door. A hospital that forges the name can forge the figures too, and only a signed balance would stop that. A stored claim whose response names
another id is no longer priced until it is corrected. A response from a Bundle also lost the patient that it contained, and passed for anyone's.

**A denial in words was paid.** `eligible` less `benefit` is no longer a share, and the eight guards that looked for signs of a denial went with it. FHIR's own
categories have no coinsurance, so `eligpercent` names one, if the benefit is just that percentage.

Two more inferences went. An `AMT*EAF` that did not fit was cut down to what was unpaid, and now counts for nothing. An earlier plan that stated no share was taken to leave
all that it had not paid, if a later one had priced the claim. That paid the first plan's write-off whenever the second put the bill to its deductible.

The reader is no shorter for it, at about 1,310 lines in five files, since the mends below added as much as went. What remains decides where a stated share belongs, or whether two statements are one.

### The tests now say when a refusal or a doubt is right

Each random test asserts that a claim is refused if and only if its model says so, and likewise for a doubt. They draw a few more things, so a seed gives another claim than before.
One shortfall is allowed, and bounded: in an 837 that does not balance, a share of the claim that equals its lines' counts once. Being exact found four faults at once:

- an `AMT*EAF` had no room for lines without a share, beside a deductible that had come off the payments;
- a write-off of the whole Claim was counted again as what is outside its items' prices, which hid an unstated share and gave $0 with no doubt;
- what a line had declined was left although its `AMT*EAF` said otherwise;
- a plan that turned a claim away with only `AMT*EAF*0` was not passed over.

The deleted cases are back, each with a value. These changed from an amount to a refusal: an `AMT*EAF` that does not fit with no `CAS*PR` (4 cases), an earlier plan with no
share (3), and `eligible` with no share (4). The cluster tests that gave a share only through `eligible` now name it. The test of a deductible of $10 with $34 unpaid was right, and its
comment misled: the other $24 may be a denial. It now also has the response that names $34.

### A further attack

240 random claims with a share of the whole, in five spellings, with denials and an ending after submission, agreed with a three-line calculation. Cases by hand found these:

| case | right | came out |
|---|---|---|
| a `memberliability` that includes an `OA-100` | $200 | $1,000 |
| a `PR-1` beside a small `paidtopatient` | $900 | $800 |
| a deductible in the total, and the coinsurance on the item | $280 | $180, with a doubt |
| a denied item's share, given only in the total, spilt onto another item's write-off | $350 | $400 |
| a `DTP*472` of the claim, for a day before the plan began | denied | paid, as of today |
| a raw claim whose line has a date that is no day | not priced | paid, as of today |

Reading found two more, which have tests too: a `paidtopatient` in another list than the `memberliability`, and a share that counted twice if the payment fell short by just that much.

One mend let in a fault again: a deductible that made the payment negative lost that part ($1,500 of $1,676). A check from outside caught it. The random tests draw no negative payment.

## The third pass: an independent check got wrong amounts again

It ran 133 cases whose amounts were worked out first, 15 of them with figures or shapes from public files, and 900 random claims, against `ledgerline dev` at 4347ca3a.
The random ones are true histories of one or two plans, with negative payments, rates above the charges, and each FHIR category in any of the three lists.

| case | right | came out | how likely | cause |
|---|---|---|---|---|
| a third plan, after a second whose rate is above the charges (`OA-94` of the claim) | $0 | $500 | the 835 guide has this shape | the negative adjustment was taken off the payment. Deleted |
| a spending account has paid the share (negative `OA-187`) | $0 | $200 | ordinary | only `PR-187` counted |
| a deductible of the claim, and a case rate on a line with a small charge or none | $2,095 | $0, with a doubt | nursing and case rates | a line had room beyond its charge |
| a negative payment beside a line that was written off | $1,200 | $1,376 | rare | the excess went to any line, and not first to those that were paid |
| a `PI` denial that was reversed, and an `AMT*EAF` of the balance | $200 | $1,050 | rare | negative amounts were dropped, and not netted. A reversed `OA-133` was refused likewise |
| a panel bundled by `SVD06` and `CO-97`, with no `OA-94` | $40 | $15 | plausible | only a raised line made a bundle |
| a second plan's `paidtopatient` of 0, with its payment in another list | $50 | $200 | plausible | the 0 was taken for the benefit |
| `PR` with different reasons in item, header and total | $280, $350, $1,050 | refused, $200, $850 | ordinary, from an 835 | any `PR` was taken for the whole share |
| a room for four nights, with discharge on the day after the plan's last | $8,000 | denied | ordinary at a month's end | the day of discharge counted |
| a case-mix line with no charge and 0 units | paid | refused | plausible | |
| a later policy with the first one's payer id | $200 | refused | rare | an `SVD` could name a plan that had not ruled |
| `eligpercent` of 0.8, as in HL7's example | $24 | refused | plausible | |

Of the 900, 61 were overpaid, 34 underpaid with a doubt, and 42 refused. After the mends 898 agree. One that leaves nothing is refused,
and one follows the rule that passes over a plan which has written all off, which the model lacks.

The first form of these mends let in two overpayments, which 16 of the cases, aimed at the mends, caught: a stray `SVD06` on a line with its own deductible, and a negative
`PR-187` in a FHIR total. Both have tests. Dropping a ruling once its reversal followed it failed if the correction came between them, so the amounts are netted instead.

Left as they are, since each is refused with its cause, or errs low and shows a doubt:

- two earlier plans with one payer id that both rule by line, and a line that is paid above its charge with no adjustment of its own;
- a negative 187 with only an `AMT*EAF`, which was priced before. Interest or an incentive in a second plan's payment now lowers what is left, as it already did on a line;
- a second plan that pays more on one line than the first left of it, which lowers the other lines;
- FHIR shares in several lists that do not balance, and `deductible` with `unallocdeduct` in one list;
- a claim that is denied as `CO-22` needs a new `CLM01` to come again as secondary.

### The second pass's changes to tests, checked by someone who did not make them

Commits 8ae973b0 and ff50913a. The second only adds a test.

- **The 11 amounts that became refusals are right**, and each still asserts one exact result. All 11 had taken what was unpaid for what was owed. The nearest to a needless
  refusal is a `benefit` of 0 whose reason is 1, which names the deductible but gives it no amount.
- **Two changes were not listed.** An `eligpercent` with no value went from $28 to $10, and a new test has $28 for a true percentage. A coinsurance that only the total names went from a refusal to $20. Both are right.
- **The random tests are stricter** in what they assert, since a doubt no longer excuses an amount. They no longer draw a share that only `eligible` gives, which died with its
  mechanism. Their models of a refusal and a doubt restate the reader's own rules, so they cannot show that those rules are right.
- **One assertion was lost:** that `claim submit --document` accepts a response for the same patient. Tried by hand, it does, and pays $200.

## The fourth pass: whole public files were right, and stays and FHIR shares were not

Another independent check, against `ledgerline dev` at 708c03c8, with each amount worked out first. **It got wrong amounts.**

Nine public files were submitted whole, with their parties mapped by the directory: four secondary 837Ps, one primary 837I (given an envelope), and four primary Claims from HL7's examples.
None gave a wrong amount. Three were refused with their cause: two secondary ones do not say what the first plan ruled, and the 837I miscounts its segments, and is priced rightly once that is mended.
No sound public secondary 837I or secondary FHIR Claim was found, so those are still tried only by hand.

Of 58 cases by hand, aimed at stays and at the third pass's mends, 21 were wrong:

| case | right | came out | how likely | cause |
|---|---|---|---|---|
| only the day of discharge is uncovered: an ancillary line, two rooms, a room in `UN`, or one dated at the discharge (7 cases) | $4,500, $6,000 | $4,000, denied | ordinary at a month's end | each line looked for the discharge by itself |
| a room in `UN`, or with no unit, dated at the admission, and the plan ends during the stay (2) | denied | $5,000 | a public file has this shape | only `DA` counted days |
| two rooms that are both dated at the admission, likewise | denied | $6,000 | plausible | each was taken to come first |
| an interim bill whose last day is uncovered, with a second room one day short of it | $2,000 | $6,000 | rare | let in by the third pass |
| an `AMT*EAF*0` on a line bundled by `SVD06` | $30 | $0, with a doubt | plausible | let in by the third pass: it was taken for the whole bundle's |
| a pending `OA-133` beside an outlier's negative `OA-70` | refused, or a doubt | $0, with no doubt | uncommon | let in by the third pass: different reasons were netted |
| an `OA-187` that was reversed | $200 | $0, with a doubt | rare | let in by the third pass: each sign was classed apart |
| a FHIR `OA-187` with a share or a benefit from before it (3) | $0, or refused | $200 | uncommon | the share was added back |
| a `PR` that a category or `eligpercent` repeats under another reason (4) | $200 | $400 | uncommon; 248 is Medicare's coinsurance | only reasons 1 to 3 were matched, and `PR` was not held to `eligible` |

Now the stay is worked out once for the claim, adjustments are netted by group and reason before they are classed, and each kind of cost sharing is read once, from its category or its `PR`.
16 of the 21 now give their amount, and 5 are refused: the pending one, the three with `OA-187`, and a `copay` that repeats a `PR-2`. No test was changed.
The third pass's 133 cases and 900 random claims give what they gave before. **No one else has checked these mends**, and each earlier round of mends let in faults.

Five histories of overlapping offers and enrolments showed that the manual was wrong in two: an offer with no end came back after a temporary one, at $1,200 where a refusal was promised,
if a future offer already followed it, or if it had already come back once. Enrolments did as the manual said. Both parties sign the whole calendar, so the manual was changed, and not the rule.

## The fifth pass: fields that were not read at all

An independent check of 61372c0a found the fourth pass's mends sound, and then tried 42 new cases, with model-labelled amounts. They were
chosen after reading the code, so their rate says nothing of real files. **32 gave a wrong amount, or passed over in silence something that
bears on it.** The same author then made the mends below, which no one else has checked.

| case | right | came out |
|---|---|---|
| value code 14: a motor insurer has paid $3,000 of $5,000 | $2,000, or refused | $5,000 |
| condition code 77, value code 44, `CN1*09` or `AMT*F2`, beside an `AMT*EAF` of the whole balance | $0 to $1,000 | $1,050 to $2,000 |
| value code 81, condition code 21, `CLM19`, a type of bill of 0110 | refused | paid in full |
| `AMT*D`, a second `SBR` or a `CUR` in the wrong loop | refused | paid in full |
| `serviceDate` for `servicedDate`, before the plan began | denied, or refused | paid, as of today |
| one entry coded as both `copay` and `coinsurance`; a share given twice and no `eligible` | $200 | $400 |
| reason 100 written `PR-100`, or under HL7's name for X12's list | $200 | $1,000 |

**The kind.** The readers looked for what they knew, and all else passed. Each format now has an inventory, and what it lacks is a refusal or a doubt.
The 837's was compared with pyx12's maps of the 5010 guides, and FHIR's with fhirclient's R4 models. The UB-04's codes and the 4010 leftovers are from memory, with
only a few value codes looked up. A code that is wrongly listed as inert is passed over as before.

| option | outcome |
|---|---|
| Refuse all that is unknown | For segments, qualifiers and FHIR fields, whose lists are closed. Not for UB-04 codes or adjudication categories: payers add to those, and a hospital cannot mend them |
| Price the new codes, such as by cutting `left` to value code 44 | Not built. It is more inference, and two statements that disagree do not say which is wrong. They are checked against the result instead |
| `deny_unknown_fields` in serde | Not built. A stored claim would become unreadable. A finding leaves it priced, with a doubt |

**The arithmetic.** `Figures` was twelve fields, of which some were parts of others, so each merge listed them by hand and one left out `unbound`. It is now one amount for each of
15 disjoint kinds, with one `merge`. A FHIR entry has one category, and a category and its group meet by taking the larger. Three rules went:

- that a benefit and cost sharing above the charge show a higher rate, with no `eligible`. That was the $400;
- FHIR's own tracking of a spending account across lists. In both formats such a claim must now balance;
- that an `OA-100` may repeat the `benefit`. Such a response comes to more than its bill, and is refused.

One came: a line may be priced above its charge if the claim's own adjustments make the whole balance. The third pass had left that refused.

**Wrong guess: that the readers would shrink by a third.** They are about as long as they were, 1,365 lines against 1,379, and the inventories add 460. What remains decides
whether two lists say one thing or two, and each such rule has a case that some check called ordinary. A cut means refusing those.

**Tests.** No assertion was changed or removed. `drawn/respelt.rs` writes 2,000 histories of up to three plans four times each: in both formats, by line, by claim or both, by group or category,
and in any order. It found 43 needless refusals and one overpayment, all in 837s whose claim repeats its lines' sums beside a negative adjustment, which hid the excess.
Of 700 FHIR responses with random figures left out, the old reader got 566 right and the new one 563, before the rule that came. Neither overpaid any. The rest were refused or showed a doubt,
but for 5 and 3 that left $0 in silence, each with a payment above the charge and its share left out.

**Still open, each with a doubt shown:** `deductible` beside `unallocdeduct` in one list counts once; kinds of share in different lists do not add up unless the claim balances; and a second plan's interest lowers what is left.

## The sixth pass: is an ordinary file refused now?

An independent check of 23b743ac, with model-labelled amounts. The same author made the mends, which no one else has checked.

**The inventories refuse nothing ordinary.** 2,740 claims were generated from pyx12's maps, one for each segment and coded value of both 5010 guides. 52 were refused, as many as
before the inventories and for the same reasons: another payee, an encounter, or minutes. 356 now show a doubt, and so are skipped by a run: mostly `HCP` and `CN1`. Of 1,646 Claims, one for
each element of R4's Claim and ClaimResponse, the inventory refused only the two `implicitRules`, each with and without an extension. 75 chains of three plans, in X12, FHIR and JSON, with dated offers and plans, corrections and
voids, gave 363 right rulings, and every account closed at 0.

80 cases were written by hand before reading the code, and 18 after. They found seven kinds of fault:

| case | right | came out | now |
|---|---|---|---|
| corrections with a `created` of `01/06/2027`, out of order | $500 | $900, in silence | refused. So is a replacement with an unreadable `BHT04`, which the code showed to be alike |
| a primary claim, beside a plan of place `U` that has paid $960 | $240, or refused | $1,200, in silence | refused |
| a second plan pays nothing, and gives the whole charge as `OA-23` | $240 | $0, in silence | $0, with a doubt: that plan has not said that the patient owes it |
| a FHIR payment that is short of the benefit by a second, equal deductible | $200 | $100, in silence | $200 if it is an `unallocdeduct`, or else $100 with a doubt |
| a FHIR payment above the bill, with no share | unknown | $0, in silence | a doubt |
| an 837 with no write-offs, whose claim repeats only its line's deductible | $320 | $420, with a doubt | $320 |
| an 837 with no write-offs, and one ruling posted twice | $100 | $200, with a doubt | refused |

Counting a repeated ruling once was the other option. It would halve two real copays, in silence if they came as `AMT*EAF`. Refusing every unreadable `created` would refuse
originals that lack only a time zone, so only a correction is refused. The 700 responses with figures left out now give 571 right, 30 low with a doubt, 99 refused, and none wrong in silence.

**One expected value was judged wrong.** A $20 line is priced at $150 with a share of $30, beside a line denied as `CO-50`. An earlier check wanted $20. But a share is not cut down for a
rate above the charge, and the hospital's account is open by $30, so $30 is right. **One case stands:** a FHIR Claim whose only date is an admission period in `supportingInfo` is
of the day of its submission.

**Tests.** One expectation was changed, and needs another reader. `drawn.rs` sometimes writes a plan's own write-off as `OA-23` with no share, and required that no doubt be shown. That is the
third case above. It now works out from the true history when a share is lost in that way, and requires the doubt exactly then.

## The seventh pass: days

An independent check of 01d36d45, with model-labelled amounts, written before reading the readers. **It got wrong amounts.** The same author made the mends, which no one else has checked.

**What held.** 480 rulings in random lives of three plans, through X12, FHIR, the shell, HTTP and Python, with renewals, dated offers, corrections, voids and refunds, agreed with a separate
model, and the 835s closed all 30 patients' accounts. So did all 24 orders of four versions, in both formats. Variants of the sixth pass's seven kinds held, but for the last row below.

**What did not.** Of 91 cases by hand, 20 were wrong in silence, 3 overpaid with a doubt, and 6 were low with a doubt. No ordinary file was refused. Earlier passes had looked at earlier
plans' figures, and nearly all of these are primary claims whose days disagree.

| case | right | came out | now |
|---|---|---|---|
| three days at a fee of $1,500, one of them in `SV207` and value code 81 | $3,000 | $4,500 | $3,000 |
| value code 81 or condition code 21, with an `SV207` only on a drug | less, or nothing | every day paid | refused |
| more days of room than value code 80, or 30 in a stay of 3 | $3,000; $4,500 | $4,500; $12,000 | refused |
| a FHIR Claim dated only by its admission period | paid by that year's plan | denied, or paid by the next | right |
| an undated line beside `DTP*435`, a procedure's date or an Encounter | the same | the same | refused |
| a `servicedPeriod` with only an end, across a renewal | $1,080 | $600 | $1,080 |
| an undated line beside a dated one, or a line outside its claim's days | unknown | by the line, in silence | the same amount, with a doubt |
| condition code 04, or a day of leave in span code 74 | nothing; $3,000 | $4,500, with a doubt | refused |
| a ruling posted twice, as `300` and `300.00` | $300 | $600, with a doubt | refused |

`SV207` lowered only the charge, which does nothing where the fee is far below it. Prorating the fee by every `SV207` was the other option, and would cut the daily fee for a private room's
supplement. So only a whole number of units comes off. Refusing a mix of dated and undated lines would break the stated rule for an undated line.

**Still open, in silence.**
- A FHIR Claim whose only date is `created` is of the day of its submission. Every valid Claim has that field, so a doubt would make runs skip all undated Claims.
- A ruling's `patient_owes` is deductible and coinsurance, by the charter's rule. It leaves out a line denied as `PR`, which the 835's `CLP05` includes.
- A first plan's `PR-96` of the whole claim goes to any line. If it was for a $50 line that this plan does not cover either, that $50 is paid.

**Tests.** The sixth pass's change to `drawn.rs` is as strict as before: the doubt is still required exactly, from the drawn history and not from the reader, and no check of an amount changed.
Two inputs changed now, in `inventory.rs`. Span code 77 over a billed room must refuse a primary claim, where it was a doubt. The claim of usual segments has gained the `DTP*434` that its guide requires.

## The eighth pass: the cause that the others share

**Wherever a document could be read in two ways, the code took one by default, and said nothing.** An unknown field was inert, a missing date was today, and a share of no line
was of whichever line paid most. Each check found another input that reached a default, and each mend listed that input. So these defaults are now turned round:

| question | the default was | it is |
|---|---|---|
| A code that no rule has compared with the claim | passes | a doubt. Only the listed agreements pass |
| A date that no line goes by, beside an undated FHIR item | inert, but for five listed places | a refusal, but for listed kinds such as a birth or an onset |
| The day of an undated line | its submission | the earliest day on which any version is shown to have been billed or ruled on |
| The line of a share that is no deductible, coinsurance or copay | the one that pays most | the one that pays least, and the difference is a doubt |
| What the patient owes | summed by each interface | `Claim::owed`, from the reductions that the 835 has |

The author of the mends found these, with model-labelled amounts. The first three were known, and the rest were found by reading. What came out is worked out from the old code, which was not run on them.

| case | right | came out | now |
|---|---|---|---|
| a claim's `PR-96` of $150, for a line that this plan denies too. Likewise `PR-204`, a `PI` within an `AMT*EAF`, and FHIR's `noncovered` | $200 | $350 | $200, with a doubt |
| a line of $180 denied as `PR-96`, beside $240 of coinsurance | $420 owed | $240 | $420 |
| a Claim `created` before a renewal, and submitted after it. Likewise an undated 837, by `BHT04` | $1,200 | $450 | $1,200 |
| that `PR-96`, for a line of which this plan allows $60 | $260 | $350 | $260, with a doubt |
| a `PR-96` of $30 for just what `SV207` says is not covered | $20 left | $50 | $20, with a doubt |
| three days of room, typed or named by `productOrService`, and the plan ends after two | `CO-239` | $4,500 | `CO-239` |
| more days than a line's own range has, or than a claim of one day | unknown | all paid | refused, or a doubt |
| an undated line beside a Bundle's Encounter, a Procedure, an `event` or an `HI`'s date | unknown | as of today | refused |
| in FHIR, a span code, a value code with no number, or one named by its category or OID | as in an 837 | ignored | as in an 837 |
| a line partly outside its claim's days, 0 covered days, or two dates on one item | unknown | paid in silence | a doubt, or refused |

| option | outcome |
|---|---|
| Leave nothing for a claim's `PR-96` | Not built. A second plan that covers the service would be underpaid on every such claim |
| Tie a share to a service only if every earlier plan calls it uncovered | Built, and wrong: a second plan that gave only an `AMT*EAF` untied it. It now stays tied, less what has been settled since |
| Change the record's `patient_owes` | Not built. Stored rulings and other members' software follow its rule, and a link's balance must equal it. The amount is derived when it is told |
| Refuse every undated document | Not built. The first release's own examples have none |

**The seventh pass's mends, reviewed.** Its amounts are right. The last five cases above are its own kinds, in spellings that it left open. Its test of usual segments is as strict as
before: the added `DTP*434` only dates the lines, and the old input's refusal was asserted for `DTP*435`, and now for `DTP*096` too. The span code's change is from a doubt to a refusal,
and the doubt is still asserted where the rooms leave the days out.

**Variants.** Of 59 respellings of two 837s and a Claim, 35 gave the clean file's rulings, 24 were refused with a cause or a position, and none gave another amount.

**Tests that changed.** The models in `billing/lives.rs` and `mirror/office.rs` now count lines denied as `PR`. The test of `SV207` enrols from 2020, since its undated file is now of its
`BHT04`, and Python's offers start then for the same reason. The test of a correction's unreadable time has a dated Claim, since an undated original is now refused too, which another test asserts.

**Still by default.** A share of the whole claim with no reason at all, as from a lone `AMT*EAF`, goes where it can be paid, as a deductible does. `created` is only the latest day that the
care can have had. A typed correction with no dates is of its claim's first submission, even if that claim had dates.

## The ninth pass: an independent check of the eighth

It used a `dev` cluster and the manual, and read the code only afterwards. It then made the mends itself, so no one else has reviewed them. Its amounts are model-labelled.

**Random chains.** A calculation of its own priced 132 chains of up to three plans, over three offers and three enrolments each, with units and denials. They had 584 rulings, 301 corrections
and 66 voids: 130 rulings on typed claims, 125 on HTTP's, 226 on 837s and 103 on FHIR Claims. No amount differed. All 951 claims in the 835s balanced, and the 120 chains that were
not refused closed at 0. Eleven were refused for giving two insurers one FHIR identifier. One was refused for a plan that left nothing but a `CO-26`.

**Chosen cases.** Of 34 submissions, these were wrong or silent:

| case | right | came out | now |
|---|---|---|---|
| an undated 837 or Claim made in 2014, under a plan for this year | $1,200 | denied | $1,200, with a doubt |
| the same, after a fee is cut today | $900 | $1,200 | $900, with a doubt |
| the same, after a renewal with a deductible of $1,000 | $200 | $1,200 | $200, with a doubt |
| the same, after the plan has ended | nothing | $1,200 | denied with a doubt, or refused if it has lapsed |
| an undated correction of a claim dated before a renewal | $200, by the rule for undated lines | $200 in place of $1,200, in silence | $200, with a doubt |
| a lone `AMT*EAF`, `memberliability` or bare `PR` of $500, beside a $500 line that has no fee | unknown | $500, in silence | $500, with a doubt |

The first four came from the eighth pass's rule for undated lines, which is withdrawn: such a line is of the day of submission.

| option | outcome |
|---|---|
| Let an undated correction inherit its claim's days | Not built. Its lines need not match the old ones, and the rule for undated lines would have an exception |
| Show the doubt about a day only where the terms differ | Built for `adjudicate` and runs. A hospital cannot read the enrolments, so `claim show` and the ClaimResponse always name the day |
| Pay nothing of a share that has no reason | Not built. It is usually a deductible, which would be underpaid beside every unpriced line |

**The eighth pass's changes to tests.** The models in `lives.rs` and `office.rs` still compare every amount exactly. `office.rs` now takes the patient's from the product's own reductions, but
`lives.rs` and `owed.rs` work it out for themselves. `mirror/mod.rs` only drops a new column, to make a mirror of format 2. The unreadable-time test keeps its assertions, and its old input's
refusal is asserted. The tests of `SV207` and of Python were weaker: their dates had been moved to fit the wrong rule. Both have their old inputs again.
