# 342. A full shard left outcomes unknown while it still had room to refuse

**How it showed.** An independent check of [334](334-no-start-on-a-full-disk.md)'s fix left a shard 25 and then 19 MiB.
Writes ended as unknown, and one across two shards kept its locks in the healthy one. Before, they had been refused.

**Cause.** A replica took in no transaction from 26 MiB down, even while its seals kept up and its log was pruned.

**Fix.** That rule holds only while seals are held up, and sealing goes on until 12 MiB are free. Below that a shard is
as good as down to writers, since a refusal that other shards can rely on has to be logged.

**Test.** `a_shard_that_still_seals_refuses_clearly_to_the_end_of_its_slack`.
