# 6. `AlreadyExists` was said of a free key

**How it showed.** Eight clients each paid, and created a remittance that only the payee may read. 11 of 80 were told that
their key was taken.

**Cause.** The client could not look, so it guessed: two stale reads in a row, with its own reads still good. But the vote
also checks the round of a credit limit.

**Fix.** The guess is gone. A replica that finds such a record there says `Reason::Taken`, and names it. The client believes
two replicas if the table is write-once. Otherwise it needs four, since a liar and two replicas that missed a delete can all
still hold the record. It then confirms what the call read, as it does for a denial.

**Test.** `a_key_that_is_free_is_never_called_taken`, `of_several_keys_that_it_may_not_read_a_member_is_told_which_is_taken`,
and `a_record_that_can_be_deleted_is_called_taken_only_on_the_word_of_four`.

**Cost.** The wire and the vote log have a new reason. Beside a liar and a replica that is out, creating a taken key that may
be deleted and may not be read can end as a conflict.
