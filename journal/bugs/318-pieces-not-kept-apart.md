# 318. Joined functions could still pay twice, or lose a write

**Found by** an independent check of the clients, the fourth to break [the fix of bug
258](258-pieces-of-a-transaction.md).

| how it showed | cause |
|---|---|
| Two threads both paid one invoice, in 3 of 314 calls | A piece was compared with its company, and noted in it, under two locks |
| So did two tasks, if one left a look-up running | A piece that was still open at the end was never compared |
| A piece that ended late was saved unchecked, or vanished and returned success | It could still write to an attempt that had ended |
| A plain put in the middle of a piece's update was lost | It replaced only what the piece had written so far |
| A failed piece's `create` failed the transaction | That put took over its condition |
| A draft's pieces interleaved (found by reading) | A draft is never run again |

**Fix.** An attempt's layers are now one structure under one lock, in `api/layer.rs`. When the function returns, open
pieces are closed and compared, and no more writes reach the attempt. Python tells a late piece so. A write beside the
piece whose turn it is goes before that piece if they have not met, and otherwise is held until it ends. That replaces
the two special cases for puts and creates. A draft's pieces always take turns.

**Other ways.** To hold every such write would hide from a piece what a task that it awaits has written.

**Test.** `client/nesting.rs` and `python/tests/test_pieces.py`. The race of threads has no test of its own: the check
that found it saw none in 32,812 calls.

**A fifth check** found three bugs in this fix. A piece that awaited a held write read the value from before it, and its
deposit was lost. Nothing tells that from a write that merely raced, so a piece that uses a key with a held write now
fails the call, as `Interleaved`. A piece that ended just as its transaction did could raise and be saved, so `keep` now
says which happened. And a look-up that was left running made a later read clash, so a piece is now compared when it is
kept.

**A sixth** found that this last change lost an update: the piece that was left running was compared only with what came
after its starter's end. It is now compared with all since its starter began.
