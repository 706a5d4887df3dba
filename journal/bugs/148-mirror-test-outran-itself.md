# 148. The test that kills mirrors kept them from ever catching up on a slow machine

**How it showed.** `killed_at_any_moment_while_claims_change_it_ends_up_exact` failed once in a full run. With three
copies of it on two cores it failed three times of three: each mirror was killed 78 to 116 times while loading, and
never completed. None had lost or changed a row.

**Cause.** The test was wrong. It shortened a mirror's life whenever that had stored anything, so a mirror made about
one step of five claims in two lives, whatever its speed. Meanwhile the test changed two claims every 100 ms. Once a
life and its check took a second, the work came faster than the test let it be done. [An earlier
failure](../mirror-receipts.md) had been put down to slow receipts, which only made the lives longer.

**Fix.** After 30 kills while loading, lives grow until the mirror is complete. The workload, the seeds, the deadline,
the kills that are required and every assertion are as before.

**It still failed on a starved machine.** It failed once in a loaded full run, just after the mirror's engine had moved to
`crates/sql`, and that output was lost. An independent check saw it pass on four cores at a load average of 85. Three
copies on two cores, at 130, all ran into the two minutes' deadline: each mirror was killed 36 to 41 times loading, and 0
to 4 times complete. None had lost a row. The test was not run before the move under that load. But by reading, a step
asks and writes the same as before, and the two builds were timed side by side, three times each:

| 100 claims, in steps of one | before the move | after, with the commands' crates not optimised |
|---|---|---|
| From the start to the first step | 180 to 205 ms | 176 to 190 ms |
| The whole, with its wait for a seal | 4.9 to 6.9 s | 4.9 to 8.6 s |
| The mirror's CPU | 0.37 to 0.41 s | 0.61 to 0.66 s |

So the deadline measures the machine. Besides, lives that have grown long shrink only by a third each time, though
a complete mirror must be killed ten times.

**A trace showed that the test was still at fault.** A mirror is complete only between the last step of one seal and the first of the next. Beside 16 busy loops on two cores, steps of five
claims stored about twice what the office added, so most kills found a step still to do. Each such kill made the next life longer, up to 51 s. Two copies of two failed, with no row lost or wrong.

**Second fix.** After 40 s a mirror runs with the default step, as users run it, and the next life of one that is found complete is at most 2 s. The workload, the seeds, the deadline, the kills that are
required and every assertion are as before. Under the same load, two copies of two passed.
