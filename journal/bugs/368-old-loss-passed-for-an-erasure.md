# 368. Keys that the last release gave up as lost passed for erased

An independent check of the upgrade ran `keys rotate --lost` under 445b97c2, and upgraded before any key was given back.
An 835 then lacked its account, and a sound claim could be denied.

**Cause.** That release notes only that a key is gone, and not why.

**Fix.** Each of its changes took an edition. If every one added a secret, none was an erasure or a recovery. The first
change under this release, which is a step of the upgrade, then marks all that is gone as lost.

**What cannot be known.** If any edition added no secret, it may have been an erasure, and gone keys count as erased. So
finish a recovery before upgrading.

**Test.** `a_key_that_the_last_release_gave_up_as_lost_does_not_pass_for_erased`.
