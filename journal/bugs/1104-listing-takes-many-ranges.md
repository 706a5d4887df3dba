# 1104. A transaction's page of an index can need more than its 16 ranges

**Found by** an independent check of the fixes of bugs 971 and 972, which cause it.

**How it showed.** For a later page of ten rows, 0.4.0 asked a shard for one range. This release asks for 3 with plain
words, about 10 with a date and a UUID, and 21 with 19,800 earlier rows in another region. That was counted over HTTP,
where there is no limit. By reading, `Transaction::list` is refused as too large past 16.

**Cause.** Each stretch is a scan of its own, and another region is given no bound.

**What is left.** It is open, and has no test yet. The fixes stay, since a missing row and a leak are worse than a
refusal. Stretches that have been read to their ends could be joined into one range of the part.
