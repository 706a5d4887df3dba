# 65. Stallers on skewed keys fail up to a tenth of honest calls

**How it showed.** `bench --shards 3 --members 256 --rate 1450 --traffic zipf-stalls` ended 10 and 12% of the honest calls as conflicts. Its control saved all.

**Cause.** The hottest key takes 100 updates a second, so a stall of one grace puts 20 calls in its line, and each of those holds a second key. A member is
charged only after it has stalled, so each hostile one gets at least one stall. In the simulator only the stalls that withhold a part did harm.

**Open.** Until the grace is over, a part that is withheld looks like one that is slow. To end it sooner would let the liar and one slow link abort honest
transactions. At a round trip of 70 ms the simulator showed stallers doing no more harm than the same calls did when they were seen through: a key then takes only
a few updates a second, and it is the skew that fails calls.

**Test.** `stallers_on_skewed_keys_fail_no_more_calls_than_honest_members_would` was expected to fail. Its control saves every call, and stallers cost about 1%.

**What failed.** Over three simulated runs of 20 s, 653 of 37,822 honest calls failed. With overdrawn members refused every key that others use, 550 did, and the same
with no allowance of lock time at all. That points at the stalls which come before any charge. Neither change was kept, since both fall as hard on an honest member
that has been charged for an outage. The changes for [bug 64](64-much-read-record.md) made no difference here.

**Under shard verdicts.** The test passes, with all 3,442 calls saved. It has one shard, where a part that is withheld from some replicas is now fetched. A part
that is withheld from a whole shard still holds its keys elsewhere for the grace, so the cause remains for calls across shards.
On two shards, with stallers that all do that, 96.9% are saved: `nor_do_they_where_a_part_can_be_withheld_from_a_whole_shard` is expected to fail.
On three shards 97.6% are. With the five ways of stalling mixed, all are.

**Tried with [one quota](../one-quota.md#turns).** To end the waits of parts that finishers ask for saved 95.6% if they end at 100 ms, and 98.2% at 20 ms, against 96.7%. It is still open.

**Tried with [fewer defences](../fewer-defences.md).** To give up a lacking part one wait after finishers ask passes the test. But it aborts an honest part that is a little late, so the grace binds.

**Tried again.** With [parts offered at any distance](145-queued-readers-at-150-ms.md), 95.6% are saved, against 94.8% just before. A part that would wait for one that three replicas are known to lack was then
voted down at once, to free its other keys. The very same share was saved, so the rule seems never to have applied, and it was not kept.
