# 943. An asyncio feed from "now" skipped a pause before its first read

**How it showed.** An independent check of disks and clocks made a feed and an inbox, and paused the machine before
reading them. Both left out what was saved meanwhile.

**Cause.** The start was a reading of the steady clock, which was turned into the replicas' time only at the first read.

**Fix.** The start is a `Moment`, for which the client asks the replicas at once, in the background. Its own clock
measures only the wait for their answer. So a pause within that wait still moves the start, since a call that does not
block can know no better.

**Cost.** One round trip, in the background.

**Test.** `now_is_what_replicas_say_during_the_call_whatever_the_clients_clocks_have_done`.
