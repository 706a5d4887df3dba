# 371. Restarts under load fill the disk of a replica that has stopped storing

**Open.** It is what is left of [bug 334](334-no-start-on-a-full-disk.md), and no fix has been built. The other five go on.

**How it showed.** An independent check of the core restarted such a replica four times, at 5 MB of writes a second. Its free
space fell from 40 MiB to none, and it then exited at every start.

**Cause.** Each start frees the ballast and logs its peers' hand-overs, whatever the room. It also forgets when the disk became
exhausted, and so may apply another run of epochs.

**What to try.** Put the start off while there is no room for the hand-overs, if it is too far behind to answer reads anyway.

**Test,** expected to fail: `an_exhausted_replica_stores_no_more_for_being_restarted`.
