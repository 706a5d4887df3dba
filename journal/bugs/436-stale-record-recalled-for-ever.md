# 436. A cached record that made its call run out of time was given to every later call

**How it showed.** In an independent check, a function read a setting and was slow for its old value. Six calls in a row got that
value and ran out of time, over 24 s, though it had been replaced.

**Cause.** Only a vote or a check shows a cached record to be stale, and a call that is late asks for neither.

**Fix.** A call that ends in any way without the replicas confirming its reads drops all that its attempts took from the cache.
That includes one that its caller cancels.

To drop them after each failed attempt was considered. The next attempt reads afresh, and by comparing that with the cache the client
learns which records others change. Without that, it would trust a busy record again after each conflict.

**Test.** `a_cached_record_that_makes_a_call_run_out_of_time_is_not_given_to_the_next`.
