# 296. A feed moved past changes in silence while its member could read only part of its prefix

**Open** at level 1. From level 2 the feed says so, though it does not give the changes, and says so even if there were none.

**How it showed.** With `read = ["{member}", "insurer"]`, an insurer lost its role and regained it. Its feed never gave
what others wrote meanwhile, though it could now read that. An independent check of the fix for whole prefixes found it.
Mirrors were not affected, since they load everything again.

**Cause.** Replicas cut a page by the grants of the moment, and a feed was stopped only if no key of its prefix could be
read.

**Fix.** A cursor notes when it last moved under narrowed rights. If they have grown since, the feed ends as an expired
one does, and names the cause. A feed that did not run meanwhile misses nothing, and goes on. The note is made only from
level 2, since 445b97c2 could not read such a cursor.

**Other ways.** Stopping a feed whenever rights shrink would end every feed whose grants were narrowed for good. Going
back for what was passed over would need a stretch of places for each set of rights, through splits, and would still
have to expire after the retention period.

**Test.** `a_feed_says_so_if_it_has_passed_changes_that_its_member_may_read_again`, and
`at_level_1_a_feed_misses_nothing_while_its_member_may_read_only_part_of_it`, which is expected to fail.
