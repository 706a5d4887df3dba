# 368. Keys that the last release gave up as lost passed for erased

An independent check of the upgrade ran `keys rotate --lost` under 445b97c2, and upgraded before any key was given back.
An 835 then lacked its account, and a sound claim could be denied.

**Cause.** That release notes only that a key is gone, and not why.

**Fix.** Each of its changes took an edition. If every one added a secret, none was an erasure or a recovery. The first
change under this release, which is a step of the upgrade, then marks all that is gone as lost.

**What cannot be known.** If any edition added no secret, it may have been an erasure. Under that release, these two
histories leave keyrings and lists that differ only in their random keys, and it keeps no other record:

| history | editions | secrets held | gone | the first secret was |
|---|---|---|---|---|
| `rotate`, `rotate`, `forget --before` | 3 | the second | the first | erased |
| `rotate`, the keyring is lost, `rotate --lost`, and a `recover` that brings nothing | 3 | the second | the first | lost |

Such keys count as erased, which is what that release called both. To call them lost would refuse the 835s of every member
that has ever erased, until it had given up each of its counterparties. A later `recover` still opens those claims.

**Test.** `a_key_that_the_last_release_gave_up_as_lost_does_not_pass_for_erased`.
