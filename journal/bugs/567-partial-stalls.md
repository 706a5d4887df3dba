# 567. A crowd's partial stalls can hold a writer up for over a fifth of the time

**Open.** Nothing is lost or wrong, and each write still ends within its limit. It is no regression.

**How it showed.** `attack_44_a_crowd_stalls_on_one_transaction_in_three` allowed 2 s of 10, and gave 2.07 s once the simulator's dice had shifted.
Its limit was moved to the mean of eight draws. Twelve draws gave up to 2.11 s, and up to 2.25 s at 1cb37133. An independent check put the limit on
each draw back. No one has traced what makes a draw slow.

**Test.** `partial_stalls_hold_the_victim_up_for_under_a_fifth_of_the_time_in_every_draw` is expected to fail.
