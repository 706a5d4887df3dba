# 224. A claim that named an insurer's future key stopped its inbox and its mirror

[The first check of encryption](../secrecy-check.md) saw it, and a second showed that the claim could not even be
denied.

**Cause.** Any key in the chain of charters counted as one that the client should have.

**Fix.** Only published keys count, and those before the client's own. Such a body is garbled. The list of keys is now
also read in a checked transaction: two replicas that lagged could answer with an old one, so that claims were saved
under a destroyed key. That race has no test.

**Cost.** One more read for each peer every 10 minutes.

**Test.** `a_body_that_names_a_key_which_is_yet_to_take_over_is_garbled`.
