# 992. `x12 remit --with` one's own name began a second series for everyone

**How it showed.** An independent check of the clients made that slip once. Later files had $6,000 for $3,600 paid.

**Cause.** A member is a party to all its claims, so that series overlapped every other.

**Fix.** It is refused, and such a series of 0.4.0's is never continued. If it ends after the member's other periods,
the ledger cannot tell whether its last file was posted, so the next run needs `--since` once.

**Cost.** A run with `--with` reads one more series.

**Test.** `no_start_leaves_a_payment_out_of_all_835s`.
