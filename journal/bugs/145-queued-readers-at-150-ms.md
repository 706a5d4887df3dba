# 145. At 150 ms, readers that wait for each other can keep a write out for over 2 s

**Open.** Nothing is lost or wrong, and the write gets in afterwards.

**How it showed.** `nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms` makes 24 writes of a key that 50 deserters a second read, beside a silent liar. It passed with its own seed, but not with all of 64:

| | seeds with a write of over 2 s | the slowest write |
|---|---|---|
| with windows, at e3deabbb | 37 | 2.65 s |
| with one quota | 5 | 2.72 s |

**Cause.** A trace of 47 seeds showed two kinds of slow write. In the slower, three replicas voted yes, and two waited for a split reader until their 800 ms were up. The three then waited 900 ms for a fourth yes.

**Mended in part.** [That wait is now 300 ms](142-split-rounds.md). Seeds 1 to 105 pass, and seed 106 has a write of 2.32 s, which was not traced. With waits of 4 round trips in every round, all 127 passed.

**Test.** `nor_do_they_at_150_ms_whatever_the_seed` is expected to fail. It is a slow test.

Since [parts are no longer repeated blindly](169-narrow-uplink.md), the first test's own seed shows the bug too, with 2.38 s. So it is
expected to fail, and `nor_do_they_at_150_ms_with_the_first_seeds` keeps its bound. That change only moves the bug among the seeds:

| of seeds 1 to 96 | with a write of over 2 s | median of the slowest writes | the slowest |
|---|---|---|---|
| at 66359abf | 2 | 1.64 s | 2.66 s |
| after that change | 2 | 1.63 s | 2.31 s |

Three other rules for asking a silent replica during a part's grace were tried. Always asking passed that seed, and failed four
other tests. Asking if it is known to be slow, or if any peer has answered, did not pass it.
