# 999. `x12 remit` took 5 KB of memory for each claim of its period

**How it showed.** An independent check saw 776 MB for 150,000 claims.

**Cause.** Each advice was kept as a structure, with its own copy of the payer and the payee, until the whole period had
been read.

**Fix.** An advice becomes its text as soon as it is read, and an 835 keeps one payer and one payee. For 30,000 claims
of one line the peak fell from 221 MB to 96 MB, of which 53 MB is an empty run's. The file had the same bytes as 0.4.0's.

**Cost.** Memory still grows with the period, by about 1.4 KB a claim, since advices are sorted and their total comes
first. `--posted` still keeps the structures, which it compares.

**Test.** None measures it. Those in `billing/remittances.rs` check the order of advices and the choice of parties.
