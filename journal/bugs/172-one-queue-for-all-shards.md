# 172. Python's calls to a healthy shard queue behind those to a shard that is down

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the clients gathered 20,000 writes, half of them to a paused shard. Of the
others 6,283 took over 5 s, and the slowest 16.7 s.

**Cause.** A Python client has one `Pace` for all shards, and the calls that wait out the outage hold its turns.

**Test.** `test_a_call_to_a_healthy_shard_does_not_queue_behind_an_outage` is expected to fail.
