# 281. After a full disk, `watch` repeated a change, or left it on a torn line

**Found by** an independent check of the connectors.

**How it showed.** The run that met the full disk failed aloud. The next printed one change again, or straight after
half of its old line.

**Cause.** A change was printed before there was room for its cursor, and nothing took back half a line.

**Fix.** The cursor's draft is written first. If printing to a file fails, the file is cut back to where the line began.

**Test.** `a_watch_that_runs_out_of_room_leaves_no_half_line_and_resumes`.
