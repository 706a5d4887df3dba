# 195. Two bills of one account were paid for the same care

**Found by.** An independent check of billing.

**How it showed.** Five nights were sent as an interim bill and again as the last one: $15,000 was paid for $7,500. A
replacement that restated a paid late charge had that paid again.

**Cause.** An interim bill's name has its frequency and first date, and nothing compared it with the other claims of its
`CLM01`.

**Fix.** `Account::admit`, a pure function, sees the account's other bills. They may share no night, bills for a period
may share no service in it, and a replacement may not add the service of a late charge that stands. Corrections by hand
and by FHIR pass it too.

**Cost.** Each 837 claim reads one more note. An interim bill or a late charge has a transaction of its own, and scans
its patient's claims to that insurer, as does any later entry of its account. A transaction has at most 16 scans.

**What else was considered.** A general rule against equal lines would refuse a second test on one day. Voiding the late
charge when a replacement seems to restate it would underpay in the same case, so the replacement is refused.

**Test.** `interim_bills_pay_each_night_and_each_service_once`, `a_late_charge_is_paid_once_and_replaces_only_itself`.
