# 981. A new field during a long report blocked every reader of a mirror

**Found by** an independent check of assumptions about other software.

**How it showed.** A count of one row still waited after 20 s.

**Cause.** `ALTER TABLE` waited up to two minutes for its lock, and PostgreSQL queues later readers behind it. It then
kept the lock for the rest of the step.

**Fix.** It is a transaction of its own, which waits 100 ms in each second.

**Test.** `a_new_column_waits_for_a_report_and_holds_up_no_other_reader`.
