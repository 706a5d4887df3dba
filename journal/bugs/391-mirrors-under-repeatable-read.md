# 391. Two mirrors did not take turns if PostgreSQL's default isolation was stricter

**Found by** an independent check of the mirror.

**How it showed.** Beside a running mirror, 6 of 26 runs of `mirror --once` ended with "could not serialize access".

**Cause.** A turn is a lock on one row. Above read committed, the one that has waited for it fails.

**Fix.** Each transaction asks for read committed. A setting of the session would not hold behind a pooler.

**Test.** `so_they_do_whatever_the_servers_default_isolation_is`.
