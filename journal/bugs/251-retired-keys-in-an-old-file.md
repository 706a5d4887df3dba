# 251. A client whose file names only retired keys believes them

**Fixed** for a file that is in use. It is what an earlier fix left.

**How it showed.** A client that has missed several replacements in one shard counts the retired keys as that shard's
replicas. If their holders and a liar answer at the old addresses, and no honest shard answers, it takes a forged value
for true. Likewise, a replica that has not learnt of an expulsion answers that member's reads.

**Cause.** The file is the client's only root of trust, and nothing in it ever expires. To that client, the forgers look
exactly like the honest shard that its file describes.

**Other ways.** [Bug 4](04-old-charter-file.md) made a client hear two shards and follow any link that one replica
shows. No rule about answers can do more.

**Fix.** Nothing kept the file up to date, so even a client that ran every day went back to its first charter at each start.
Now the shell, the gateway, the mirror, Python and `Client::open` add each longer chain to the file, before any call goes by
it. They replace it whole, behind any link, with its owner and mode, and only if it holds the beginning of that chain. The
gateway's service cannot write to `/etc`, so it has a copy of its own. The write is in the driver's task, which waits for it
once for each amendment: a thread of its own could be cut short by a command's exit.

**The limit** is a file that no client uses, or may write, through four replacements in one shard. Take two worlds. In one, no replica was ever replaced, and the file's keys are honest. In
the other, they were retired, and their holders run the same programs on other data. The client has the same file and
hears the same messages in both. It must be served in the first, so it is deceived in the second. An age limit on files
would refuse honest clients in the first world, and only shorten the second. Keys that are erased each period do not
help, since a lying operator keeps them. The second world has several faulty replicas in one shard, by that client's
charter, which is more than the promises allow.

**Tests.** `a_command_and_a_running_client_each_save_a_newer_charter_and_spoil_no_other_file`, and
`a_file_that_was_in_use_names_no_retired_keys_to_deceive_the_next_client`, which replaces the expected failure.
