# 86. A member that was charged for one stall could not write a much-read record

**How it showed.** A trial change for [bug 49](49-hidden-credits.md) had an honest write turned away for 18 s. It needed no such change: a member whose part fails to reach one shard,
while someone waits for its key in another, is overdrawn for over a minute, and in that time its writes of a much-read record all failed.

**Cause.** An overdrawn member may not queue, and the abort vote that it got for that reserved nothing. So it had to find the key free, which it never was.

**Fix.** That vote reserves the keys that the part writes, like the others that turn a write away. The readers drain, and the next attempt gets the key when its grace is over.

**Test.** `a_member_that_is_overdrawn_can_still_write_a_much_read_record`.

**Cost.** A staller has one more way to reserve a key that it may write. The rests of bug 61 limit that, as they do the others.

**Found by an independent check.** They do: a staller that reserved a key in this way for 45 s kept checks of it out for 3.9 s at first, and then for about 3 s at a time.
Each member has its own allowance, so ten of them in turn kept checks out for 22 s before the rests applied to all.
