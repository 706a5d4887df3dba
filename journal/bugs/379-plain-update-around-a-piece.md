# 379. Plain code overwrites a joined function that runs between its read and its write

**Open.** 445b97c2 does the same. To avoid it, make both updates `@transactional` functions.

**How it showed.** An independent check of the clients gathered two coroutines in one transaction. A plain one read a key,
awaited something else, and wrote the key. A joined function updated that key meanwhile. Its update was lost in 95 of 100
calls, with no error.

**Cause.** It is a race within the caller's own function, as between two plain coroutines. A piece runs alone, but nothing
says where plain code's update begins and ends. A piece is compared only with what happens while it is open.

**Why the client cannot tell.** It is given a read, a whole piece and a write, in that order. So it is by a function that
reads a key, awaits a piece, and then means to overwrite it, which must be saved.

| considered | why not |
|---|---|
| Refuse a write whose key a piece has written since it was last read | It refuses that function, which works on 445b97c2 |
| In Python, refuse only if the piece's task does not descend from the reader's | `gather` and `wait_for` move reads into tasks of their own, and a read before the `gather` is everyone's ancestor. It would miss those |

**Test.** `test_a_plain_update_keeps_one_that_is_made_within_it` is expected to fail.
