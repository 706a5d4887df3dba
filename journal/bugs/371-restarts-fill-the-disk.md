# 371. Restarts under load fill the disk of a replica that has stopped storing

**How it showed.** An independent check of the core restarted such a replica four times, at 5 MB of writes a second. Its free
space fell from 40 MiB to none, and it then exited at every start.

**Cause.** Each start frees the ballast and logs its peers' hand-overs, whatever the room. It also forgets when the disk became
exhausted, and so may apply another run of epochs.

**Fix.** An exhausted replica puts off its start until it has room, unless it has the last seal of a shard that has stopped
sealing. Only then is it needed for reads. In three runs of six restarts each, 19 to 24 MiB stayed free.

**Wrong guesses.** `SignGate::is_behind` is false during a start, so it changed nothing. And our first test failed
whatever we did, since a simulated disk forgets that it is full when its replica is killed.

**Cost.** Such a replica answers no reads after a restart, until it has room.

**Test.** `an_exhausted_replica_stores_no_more_for_being_restarted`.
