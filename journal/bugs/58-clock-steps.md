# 58. A step of a clock hung calls, or made them conflict

**How it showed.** A step back of 30 s made 12 of 20 calls with a timeout of 2 s take 30 s. When all the replicas' clocks
stepped ahead, a running client had conflicts with no rival for 30 s.

**Cause.** Deadlines and timers were times on the wall clock. And the client looked at the replicas' clocks only every 30 s.

**Fix.** The client runs on a monotonic clock, which is set from the wall clock once. It compares the two only to notice a
suspended machine, and to tell people how far off their clock is. A transaction that fails for any reason but a stale read
has it ask for the time again, at most once a second.

**Test.** `test_a_step_back_of_the_members_clock_holds_up_no_call` and
`test_a_running_client_follows_a_step_of_the_replicas_clocks`.

**Cost.** A client that keeps losing races asks six replicas for their health each second.
