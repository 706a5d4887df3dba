# 100. `watch --from 10m` skipped changes on a machine whose clock was ahead

**How it showed.** An independent check looked for twins of [bug 57](57-clock-beside-four.md). With its clock an hour ahead, `watch --from 10m --once` showed
nothing of what had just been saved, and exited with 0. A cursor that it kept would have skipped the next 50 minutes too.

**Cause.** The age was taken from the machine's clock as the arguments were parsed, before the client could correct it.

**Fix.** It is taken from the replicas' time.

**Test.** `a_watch_from_some_time_ago_misses_nothing_on_a_machine_whose_clock_is_ahead`.
