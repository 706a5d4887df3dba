# 296. A feed moved past changes in silence while its member could read only part of its prefix

**Open** for some cursors of level 1. Any other feed says so, though it does not give the changes, and says so even if
there were none.

**How it showed.** With `read = ["{member}", "insurer"]`, an insurer lost its role and regained it. Its feed never gave
what others wrote meanwhile, though it could now read that. An independent check of the fix for whole prefixes found it.
Mirrors were not affected, since they load everything again.

**Cause.** Replicas cut a page by the grants of the moment, and a feed was stopped only if no key of its prefix could be
read.

**Fix.** A cursor notes when it last moved under narrowed rights. If they have grown since, the feed ends as an expired
one does, and names the cause. A feed that did not run meanwhile misses nothing, and goes on. The note is stored only from
level 2, since 445b97c2 could not read such a cursor. At level 1 a running feed keeps it in memory, and a cursor that is
resumed within a time of narrowed rights is taken to have moved then.

**What is left** is a cursor of level 1 that moved under narrowed rights, and was stored before it had caught up with
their beginning. It has the same bytes as one that stopped there earlier, and has missed nothing. Nor can anything be
known of one that 445b97c2 has moved past the regained rights.

**Other ways.** Stopping a feed whenever rights shrink would end every feed whose grants were narrowed for good. Going
back for what was passed over would need a stretch of places for each set of rights, through splits, and would still
have to expire after the retention period.

**Test.** `a_feed_says_so_if_it_has_passed_changes_that_its_member_may_read_again`, and the three after it. The last,
`so_does_a_cursor_of_level_1_that_was_kept_while_it_was_catching_up`, is expected to fail. They replace an expected failure
that demanded the changes themselves, which no level gives.
