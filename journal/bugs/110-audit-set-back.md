# 110. On a busy machine, an audit could fail to check a sound replica

**How it showed.** `a_replica_that_has_dropped_a_record_from_a_later_page_is_named` failed once: the audit could not check two replicas, and took about two timeouts longer. No one was wrongly named.

**Cause.** This was found by reading, and the failure did not come again in 24 runs, so it may have had another. An auditor repeats a question that is slow to be answered, and a replica
cuts pages on several threads. A repeat that was done after the next page set the member's walk back, and every later page was refused.

**Fix.** A walk goes on from the page that was ordered last, and not from the one that was done last.

**Test.** `a_repeated_page_that_is_done_late_does_not_set_a_walk_back`.

**Cost.** None.
