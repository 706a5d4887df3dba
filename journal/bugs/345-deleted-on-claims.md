# 345. A repair that needs the room deletes damaged files on its peers' word

**Open.** It takes damage on at least four of a shard's disks at once, on disks that cannot hold the store twice.

**How it showed.** An independent check of [the fix of bug 162](162-unreadable-file.md) changed one byte on each of six
disks: in `CURRENT` on three, and in one document on the others. The first three began to copy, ran short of room, and
deleted their old files. Only then did the others read that document. In one run of three, no sound copy of it was left.
Before that fix, damaged files were always deleted at once.

**Cause.** `Replica::can_be_refilled` goes by three peers' beacons, and a peer finds its damage only when it reads it.

**Not chosen.** Never to delete before the replica is ready is safe. But then one damaged file keeps a replica out for good
if its disk is over half full, which is the ordinary fault.

**Next.** Before deleting, fetch every page that is left from three peers, and store none. Digests alone will not do,
since only a page says where the next begins. It doubles the traffic of such a repair.

**Test.** `peers_that_claim_the_data_but_can_give_no_page_do_not_let_damaged_files_go` is expected to fail.
