# 5. A batched call did not list what the calls before it wrote

**How it showed.** Twenty calls each listed a ward, and admitted a patient if it had fewer than three. In a batch, all twenty
were admitted.

**Cause.** An index's rows are derived when the batch is built, so they were not among the writes that a later call sees.

**Fix.** A batch does not take a call that has read an index, or any other derived table, of a table that the batch writes.
The batch is sent, and the call runs again after it.

**Test.** `a_call_in_a_batch_lists_what_the_calls_before_it_wrote`.

**Cost.** Calls that list a table and also write it are not batched with each other.
