# 364. An account's bills could still be paid for the same care

**Found by** an independent check of billing. 445b97c2 pays each of these too.

| how it showed | cause | now |
|---|---|---|
| A late charge was mended after the replacement that had it: $5,400 for $4,200 | Only a surely older late charge counted as taken in | Any does that is not surely newer, or that has the very line |
| The whole account replaced its late charge: $2,740 for $1,390 | Nothing checked what a late charge takes in | Its correction may add no line of a bill, nor most of its services |
| A replacement added $795 of a late $800 to its pharmacy line | All of it had to be added, and a sum was known by its mapped code | Over half will do, and the 837's own code counts |
| One visit was on two bills whose statements overlap | Periods came from the lines alone | Statements count too |
| A stay came again under a second NPI: $19,500 for $12,000 | Another sender's bills were passed over | Their nights count |
| A final bill had nights that a renamed replacement had added | One version had to have both the `CLM01` and the days | An earlier version's `CLM01` will do |
| A late room was paid for the day of discharge | A late charge's own discharge is not believed | The other bill's ends its range |
| FHIR's late charges and interim bills were never compared | A Claim had no account | One with such a type of bill is in that of the Claim that it is `associated` with |
| Two plans paid as primary for ROBERT and ROBERT J | Names had to match letter for letter | Accents and further words do not count, and equal ids are enough |

**Cost.** A second, equal service cannot come as a late charge once a correction has added the first. A FHIR correction
reads one more note. A father and a son who differ only by JR need two `CLM01`s for one service on one day.

**What cannot be known.** A sum that grows by less than half of a late charge is taken not to include it. A Claim with no
type of bill, or none that it is `associated` with, is in no account. Nor is a first bill checked against parts that have
overtaken it, which would take a read for every Claim and make [bug 367](367-fewer-claims-in-a-transaction.md) worse.

**What else was considered.** Finding a Claim's parts by a scan, as for an 837, would limit a `transaction` Bundle to 16.

**Test.** In `billing/accounts.rs`, those from
`a_late_charge_is_not_paid_beside_a_replacement_that_has_it_whenever_it_was_made` on.

**Since then.** A line that repeats another is [held by the insurer](../duplicates.md), in whichever account it comes, and names
are no longer compared.
