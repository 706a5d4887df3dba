# 615. `mirror --once` left its tables at different moments

**How it showed.** An independent check mirrored a table of 900 records beside an empty one, with `--batch 1 --once`. The
command said "complete as of 09:39:21", but the second table was as of 09:39:26. Each was exact by itself, but a join of
the two was of no moment that the ledger ever had. With the default batch, any first fill of over 20,000 records could
end so.

**Cause.** A listing stays at the seal where it began, while the other tables follow the feed. The mirror counted as
complete as soon as each table was, and gave the earliest of their times.

**Fix.** The tables together are complete only when their epochs are equal, so `--once` takes a further step.

**Test.** `tables_that_are_mirrored_once_end_at_one_moment`.
