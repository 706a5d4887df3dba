# 284. A run that had paid ended in the error that means nothing was done

**Found by.** An independent check of the connectors.

**How it showed.** After five payments, an outage made the shell exit with 6, and Python raise `Unavailable`.

**Cause.** `Run::save` passed on the error of its last step. Only the gateway kept track of what had been saved.

**Fix.** Once anything may have been saved, its error is `Unknown`, with the last transaction.

**Test.** `a_run_that_stops_after_a_payment_does_not_say_that_nothing_was_done`.
