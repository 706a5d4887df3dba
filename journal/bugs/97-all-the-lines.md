# 97. One member could take every line, and other members' updates then failed

**How it showed.** An [earlier reading](../protocol-review.md#a-fourth-reading-retired-keys-the-waiver-and-hot-keys) had left it, and an independent check
scripted it. A member deserted writes of 300 keys of its own, and asked for a turn at each. Of 40 honest updates a second of another
record, at a round trip of 10 ms, 18% then ended as conflicts. None did without it.

**Cause.** A replica's 256 lines and 16,384 parked reads went to whoever came first. Everyone else was answered at once, and raced.

**Fix.** Beyond those, each member may have 8 lines, and 100 reads parked in a second. The same attack then failed no update.

**Test.** `a_member_that_takes_all_the_lines_or_all_the_places_leaves_others_their_turns`.

**Cost.** A hundred hostile members can have a replica keep 800 more lines, and 20,000 more reads.
