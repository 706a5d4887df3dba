# 520. Below level 3, a new delay passes for a queue at first

**Open in part,** until the consortium raises its level. It is a regression: a272ed92's client bore such delays up to 500 ms.

**How it showed.** We caused it knowingly, by deleting the client's [estimators](../delay-or-queue.md). If round trips became over 150 ms
longer on an idle shard, a client's window fell to 1, and it shed calls as `Overloaded` for 30 to 60 s. Nothing was lost or wrong.

**Cause.** Below level 3 no replica may [report its queue](../reports-and-one-window.md), so a client has only its round trips. We had
those err towards a short queue, since a long one leaves outcomes unknown.

**Fix.** A delay that stands still for three rounds counts as distance again, and the window then returns to what was lately in flight.
A longer route, or a quorum that comes to need late clocks, now sheds none of 900 calls, where it shed over 800.
[The check](../checking-the-windows.md#a-new-delay-below-level-3) has what else was tried.

**What is left.** Learning takes a second or two. If every replica restarts and is then slow, the line is already long, and 25 of 150
calls are shed. That was 108 before the fix, and is none at level 3. A delay that adds 150 to 180 ms, and no more to any kind of
request, should still shed calls as before, since a queue stands still there too. We have not run that.

**Test.** `delays::nor_once_the_route_has_become_longer` runs at both levels. `nor_then_at_a_level_that_has_no_reports` is expected to fail.
