# 978. Behind a pooler, mirrors wrote rows into each other's tables

**Found by** an independent check of assumptions about other software.

**How it showed.** Two mirrors reached one database through PgBouncer in transaction mode. Each table said `complete`
with about ten of its 25 records, and fifteen of the other's.

**Cause.** The driver names its prepared statements by a counter, so on another session a name meant another mirror's
statement. The session's timeouts were lost in the same way.

**Fix.** A connection leaves nothing in the session. Statements are unnamed, each runs inside a transaction, and
settings are local to that.

**Cost.** PostgreSQL parses each statement anew, which is one more round trip for up to 1 MiB of rows.

**Test.** `mirrors_share_a_session_behind_a_pooler_and_leave_nothing_in_it`, with a real PgBouncer.
