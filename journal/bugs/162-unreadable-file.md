# 162. One unreadable file makes a replica exit at every start

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core damaged one blob file's extent. The replica exited within 4 s of
each of 8 starts. With the same file reading as zeros, it refilled its store.

**Cause.** The store's `classify` takes only a failed checksum or a missing file for damage.

**Test.** `a_file_that_cannot_be_read_is_damage` is expected to fail.
