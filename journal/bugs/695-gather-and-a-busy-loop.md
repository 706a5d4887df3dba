# 695. A gather failed if its own event loop was busy for three seconds

**Fixed.**

**How it showed.** `test_a_gather_waits_its_turn_and_a_run_resumes_where_it_was_stopped` ended in `Unavailable`, as `Late`, in one whole run of three.

**Cause.** Python's event loop polls the calls. It starts every task of a gather before it comes back to the first, which takes seconds for 20,000 on a busy
machine. The first 256 had their turns by then, and ran out of time. They were to queue again only if the line had served a call in the last 5 s, and a client
that had been idle had served none. That run left no trace, so we inferred this. A loop that sleeps for 3.5 s in a gather of 399, after 3 idle seconds, fails exactly 256 with the same error.

**Fix.** [Time alone no longer shows that a line is down](../one-rule-for-a-crowd.md).

**Test.** `test_a_gather_outlasts_an_event_loop_that_is_busy_for_over_a_timeout`, in Python.
