# 80. The documented sweep of the simulator failed

**How it showed.** 20,000 seeds found no violation, and then exited with "no seed reached swamped".

**Cause.** That event takes 16,384 undecided locks, which no run had. `make test` runs too few seeds for the check to apply, and
it had been turned off for the range with outages.

**Fix.** One seed in a thousand now crowds the locks, past the limits for a part and for a scan. One in sixteen has a slow
stopwatch, so that work is put off. No event is exempt. The range with outages is checked again, but for the few faults and
attacks, by name, that it does not draw.

**Test.** `a_seed_that_crowds_the_locks_reaches_their_limits`, in `testkit/sim/tests/simulator.rs`, and the sweep itself.

**It came back.** The two faults that were added for [bug 85](85-lost-disks-in-a-rotation.md) strike only a shard with no liar, and every run of that range has one.
So its sweep failed with no violation. They are now among those that it does not draw. The other ranges must still reach them.
