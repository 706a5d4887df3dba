# 96. A stock of old appeals kept a key from being written

**How it showed.** An [earlier reading](../protocol-review.md#an-independent-attack) had foreseen it, and an independent check scripted it. Thirty members
that may only read a key had 240 readers of it aborted, and told only the two replicas that held them. Then they appealed one every 15 ms
to the other three, beside a silent liar. No write of the key was saved in 3.5 s, where D17 promises 2.

**Cause.** A replica heeded an appeal at once, and learned a round trip later that its transaction was over. By then the next was there.
The write's reservation kept out new readers, and not appeals.

**Fix.** If the appealed transaction is older than any wait for a key, and only reads a key that is reserved, the replica asks its peers
first. It heeds the appeal a grace later, or 8 round trips. The write's first attempt still fails, and it is saved in 0.8 s.

**Test.** `attack_42_a_stock_of_aborted_readers_is_appealed_one_after_another`.

**Cost.** Such a reader, if it is truly undecided, gets its late vote that much later, once.
