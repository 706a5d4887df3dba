# 230. At a distance, a few denied calls made most of a batch's other calls fail

**Open** for overdrafts by a member that may not read the balance. Only a charter from an earlier release can allow those.

**How it showed.** An independent check of the clients gathered 1,000 calls at one key, over a round trip of 70 ms. With
one in twenty over its credit limit, 545 to 600 of the 950 others ended as conflicts.

**Cause.** A call that broke a rule had the open batch sent ahead of it, and then confirmed its reads while it held the
turn. An overdraft was found only by halving the batch.

**Fix.** A denied call is treated as one whose function has failed: only its reads join the batch, and the denial stands
if that is saved. A debit that does not fit its round is held against the balance, which is read once for the batch,
and joins the reads only if it shows an overdraft.

**Cost.** A payment into the account can then abort the batch, once. The overdrafts then go by themselves, after the
others, and at a distance some end as conflicts. Our first fix fell back on halving, and beside one payer saved 2 of 190
lawful calls. Overdrafts by a member that may not read the balance are still found by halving. To have its debits go
alone would cost the lawful ones their batch, as in [bug 167](167-debits-go-alone.md).

**Test.** `calls_that_break_a_rule_do_not_cut_the_batch_around_them_in_pieces`, and
`nor_do_overdrafts_and_each_is_judged_by_the_debits_before_it`. `a_tables_rule_is_applied_to_each_call_...` had pinned
the cut, as batches of 4 and 1. It now demands one of 6, with the same results.
`nor_does_an_overdraft_by_one_who_may_not_read_the_balance` is expected to fail.
