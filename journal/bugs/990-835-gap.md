# 990. A `--since` after the last period left payments out of every 835

**How it showed.** An independent check of the clients made one of its insurer's daily periods as a hospital, to
compare. The payments between that and its own last period were in no file.

**Cause.** Only overlaps were refused, and a default run began at the latest end.

**Fix.** Such a start is refused. A run with no `--since` also writes each stretch that is in no period, since 0.4.0 has
stored gaps and a first period may begin anywhere. Neither applies to a time for which an earlier release, or a
consortium before its reload, may have written 835s.

**Cost.** A member that skipped payments on purpose gets them once.

**Test.** `no_start_leaves_a_payment_out_of_all_835s` and
`after_any_runs_the_next_file_completes_all_time_and_each_can_be_written_again`.
