# 521. Hostile members could fill a finisher's window on inquiries

**How it showed.** An independent check had 32 members send 500 decoys a second to two shards, at a round trip of 10 ms.
Each was held in one shard, and cited a made-up version in the other. A write behind a deserted transaction then waited
680 ms, and not 49. If a part of that was withheld, it waited 825 ms, and not 220. In 5 s replicas gave up on
transactions as stuck 1,086 times, although both shards were healthy, and a stuck transaction is charged no lock time.

**Cause.** A replica answered a finisher at once if a part waited for a key, but said nothing for 450 ms if it abstained.
Such inquiries filled [the window](../late-messages.md), and the newest go first, so later decoys buried the one that
mattered. Their 450 ms also counted as the time that verdicts take.

**Fix.** A replica that has no other answer for a finisher says `Blocked`, whatever the reason. So the window measures
the link and the replica, which an author cannot slow, and a blocked transaction's time is not learned from. The same
runs gave 51 and 223 ms, and none was stuck.

**Test.** `inquiries::decoys_that_replicas_abstain_on_do_not_keep_a_finisher_from_asking`, and the two after it.
