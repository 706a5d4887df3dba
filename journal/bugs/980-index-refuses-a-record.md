# 980. One long word stopped a mirror whose user had added an index

**Found by** an independent check of the connectors.

**How it showed.** PostgreSQL's usual index takes about 2,700 bytes. After another member wrote a longer word, no later
record arrived, and no message said which record it was.

**Cause.** Every error of the database was taken for an outage.

**Fix.** A statement that the database refuses for its values is halved until the record is found. That record is left
out, and tried again at each step. The table goes on, says that it is not `complete`, and lists the key in its place.
`--once` fails with the reason.

**What is left.** The mirror stops at over 100 such records, so that each step stays bounded. Harbor's mirror still
stops at the first.

**Test.** `a_types_name_is_taken_and_a_record_that_an_index_refuses_stops_no_other`.
