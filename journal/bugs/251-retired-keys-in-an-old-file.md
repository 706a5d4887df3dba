# 251. A client whose file names only retired keys believes them

**Open.** It is what an earlier fix left.

**How it showed.** A client that has missed several replacements in one shard counts the retired keys as that shard's
replicas. If their holders and a liar answer at the old addresses, and no honest shard answers, it takes a forged value
for true. Likewise, a replica that has not learnt of an expulsion answers that member's reads.

**Cause.** The file is the client's only root of trust, and nothing in it ever expires. To that client, the forgers look
exactly like the honest shard that its file describes.

**Other ways.** [Bug 4](04-old-charter-file.md) made a client hear two shards and follow any link that one replica
shows. No rule about answers can do more.

**Why no fix is possible.** Take two worlds. In one, no replica was ever replaced, and the file's keys are honest. In
the other, they were retired, and their holders run the same programs on other data. The client has the same file and
hears the same messages in both. It must be served in the first, so it is deceived in the second. An age limit on files
would refuse honest clients in the first world, and only shorten the second. Keys that are erased each period do not
help, since a lying operator keeps them. The second world has several faulty replicas in one shard, by that client's
charter, which is more than the promises allow.

**Test.** `a_file_that_names_only_retired_keys_and_a_liar_deceives_no_client`, expected to fail.
