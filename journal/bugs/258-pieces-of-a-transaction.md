# 258. Operations in one transaction interleaved, and kept their writes when they failed

**Found by** an independent check of the clients.

**How it showed.** Half of a refused Bundle was saved and paid, when the refusal was caught. A joined function that
raised kept its payment. Three gathered rulings each took the whole deductible.

**Cause.** All of them wrote straight into the attempt's one set of writes.

**Fix.** `Transaction::nest` gives a piece its own layer of writes. Pieces run side by side, and if one has used a key
that another wrote, the attempt runs again with them in turn, on what it has read. `Operation::run` and `@transactional`
use it, so Rust and Python share one mechanism. Reads stay in the attempt, since the caller goes on from what a failed
piece saw.

**Other ways.** Restoring a copy of the writes would also undo what another task wrote meanwhile. Spoiling the whole
attempt would stop a caller from noting the refusal. The first fix always ran pieces in turn, and an independent check
broke it: 80 gathered pieces timed out at a round trip of 70 ms, plain code beside a piece lost an update, and work that
outlived its piece lost its writes.

**Cost.** A function whose pieces share keys runs twice. A run, which keeps its claims apart itself, calls `perform`.

**Test.** `client/nesting.rs` and `python/tests/test_pieces.py`.

**A third check** found that a put beside a piece removed that piece's `create` of the same key, condition and all, so a
guarded payment was made twice. The condition now stays. `test_nor_does_it_lift_the_condition_of_a_create` shows it.
