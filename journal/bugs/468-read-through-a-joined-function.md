# 468. Code that read through a joined function could still undo another's update

**How it showed.** An independent check repeated [379](379-plain-update-around-a-piece.md) with a `@transactional` getter in
place of the plain read. Of two increments one was lost, with no error.

**Cause.** A layer counted only the reads that it had made itself.

**Fix.** When a piece is kept, the keys that it read and did not write count as read by the code around it. Those that it wrote do
not, or two joined updates and then a plain one would be refused.

**What cannot be known.** The client does not see where a program's values go. One that a joined update returns, or that is passed
into another joined function, can still be out of date when it is written. So can one from Rust's `entry` or `read_range`, which
never show the transaction's own writes.

**Test.** `code_around_a_piece_cannot_write_what_it_read_before_the_piece_wrote_it`.
