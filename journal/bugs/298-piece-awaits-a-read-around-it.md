# 298. A piece is never saved if it awaits a read, made outside it, of a key that pieces write

**Open,** in part. The call ends as unavailable, and saves nothing.

**How it showed.** Two joined functions set one key, and awaited a task that read a rate through the outer transaction.
An independent check of the fix that made pieces run alone found it, and that fix caused it.

**Cause.** While pieces run in turn, a read outside them waited for the open one, which here waits for the read.

**Fix.** Such a read now waits only if a piece wrote its key in the last attempt. If one writes it after all, a third
attempt has every read wait. That mends the case that was found.

**What is left** is a read of a key that pieces do write. To answer it at once would lose the update of plain code
beside a piece, which is worse. Nothing tells such code from a task that the piece awaits.

A piece in turn cannot await a later piece either, even one that only reads. So fewer attempts now take turns: a piece
that first uses a key after the others are done with it counts as opened then, unless plain code ran meanwhile. That is the
order in which 445b97c2 ran them. Two that use a key *before* they await the later piece still fail.
The cost, as an independent check found, is that gathered pieces need not take effect in the order of their arguments.

**Not chosen.** To take the turn only at the first read of a contested key. A write cannot wait, so that needs a third kind of
attempt. And no order serves a piece that awaits another in the middle of updating their common key.

Pieces in turn also make one by one the reads that a failure had cut short, so 60 of them at 70 ms run out of time.

**Test.** `pieces_that_share_a_key_can_await_a_read_around_them_and_run_alone_in_a_draft_too`, and
`a_piece_can_await_a_read_around_it_of_a_key_that_it_writes`, which is expected to fail. So is the second case
of Python's `test_functions_that_share_a_key_can_await_another`.
