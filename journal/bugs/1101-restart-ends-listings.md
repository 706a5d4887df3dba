# 1101. A rolling restart ends every listing of a table

**Found by** an independent check of the promises.

**How it showed.** After six restarts in turn, a listing's cursor and `snapshot.table` raised `Expired` within 17 s,
while a scan of the same snapshot still worked.

**Cause.** Holds are only in memory, and `Holds::snapshot` does not accept the snapshots that a new process rebuilds.

**What is left.** It is open, and has had no attempt and no test yet.
