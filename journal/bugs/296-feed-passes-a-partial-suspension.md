# 296. A feed moves past changes while its member may read only part of its prefix

**Open.** It is what an earlier fix left.

**How it showed.** With `read = ["{member}", "insurer"]`, an insurer loses its role and regains it. Its feed never gives
what others wrote meanwhile, though it may now read that. An independent check of the fix for whole prefixes found it.
Mirrors are not affected, since they load everything again.

**Cause.** Replicas cut a page by the grants of the moment, and a feed is stopped only if no key of its prefix could be
read.

**Other ways.** Stopping it whenever rights shrink would end, for good, every feed whose grants were narrowed for good.

**To try next.** Note in the cursor the epoch at which rights shrank, and fail with a place to restart from when they
grow again.

**Test.** `a_feed_misses_nothing_while_its_member_may_read_only_part_of_it`, expected to fail.
