# 363. Thousands of joined functions took quadratic time

**Found by** an independent check of the clients. The fix that made pieces run as if alone caused it.

**How it showed.** 1,000 took 0.19 s, 4,000 took 1.9 s, and 8,000 ended as unavailable.

**Cause.** Each piece was compared with everything that had happened since it began.

**Fix.** `Company` keeps that by key.

**Test.** `a_company_finds_just_the_clashes_that_comparing_every_pair_would`, and
`test_thousands_of_them_can_be_gathered`.
