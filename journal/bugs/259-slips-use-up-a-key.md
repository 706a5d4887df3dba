# 259. An empty key, or a function that was not awaited, passed for a saved request

**Found by** an independent check of the clients.

**How it showed.** A second payment with the key `""` was called already saved. An asyncio function that returned a
coroutine was saved with nothing done, and used up its key.

**Cause.** Each guard was in only some of the interfaces.

**Fix.** The Rust client refuses an empty key, and both Python clients refuse a result that is still to be awaited.

**Test.** `a_slip_does_not_use_up_an_idempotency_key`.
