# 117. A feed whose caller was busy said that seals had stopped

**How it showed.** A feed had asked for the newest seal when its caller turned to something else for 9 s. The next call failed with "shard 0 has sealed
nothing for 12 s", though it had sealed every second. Over HTTP that error ends the stream.

**Cause.** The answer had waited, and its age was taken from when it was looked at.

**Fix.** It is taken from when the question was asked, as `status` already did. So it is for a snapshot.

**Test.** `a_feed_whose_caller_was_busy_does_not_say_that_seals_have_stopped`.

**Cost.** None.

**An independent check** read the other callers of `stoppage`. Each takes the age from when it asked.

**A second check** had four callers leave their feeds for 9 to 12 s at random moments, and froze two `watch` commands for 11 s at a time. None heard that seals had stopped.
