# 396. A restore that was interrupted kept its share of the disk for good

**How it showed.** An independent check of the operator's tools stopped `backup restore`, and then started the replica. That copied
from its peers beside the half-made store, which nothing deleted, and so stayed full.

**Cause.** Only the next restore knew of the folder `unfinished`.

**Fix.** A restore's draft is named as [damaged files](162-unreadable-file.md) are. So the replica deletes it once it is ready, or
as soon as it needs the room and its peers can refill it. A restore still deletes an earlier release's `unfinished`, which an
independent check found that we had dropped.

**Test.** `a_replica_deletes_what_an_interrupted_restore_has_left`.
