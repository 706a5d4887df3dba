# 154. Two replicas that boot with early clocks stop the other four

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core restarted a shard with two clocks an hour ahead, and 8 s later with
all of them right. The four that had always been right went on catching up, and reads and writes failed.

**Cause.** `start_rules::fence` takes the second latest of the peers' own clocks, and a fence is never lowered.

**Test.** `nor_do_two` is expected to fail. It is in `clocks_ahead.rs`, beside a control with one early clock.
