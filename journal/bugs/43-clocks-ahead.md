# 43. Clocks that were briefly ahead stopped all writes

**How it showed.** All six clocks were an hour ahead for 5 s. Every write then ended as a conflict for an hour, and `status` exited with 0.

**Cause.** A shard closes every epoch that its median clock has passed, and only steps back were noticed.

**Fix.** A replica holds its wall clock against its uptime, which counts suspensions too. After a leap it counts on from where it
was. It follows the leap once three peers show that time, or it finds itself behind what it has closed, or the leap has lasted
five minutes and as long as it is large.

A replica that *starts* with its clock an hour ahead sees just what it would after an hour's outage, in which it must close that
hour. No rule can tell the two apart, so for that case `status` names the shard and exits with 6.

**Test.** `shell::leaps`, on real processes, and the tests of `server/clock.rs`.

**Cost.** If all six clocks are rightly set ahead together, the shard stays behind until the leap is followed, or three replicas
are restarted. Clients correct for that, but a transaction across two shards that disagree on the time fails meanwhile.

**Found by an independent check.** After any step back a replica is behind what it has closed, so it followed whatever leap came next.
It now asks that of the latest time that it has believed: `a_source_that_is_behind_and_then_ahead_is_not_followed`.
The Python test of a step of the replicas' clocks failed beside this fix, since they no longer followed it. They now make it in strides of 0.3 s.
