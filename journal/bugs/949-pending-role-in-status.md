# 949. The gateway's status gave a role that was not yet in force

**How it showed.** An independent check of files and charters amended a member's role with ten minutes' notice.
`/v1/status` gave the new role at once.

**Cause.** It read the newest version of the charter.

**Fix.** It reads the version that governs at the time which the replicas have just told.

**Cost.** None.

**Test.** `the_status_gives_the_role_that_is_in_force`.
