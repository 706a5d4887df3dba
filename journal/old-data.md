# Old data

**The question.** Every run so far has mostly read what it had just written. Does one shard hold 10,000 parts a second for 30
minutes, under attack and through full merges, when its store is ten times its memory and a fifth of the calls read old
documents? Does the audit finish? How do a read, a merge, a restart, a backup and a rebuild grow with the store? One machine
has neither the disk for six such stores nor the idle cores, so this takes six VMs for replicas and two for members.
