# 56. A member that could only read a key kept it from being written

**How it showed.** A reader drew an id whose first leader was the liar, and split its acks three to two. It did so ten times a
second. At a round trip of 80 ms between replicas, a write of the key never got in within 30 s.

**Cause.** View 0 lasted 8 round trips and view 1 lasted 16, since the timeout was stretched first and then doubled. That is
longer than a finisher tries. So the reader counted as stuck, which is never charged and has nothing reserved behind it, and
the next such reader got in.

**Fix.** The timeout is doubled first, and then stretched to 8 round trips if it is less. View 0 gets no time at all once two
replicas have acked each decision. The slowest write then took 1.6 s, at a round trip of 100 ms.

**Test.** `a_member_that_only_reads_a_key_cannot_keep_it_from_being_written`, in `testkit/sim/tests/recovery/view_timers.rs`.
