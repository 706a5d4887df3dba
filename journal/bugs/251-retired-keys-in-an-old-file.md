# 251. A client whose file names only retired keys believes them

**Open.** It is what an earlier fix left.

**How it showed.** A client that has missed several replacements in one shard counts the retired keys as that shard's
replicas. If their holders and a liar answer at the old addresses, and no honest shard answers, it takes a forged value
for true. Likewise, a replica that has not learnt of an expulsion answers that member's reads.

**Cause.** The file is the client's only root of trust, and nothing in it ever expires. To that client, the forgers look
exactly like the honest shard that its file describes.

**Other ways.** [Bug 4](04-old-charter-file.md) made a client hear two shards and follow any link that one replica
shows. No rule about answers can do more.

**To try next.** Give a fetched file an age after which it is refused, or have replicas sign with keys that they erase
each period. Both change what operators must do.

**Test.** `a_file_that_names_only_retired_keys_and_a_liar_deceives_no_client`, expected to fail.
