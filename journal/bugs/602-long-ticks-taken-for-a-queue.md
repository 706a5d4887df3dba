# 602. An idle replica with long ticks reported a queue

**How it showed.** `bench --shards 2 --rate 900 --stretch 8 --liars mixed --hostile-percent 6 --tape DIR` saved about half of its calls,
and the rest were shed. Before [the window](../reports-and-one-window.md) it saved 99.8%.

**Cause.** A replica reported the length of its tick, and of its intake threads' laps, whatever they were spent on. That command makes both
64 ms by resting, and a window shrinks at anything over 60. A smaller window shortens no rest, so the windows closed. A disk whose syncs take
as long would have done the same to a voter that worked for a sixteenth of its time.

**Fix.** A queue is only what less load would shorten. Laps and ticks leave out their rests. A tick also leaves out the disk's latency, which
is the time of the log's write beyond what its size would take at 20 MB a second. So a disk that is short of bandwidth still shows as a queue,
unless it is slower than that. Then only the client's limit of 700 ms on a round trip sees it.

| one run each, on four shared cores | saved | median |
|---|---|---|
| before, for 24 s | 52.3% | 1.66 s |
| after, for 56 s | 99.88%, and the rest were conflicts | 208 ms |

A real overload is handled as before. On those cores, `--shards 1 --rate 3000 --surge 5 --seconds 24 --traffic even` saved 3,013 and 3,187
a second before, and 3,098 and 3,270 after, in alternate runs. No outcome was unknown. The later build had other changes too.

No run has had a slow disk, and the simulator's driver states no idle time.

**Other ways.** Leaving out all of the wait for the log would hide an overloaded disk. Taking the quickest recent sync for the latency would
take a long overload for latency too.

**Tests.** `only_the_work_in_a_tick_counts_as_a_queue`, `a_lane_that_rests_between_reads_reports_no_queue` and
`a_slow_disk_is_a_queue_only_as_far_as_the_size_of_the_write_explains`.
