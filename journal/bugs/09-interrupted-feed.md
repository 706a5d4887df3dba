# 9. Ctrl-C lost an item of a Python feed

**How it showed.** With one `KeyboardInterrupt` during each wait, 10 changes of 10 were never yielded, by that feed or from
its cursor.

**Cause.** The item left the native feed before Python ran the signal's handler, which then raised inside our own wrapper.

**Fix.** An item stays in the native feed, with the cursor from before it, until signals have been checked. The blocking
`Feed` is now the native class, so no frame of ours holds an item. What remains is in the caller: Python may run a handler
between any call's return and the storing of its result, for a signal that came in that microsecond.

**Test.** `test_ctrl_c_loses_no_item`.
