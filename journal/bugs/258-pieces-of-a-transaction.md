# 258. Operations in one transaction interleaved, and kept their writes when they failed

**Found by** an independent check of the clients.

**How it showed.** Half of a refused Bundle was saved and paid, when the refusal was caught. A joined function that
raised kept its payment. Three gathered rulings each took the whole deductible.

**Cause.** All of them wrote straight into the attempt's one set of writes.

**Fix.** `Transaction::nest` gives a piece its own layer of writes, and its turn. `Operation::run` and `@transactional`
use it, so Rust and Python share one mechanism. Reads stay in the attempt, since the caller goes on from what a failed
piece saw.

**Other ways.** Restoring a copy of the writes would also undo what another task wrote meanwhile. Spoiling the whole
attempt would stop a caller from noting the refusal.

**Cost.** Operations in one transaction no longer share round trips. A run, which keeps its claims apart itself, calls
`perform`.

**Test.** `client/nesting.rs` and `python/tests/test_pieces.py`.
