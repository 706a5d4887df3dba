# 976. After an exception, a Python listing ended as if it were complete

**Found by** an independent review of the code.

**How it showed.** A loop that caught a timeout and went on ended normally, with 0 of 40 records.

**Cause.** The pages came from a generator, and Python closes one that an exception has passed through.

**Fix.** It is a class. Its native half keeps an opening that was cancelled, and the latest page until the next is asked
for.

**Test.** `test_a_listing_goes_on_after_an_exception`.
