# 336. A long sweep of the simulator failed although every seed passed

**How it showed.** Our own sweeps of 10,000 seeds or more exited with 1, for paths that no seed had reached.

**Cause.** No run drew a full disk, or a load that fills a member's room in memory. No run with an outage raises the
level.

**Fix.** One run in 16 now fills some disks during its storm, unless it is held to a deadline. The other two paths are
no longer asked of runs that cannot draw them: scripts fill a member's room, and the first ranges raise the level.

**Test.** `some_seeds_fill_their_disks`.
