# 419. Each `x12 remit` reported all payments again, under a new trace number

**How it showed.** An independent check ran it twice with no flags, and posted $2,400 for one payment of $1,200.

**Cause.** The period ran by default from the ledger's start to now, and the trace number is a digest of the period.

**Fix.** `x12::Remit` keeps each member's periods in its own `request` table. It starts where the last one ended, writes
an exact period again, and refuses any other overlap.

- A period is saved before its file is written, and marked afterwards. One with no mark goes into the next file too,
  under its own trace numbers. Saving only before would lose an 835 in a crash, and saving only afterwards would
  renumber one.
- The transaction that saves a period checks that no series has grown since it was read. Of two programs at once, the
  second starts again, and finds the first one's period.
- The 835s are made before their period is saved, so one that cannot be made takes up no time.
- `--with` has a series for each member. One series for all would make an insurer that writes 300 files a day read
  100,000 records a year for each of them.
- A loaded consortium begins new series, and its payments bear the time of loading. So the default period is refused
  there until `--posted` has been run.

**What else was considered.** A file beside the key would not be shared by two machines. Encrypted notes would be lost
with a keyring, and the next 835 would then repeat everything without a word. A way round the memory for an expelled member
was built and removed, since the replicas turn such a member away altogether.

**What is left.** Earlier releases remembered nothing, so the first run after the upgrade needs `--since` one last time.

**Tests.** `billing/periods.rs`, `a_period_is_an_earlier_one_exactly_or_overlaps_none` and
`a_lost_payment_that_is_made_again_is_remitted_once`.
