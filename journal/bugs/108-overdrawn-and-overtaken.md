# 108. Readers could overtake an overdrawn member's write again and again

**How it showed.** In a scripted attack on [the fix for bug 107](107-overdrawn-in-part.md), members that only read a key, and a liar, kept an overdrawn
member from writing it for 3.5 s and 15 attempts. The promise is 2 s. It was the same before that fix.

**Cause.** Such a write holds no key while it is held back. A later reader that is shown to two replicas has it aborted, and its keys were reserved only at those two.
The next attempt was overtaken at two others, and a reservation lapses after a second.

**Fix.** A write that was held back because its author is overdrawn, and is then aborted, has its keys reserved wherever it was held back.

**Test.** `nor_can_readers_overtake_it_at_one_pair_of_replicas_after_another`. Over 96 variants of the attack, the write now takes at most 0.9 s where
replicas are close, and 1.6 s at a round trip of 60 ms.

**Cost.** If an overdrawn member's write is aborted for another reason, and not tried again, readers of its keys are turned away for a second. A hostile
writer could already have that, and the rests limit it as before.

**Tried.** Having the readers in its way finished sooner, when it may not queue behind them, did not shorten the worst case.
