# 344. A restart forgot the room that unsealed commits need

**How it showed.** In an independent check of full disks, a member loaded data while seals were held up, until it was
refused. After each restart it could load nearly as much again, and one replica ran out of space as the seals resumed.

**Cause.** `Room` counted a part when it was logged, but not when the log was replayed.

**Fix.** Replay counts it too.

**Test.** `a_restart_keeps_the_room_that_unsealed_commits_need`.
