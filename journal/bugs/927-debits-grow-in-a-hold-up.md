# 927. Unsealed debits grew for as long as seals were held up

**How it showed.** Independent checks of the core and of growth read that an account takes 60 bytes for each 4 ms with a debit, and that each applied epoch, and some votes, went through them all.

**Cause.** Debits stay counted until their epoch is applied, even when their transactions are spilled.

**Fix.** An account keeps at most 2,048 slices. Older ones are joined into later ones, to at most a sixteenth of their age, which can count too much but never too little. An applied epoch
takes only its own from the front. Memory still grows with the number of accounts that have a credit limit and an unsealed debit.

**Cost.** During a hold-up, a round may be charged for a little more than its own debits, and so end sooner.

**Test.** `a_long_hold_up_leaves_few_slices_which_never_count_too_little_nor_much_too_much`.
