# 190. An 835 broke four rules of its guide

**Found by** an independent check of our assumptions. pyx12 accepts all four, since they are rules of meaning.

| was | is |
|---|---|
| A revenue code from FHIR or the shell was `HC:0120` | `NU:0120` |
| An undated line had no date | The day of its claim's first submission, by which it is priced |
| `CO-96` had no remark, which that reason demands | `LQ*HE*N130` |
| Every denial had `CLP02` 4, which means an unknown patient | Only reasons 31 to 33 |

**Cause.** The writer was checked only against pyx12.

**Cost.** A program that looks for denials by `CLP02` must look at `CAS`. An insurer's own reason that demands a remark,
such as 16, still has none, since a ruling has no place for one.

**Not changed.** `BPR01` is `I` with `NON`, which the guide keeps for `H`. But X12's answer to request for
interpretation 2228 allows `H` only if `BPR02` is 0, and that to 352 forbids `CHK` with no cheque. The other methods
need bank accounts. No pair is right for money that moves on a ledger, and this one misleads no one into waiting for a
payment.

**Test.** `an_835_has_the_codes_and_the_dates_that_its_guide_asks_for`.
