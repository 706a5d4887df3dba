# 362. A shared look-up failed once the joined function that had started it raised

**Found by** an independent check of the clients. The fix that made joined functions all or nothing caused it.

**How it showed.** Another function awaited the look-up, and got "this transaction's function has ended".

**Cause.** The task inherited the first function's context, so its reads through the outer handle went to that function.

**Fix.** Such reads go to the transaction around it. Such writes are still refused.

**Test.** `test_a_look_up_outlives_the_function_that_started_it`.
