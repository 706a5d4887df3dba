# 317. A mirror that started while PostgreSQL was read-only exited

**Found by** an independent reading of the mirror. A standby is read-only until it takes over.

**Cause.** That error was not among those of a server that is away. A mirror that was running did wait.

**Fix.** It now is.

**Test.** `so_does_one_whose_database_is_read_only_as_in_a_failover`.
