# 630. A gather of large calls can fail on a starved machine

**Open in part.**

**How it showed.** The test of 250 gathered writes and 1,000 gathered reads of 1 MiB failed in two whole runs of the suite out of two, as `Unavailable`.
It passes on an idle machine. To show it, run two copies on the same two cores, beside four busy loops.

**What is mended.** [The entry on finding out why](../finding-out-why.md#a-gather-of-large-calls) has three ways in which a call of a crowd was not queued again.
Before those mends, 5 of 6 starved copies failed. After them, 7 of 18 did.

**What is left.** A starved shard that is busy with large values can be silent for a second, and the client then takes it for stuck. Its calls move to a line of
their own, where they keep to their timeout, as in an outage. They stay there although the shard answers again. Every failure that we traced afterwards was in that line.

**The likely fix,** which is not built: when such a call ends unsaved and its shard is no longer stuck, it goes back to the main line.

**Test.** `test_gathers_of_large_writes_and_reads_queue_and_none_fails`, in Python, may fail with `Unavailable`. That depends on the machine, so it may also pass.
Its load and its assertions are unchanged, and a conflict or a wrong value still fails it.
