# 941. `freeze` took a shard that was down for one that had not begun

**How it showed.** An independent check of rights froze a key from a machine whose clock was set before a region opened,
while that region was down. The command exited with 0, and the key later wrote there.

**Cause.** The machine's clock decided which shards had to confirm.

**Fix.** Every shard in the chain must confirm. A courier has no key with which to ask the time, and a revocation's
answer has none, so nothing else can be known.

**Cost.** While a new shard is pending and its replicas are not running, `freeze` waits out its timeout and exits with
6. The other shards are frozen at once, as before.

**Test.** `a_freeze_does_not_take_its_clocks_word_that_a_shard_has_yet_to_begin`.
