# 361. A joined Python function that raised had written, if it used a pool of threads

**Found by** an independent check of the clients.

**How it showed.** The function had a pool's threads pay through the outer transaction's handle, and then raised. Its
caller caught that, and the payments were saved.

**Cause.** A context variable says which function is running, and a pool's threads do not inherit it.

**Fix.** Nothing shows for whom such a thread writes. So if one has written around a function that then raises, the
whole call ends in `ValueError`, and saves nothing. Threads that use the function's own handle are not affected, nor are
those that each run a joined function.

**Test.** `test_nor_has_one_that_wrote_from_other_threads`, and `test_threads_can_each_run_a_function_that_may_raise`.
