# 266. A create passed for the repeat of a put

**Found by** an independent check of the clients.

**How it showed.** It was told that it was saved, though nothing had checked that the key was free.

**Cause.** The digest covered only the writes, in which a create is a put.

**Fix.** From level 2 the record has a second digest, of the keys that were created.

**Other ways.** Expected versions stay out of the request, and a put may repeat a create. A caller that is in doubt
reads again before it retries, and to call that another request would have it pay twice.

**Test.** `a_create_is_no_repeat_of_a_put_and_no_key_is_empty`.
