# 93. A seed of the simulator failed by its own fault, and hid two planted bugs that nothing caught

**How it showed.** `make planted` was run whole, and said that all 297 bugs were caught. But two were caught by the same seed, 15839, in the same
words: a client had read a value that never committed. That seed failed with no bug planted.

**Cause.** The simulator was wrong. A document is stored with its digest, so a replica whose disk has altered one holds other bytes under the true
digest. A real client hashes what it decodes, and drops them. The simulator passed the value on as it was, digest and all.

So nothing had caught the two bugs, which were a hand-over that is thrown away and a check of a counter that ignores later adds.

**Fix.** Once a row has been altered, answers are encoded and decoded on their way. The random attacker has a move for each of the two bugs,
and the first 60 seeds catch both. `ledgerline-planted` no longer counts a seed that also fails without the bug.

**Test.** `a_client_takes_no_altered_document_under_its_true_digest`, in `testkit/sim/tests/recovery/altered_rows.rs`, the seed itself, and the two rows.
