# 334. A replica whose disk was full exited at every start

**How it showed.** An independent check of the core filled disks through [151](151-log-grows-in-an-outage.md) and
[152](152-empty-seals.md). The replicas exited, and again at each start, so the shard could not be read.

**Cause.** The slack was only a figure, which the log, seals and other programs could all spend. Nothing stopped a
replica from storing what its peers decided, and a start has to write several files.

**Fix.** 32 MiB of the slack is a file, `store/ballast`. A store that is spent cuts it to 12, and each start deletes it.
In the last 12 MiB, which an idle log and a start may need, a replica only answers reads. It still applies up to a run of
epochs, so the four that signed a shard's last seal all have it. No merge begins there unless it is sure to fit.

The ballast counts as part of the slack, so a disk holds as much as before. A small store on a roomy disk has none, or a
trial of 96 replicas would take 3 GiB.

**What remains.** A program that goes on writing takes what a start has freed. A write that met a full disk still ended
the process, until [439](439-exit-on-a-filled-disk.md). A start that must spill or apply more than the ballast frees needs more room,
as does a log on a volume of its own.

**Tests.** `a_shard_starts_and_reads_on_volumes_without_a_free_byte_and_writes_once_there_is_room`,
`a_replica_that_is_outvoted_until_its_volume_is_spent_waits_and_later_catches_up` and
`exhausted_disks_store_nothing_and_answer_reads_until_there_is_room`.
