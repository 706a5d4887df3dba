# 160. One member can fill a shard's disks, and stop everyone's writes

**Open.** No fix has been tried yet.

**How it showed.** In an independent check of authority, one hospital put values of 500 KB until it was refused. An
insurer could then enrol no one.

**Cause.** `Room::takes` does not look at the author.

**Test.** `a_member_that_writes_until_it_is_refused_leaves_room_for_others` is expected to fail.
