# 7. A true repeat was called `KeyReused`

**How it showed.** A payment was saved under an idempotency key, with no stated request. On the repeat its function failed
before it wrote, and the caller was told that the key belonged to another request.

**Cause.** The writes of a function that had stopped half-way were taken for its request.

**Fix.** Only a function that ran to its end, and read nothing, has its writes stand for its request. Any other without a
stated request is not compared at all, and ends in its own error, or in `RequestUnstated`.

**Test.** `a_repeat_whose_function_fails_is_not_called_another_request`.
