# 298. A piece that awaits a read outside itself is never saved, if pieces share keys

**Open.** It is what an earlier fix left.

**How it showed.** Two joined functions set one key, and await a task that reads through the outer transaction. Each
call ends as unavailable, and saves nothing. An independent check of the fix that made pieces run alone found it, and
that fix caused it.

**Cause.** While pieces run in turn, a read outside them waits for the open one, which here waits for the read.

**Other ways.** Without that wait, plain code beside a piece lost an update, which is worse.

**To try next.** Have such a read wait only if the first attempt saw a piece write its key.

**Test.** `a_piece_that_runs_in_turn_can_await_a_read_around_it`, expected to fail.
