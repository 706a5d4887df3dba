# 132. Three members could keep another from the outcome of an old transaction

It broke D4, and is a twin of [bug 99](99-crowded-askers.md).

**How it showed.** In the simulator, with a store that takes 100 ms to read an epoch back, a member asked about a transaction of 30 s before, and after 5 s
its outcome was still unknown. All six replicas were working.

**Cause.** Only 256 questions could wait for an epoch, whosever they were, and one member asked that many. Two others asked about eight other epochs, which
took its place in memory as soon as it had been read. Then all began again.

**Fix.** Each party may have 256 questions waiting, over all epochs. That is also less memory at worst.

**Test.** `questions_about_an_old_epoch_keep_no_one_else_from_an_outcome_in_it`.

**Cost.** A member that asks over 256 questions at once, about several old epochs, has to repeat the rest.

**An independent check** had three members ask for 400 old receipts at a time, on real processes. Another got all of 811 old outcomes, the slowest in 55 ms. The disk was not slowed.
