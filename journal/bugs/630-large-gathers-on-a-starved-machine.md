# 630. A gather of large calls could fail on a starved machine

**Fixed.**

**How it showed.** The test of 250 gathered writes and 1,000 gathered reads of 1 MiB failed in two whole runs of the suite out of two, as `Unavailable`.
It passed on an idle machine. To show it, run two copies on the same two cores, beside busy loops.

**Cause.** A starved shard that is busy with large values can be silent for a second, and the client then takes it for stuck. Its calls moved to a line of
their own, and stayed there although the shard answered again. That line had stricter rules than the main one, and saw none of what the main one served.
[Three earlier mends](../finding-out-why.md#a-gather-of-large-calls) had each added a case, and left 7 of 18 starved copies failing.

**Fix.** [One rule for every line](../one-rule-for-a-crowd.md): a call of a crowd queues again until its line is down, and chooses its line anew each time.

**Test.** `test_gathers_of_large_writes_and_reads_queue_and_none_fails`, in Python, which is no longer expected to fail, and those in `api/admission/tests.rs`.
