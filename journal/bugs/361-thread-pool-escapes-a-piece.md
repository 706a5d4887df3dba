# 361. A joined Python function that raised had written, if it used a pool of threads

**Found by** an independent check of the clients.

**How it showed.** The function had a pool's threads pay through the outer transaction's handle, and then raised. Its
caller caught that, and the payments were saved.

**Cause.** A context variable says which function is running, and a pool's threads do not inherit it.

**Fix.** Nothing shows for whom such a thread works. So if a function raises, and such a thread writes or joins around it
at any time after it began, the whole call ends in `ValueError`, and saves nothing. Threads that use the function's own
handle are not affected.

**Cost.** A pool whose threads each run a joined function is refused too, if one of those raises. Our first fix allowed
that, and looked only at the moment of the raise. A second check got payments past it in both ways.

**Test.** `test_nor_has_one_that_wrote_from_other_threads`, and `test_nor_if_it_is_in_a_pool_or_they_write_late`.
