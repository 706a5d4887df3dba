# 145. At 150 ms, readers that wait for each other can keep a write out for over 2 s

**Open.** Nothing is lost or wrong, and the write gets in afterwards.

**How it showed.** `nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms` makes 24 writes of a key that 50 deserters a second read, beside a silent liar. It passes with its own seed, but not with all of 64:

| | seeds with a write of over 2 s | the slowest write |
|---|---|---|
| with windows, at e3deabbb | 37 | 2.65 s |
| with one quota | 5 | 2.72 s |

**Cause.** It was not traced. At that distance a wait for a key takes 800 ms, and a round that is given up 900 ms, so one of each leaves little time for a second attempt.

**Test.** `nor_do_they_at_150_ms_whatever_the_seed` is expected to fail.
