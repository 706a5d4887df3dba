# Shard verdicts on 96 machines

**The question.** Two shards hold their share of 60,000 a second. But with sixteen, a member talks to eight times as many replicas, so its batches are smaller, and more transactions cross shards and wait for the slowest of them.
Only the whole fleet can show what that costs. Does 60,000 hold for 120 s locally, through a failure and at a distance? And how high does it go?
