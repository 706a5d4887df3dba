# 271. Python calls stopped other threads and the event loop in an outage

**Found by** an independent check of the clients.

**How it showed.** A hospital's first key for an insurer froze the process for 4 s. Opening a feed stopped the loop for
5 s.

**Cause.** Both asked the replicas from a plain function.

**Fix.** Keys are turned into stored ones inside the call that uses them. A write that would have to wait is put off
until the next call that can. An asyncio feed opens in its first `next`, as of the moment at which it was made.

**Cost.** Three plain functions can still wait, without the interpreter's lock: `reference` and `revealed`, which now
have forms to await, and the `cursor` of a feed that is yet to open.

**Test.** `test_no_call_holds_up_the_event_loop_while_it_waits`.
