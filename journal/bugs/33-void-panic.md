# 33. A void panicked on a stale read

**How it showed.** An attempt that saw a refund and not its payment panicked with "attempt to subtract with overflow".

**Cause.** An attempt that is going to be run again may see a state that never was.

**Fix.** The subtraction saturates, and the vote sends the attempt round again. The other operations subtract only
within one record.

**Test.** `a_void_that_sees_a_refund_without_its_payment_is_run_again`.
