# An oracle for paying each service once

[The record of care](one-record.md) was modelled and tested by its author. This oracle was written apart from it, from the
manual and the invariant, and runs on a real cluster through the Python package and `x12 submit`. It is
`harbor/python/tests/test_histories.py`, and `HISTORIES=0:2000` runs more seeds than the suite's 20.

## What it draws and checks

A seed gives one patient, or twins on one account, with a stay or up to four services on two days, and three insurers. It
then draws 24 steps: bills to any place, corrections, voids, approvals, denials, payments and refunds. Bills are typed, 837s
or FHIR Claims, and vary their account numbers, member ids, names for the patient, modifiers and contracts' codes.

- No service is paid on two bills, unless one follows the other, a doubt was accepted, or no one could know it from the bills.
- No payment outlives the version that it follows.
- A true bill for services that no other asks for is not refused. If nothing even looks like it, it is not in doubt.
- Every history can be put right: after voids and one correction, all three plans pay.
- Each line's benefit and the hospital's balance are as expected. **These amounts are model-labelled:** the oracle works them
  out from the manual, and no biller has checked them.

## On 0.4.0

It found each of the ten kinds. We ran about 430 histories that checked only for double payments, two thirds of them from seeds
picked for their habits, and read one of each kind.

| bug | seed | bug | seed |
|---|---|---|---|
| 880, a denied primary is passed over | 1392 | 885, one remainder | 7 |
| 881, a correction leaves its account | 118 | 886, a waiting copy | 5432 |
| 882, a correction clears a doubt | 140 | 887, a denied service is billed again | 6907 |
| 883, a day's fifth Claim | 4927 | 888, nights in two forms | 158 |
| 884, a patient spelt two ways | 90 | 889, a contract's own names | 4 |

In about one history in ten, a new bill to 0.4.0 also ran until its timeout, at the same step in each run. We did not trace that.
The record of care does not do it.

## On the record of care, as first written

Of 149 histories, 140 passed. The other nine paid the same nights twice, under two room codes, where the bills were to different
insurers or one rested on a denial. The suite's seed 5 is one.

Another 96 were begun on 0.4.0, upgraded, and continued. The upgrade listed every pair that was paid twice, apart from such nights.

Reading the code showed four more faults that the oracle had not drawn. One plan pays a service under both its CPT code and the
contract's own. A secondary under a contract's own code draws on the wrong one of two lines. A secondary for one knee may name the
other knee's claim. And over 128 void versions of a service stop its bill to another insurer.

These five are bugs 1080 to 1084. With them mended, the suite's 20 seeds pass.

## What it leaves out

It has no deductibles, late charges, periods, files of several claims, voids in files, lost keys, erasure, expulsion or upgrade.
A secondary always names a claim that has its services. The first version took no stay at two insurers for knowable, and sent no
secondary for a single line, so it could not have seen the faults of those kinds.
