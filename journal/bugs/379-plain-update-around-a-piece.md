# 379. Plain code overwrites a joined function that runs between its read and its write

**How it showed.** An independent check of the clients gathered two coroutines in one transaction. A plain one read a key,
awaited something else, and wrote the key. A joined function updated that key meanwhile. Its update was lost in 95 of 100
calls, with no error.

**Cause.** It is a race within the caller's own function, as between two plain coroutines. A piece runs alone, but nothing
says where plain code's update begins and ends. A piece is compared only with what happens while it is open.

The client cannot tell the two apart. It is given a read, a whole piece and a write, in that order. So it is by a function that
reads a key, awaits a piece, and then means to overwrite it.

**Fix.** Both are refused, as `Interleaved`, and the write must move into a piece. Each layer keeps what it has read itself, and
which of those keys a piece has written since. The rule holds within a piece too. An add undoes nothing, and is allowed.

| considered | why not |
|---|---|
| Leave it, since the second function works on 445b97c2 | We did for one release. But an update was lost with no error |
| Let a read after the piece excuse the write | Another coroutine may have made that read |
| In Python, refuse only if the piece's task does not descend from the reader's | `gather` and `wait_for` move reads into tasks of their own, and a read before the `gather` is everyone's ancestor. It would miss those |

**Tests.** `test_a_plain_update_cannot_undo_one_that_is_made_within_it` and
`code_around_a_piece_cannot_write_what_it_read_before_the_piece_wrote_it`.
