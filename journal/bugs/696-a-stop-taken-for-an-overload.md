# 696. A client that had been stopped took that for an overload

**Fixed.**

**How it showed.** One host of members, which lost 3.5 of 8 cores to its hypervisor, failed 3% of its calls beside shards that were well. A generator that is stopped in spells does the same on one machine.

**Cause.** The client's own absence counted as a slow round trip, and its late callers as a queue. Both cut its windows to 1, just when it had a backlog.

**Fix.** [It measures its absence, and lag cuts no window that is small](../a-client-that-stands-still.md).

**Test.** `a_client_that_stood_still_takes_that_for_no_queue_and_no_loss_unless_it_was_throttled`, the three after it, and `the_callers_lag_leaves_a_window_the_size_at_which_it_starts`.
