# 389. Another NPI, `CLM01` or parent took a bill out of its account

**Found by** two independent checks of billing.

| how it showed | cause | now |
|---|---|---|
| A replacement mended the NPI and restated a late charge: $1,500 for $1,350 | Only the last version's sender counted | Any version's does |
| A late charge came again under a replacement's new `CLM01`: $1,500 for $1,350 | Only the renamed claim was found by both numbers | So are the parts beside it |
| Two insurers were billed as the primary, under two NPIs: $2,400 for $1,200 | The senders had to be the same | Two 837Is need not have one NPI, nor two 837Ps with an equal line |
| A child's nights were billed to one insurer under each parent's id | Each id is a plan of its own | A dependant with one name and birthday has one set of nights in an account |

**Cost.** Two groups of physicians with one `CLM01`, code, day and charge cannot bill two insurers as the primary.

**Test.** `a_bill_stays_in_its_account_under_another_npi_or_a_new_number` and
`a_childs_nights_are_not_billed_under_each_parents_id`.
