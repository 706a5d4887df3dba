# 535. One member's held seals could keep a disk full

**How it showed.** An independent check found that a replica whose disk was rationed went on holding a listing's seal.

**Cause.** A held seal keeps every row that has been replaced since. Holds were ended only once the disk was *spent*. But a replica rations members before
that, and then votes for no new data, so the disk stops filling short of it. Any member could then keep it so for 4 hours, with one request in 15 minutes.

**Fix.** Holds end as soon as the disk is rationed. The space comes back as the store merges its tables.

**Test.** `a_disk_holds_nothing_once_it_is_rationed`.
