# 296. A feed moved past changes in silence while its member could read only part of its prefix

**How it showed.** With `read = ["{member}", "insurer"]`, an insurer lost its role and regained it. Its feed never gave
what others wrote meanwhile, though it could now read that. An independent check of the fix for whole prefixes found it.
Mirrors were not affected, since they load everything again.

**Cause.** Replicas cut a page by the grants of the moment, and a feed was stopped only if no key of its prefix could be
read.

**Fix.** A feed notes when it last moved under narrowed rights. If they have grown since, it ends as an expired one does,
and names the cause. It does so even if there were no changes to miss. A feed that did not run meanwhile goes on.

A cursor with no such note, as 445b97c2 stored them, is presumed to have moved under the rights of the time that it has
reached, if that is of level 1. While that build could still be running, the note was left out wherever that was true.

**A wrong guess.** We first stored no note at level 1, and relied on the presumption. That was wrong both ways while a feed
was catching up. One that was behind the beginning of its narrowed rights skipped changes in silence. And an independent
check found that one which was passing through a past suspension expired, although it had missed nothing.

**Cost.** Nothing can be known of a cursor that 445b97c2 stored. Within a time of narrowed rights it expires, and
anywhere else it goes on. An independent check found that the same needless expiry meets a cursor of ours that starts at such a
time, if it is stored before its first page by a client whose charter file is older than that time. It can be started anew. To
mend that, opening such a feed would have to wait for the replicas, and so fail in an outage.

**Other ways.** Stopping a feed whenever rights shrink would end every feed whose grants were narrowed for good. Going
back for what was passed over would need a stretch of places for each set of rights, through splits, and would still
have to expire after the retention period.

**Test.** `a_feed_says_so_if_it_has_passed_changes_that_its_member_may_read_again`, and those after it in `rights.rs`. They
replace an expected failure that demanded the changes themselves, which no level gives.
