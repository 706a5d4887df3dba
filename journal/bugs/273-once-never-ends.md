# 273. `watch --once` and `mirror --once` could go on for ever

**Found by** an independent check of the clients.

**How it showed.** The first did while changes came faster than they were read, and the second while another mirror of
its database took every step first.

**Cause.** Each ended on something that need never happen: an epoch with no news, or a step of its own.

**Fix.** Each ends once it has passed the epoch in which it began, whoever took it there. So does the gateway's feed
with `once`.

**Test.** `a_feed_with_an_end_reaches_it_although_there_is_always_more` and `once_ends_when_a_twin_has_done_its_work`.
