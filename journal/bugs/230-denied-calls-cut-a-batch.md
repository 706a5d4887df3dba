# 230. At a distance, a few denied calls make most of a batch's other calls fail

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the clients gathered 1,000 calls at one key, over a round trip of 70 ms. With
one in twenty over its credit limit, 545 to 600 of the 950 others ended as conflicts.

**Cause, by reading.** A call that breaks a rule has the open batch sent ahead of it, and then confirms its reads while
it holds the turn. An overdraft is found only by halving the batch.

**Test.** `calls_that_break_a_rule_do_not_cut_the_batch_around_them_in_pieces` is expected to fail.
