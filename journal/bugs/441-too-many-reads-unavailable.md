# 441. A transaction that read 100,000 keys was told to try again

**How it showed.** An independent check got `Unavailable`, where `Denied` was due.

**Cause.** The keys were counted only once they had been read, and the time was up before that.

**Fix.** An attempt counts the keys that it asks of each shard, and the first read beyond the limit is denied.

**Test.** `far_too_many_reads_are_denied_before_they_are_made`.
