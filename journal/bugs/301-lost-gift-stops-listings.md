# 301. A gift that went with a lost shard stops all of a hospital's listings and its mirror

**Open.** The fix of [bug 222](222-lost-passed-for-absent.md) caused it, and an independent check found it. The hospital
refuses to name that insurer's claims until its next offer gives the key again, and a listing or a mirror passes that
refusal on.

Before, they went on by pseudonym, so that payments were posted and mirrored twice, which is worse. The cure is for a
mirror to list such claims as unreadable and read them again, and for a listing to show them as they are stored.

**Test,** expected to fail: `a_claim_without_its_gift_does_not_stop_its_hospitals_listing`.
