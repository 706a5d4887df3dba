# 94. A liar could make a copy take several times as long

**How it showed.** In the simulator a liar gave its digests at once, and withheld or delayed its pages. A full copy of 200 pages took
6.2 s where it usually took 1.3 s, and was sent half as many pages again. Delaying only the digests made it 4.4 s.

**Cause.** A copier ranked its peers by their last answer. One quick digest made up for any number of missing pages.

**Fix.** It ranks them by the longest that each has lately taken, times the answers that each owes. It also ignores a peer that it has
not asked. The same copies take 1.6 to 1.8 s.

**Test.** `a_liar_cannot_make_a_copy_take_twice_as_long`, in `testkit/sim/tests/recovery/hindering.rs`. An independent
check saw it fail without the fix, at 3.8 to 8.4 s. Its planted bug had been too mild to fail it, and was replaced.

**Cost.** An honest peer that misses one answer is asked less for the next few hundred pages.
