# 520. Below level 3, a new delay passes for a queue

**Open,** until the consortium raises its level. It is a regression: a272ed92's client bore such delays up to 500 ms.

**How it showed.** We caused it knowingly, by deleting the client's [estimators](../delay-or-queue.md). If round trips become over 150 ms
longer on an idle shard, a client's window falls to 1, and it sheds calls as `Overloaded`. That lasts until the delay has ended, or has
passed for distance, which takes 30 to 60 s. Nothing is lost or wrong.

**Cause.** Below level 3 no replica may [report its queue](../reports-and-one-window.md), so a client has only its round trips. We had
those err towards a short queue, since a long one leaves outcomes unknown.

**Test.** `nor_at_a_level_that_has_no_reports` is expected to fail.
