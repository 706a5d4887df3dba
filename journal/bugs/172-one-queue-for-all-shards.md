# 172. Python's calls to a healthy shard queued behind those to a shard that was down

**How it showed.** An independent check of the clients gathered 20,000 writes, half of them to a paused shard. Of the
others 6,283 took over 5 s, and the slowest 16.7 s.

**Cause.** A Python client had one `Pace` for all shards, and the calls that waited out the outage held its turns.

**Fix.** A call's shards are known only once it runs. One that needs a shard which is stuck now moves to a `Pace` for that
shard, in `api/admission.rs`. If that is full, the call ends unsent, waits there, and is run again. The gateway refuses
and does not queue, and the shell's `import` is one job, so neither has such a queue.

**Other ways.** Only giving the turn back would start every queued call's timeout during a stall of a second or two, and
send them all at its end.

**Cost.** Other calls still wait for the second or so that it takes to see the outage. Calls that wait in the client's
queue at a key, and have asked the shard nothing, still hold their turns.

**Test.** `test_a_call_to_a_healthy_shard_does_not_queue_behind_an_outage`.
