# 850. A start ignored a failed sync of a moved store

**How it showed.** An independent check of file handling moved six folders to a thin volume whose pool was full for a
while. All six started with no warning and served from memory. After a reboot no record could be read.

**Cause.** The fix of [815](815-moved-folders.md) left a failed sync to the file's reader. Linux reports a failed
write-back once, to a sync, and readers see nothing.

**Fix.** A start logs the failure, writes the file over itself while its pages are still in memory, and syncs again. If
that fails it stops. An empty note, made before each sync, has the next start write the file again too. If the pages had
already been dropped, the bytes are wrong, and checksums find that as they find any damage.

**Cost.** One file is made and removed for each file that a start syncs.

**Test.** `a_start_syncs_a_moved_file_and_after_a_failure_writes_it_again_however_many_starts_later`.

**What the fix broke.** An independent check of the operator's tools found two faults before it was released. A note was
named by the inode alone, so a file of the log, on another volume, used up a table's. It now names the folder too, which
the test above checks with a hard link. And a start that was killed while it synced a write-protected file left a note
that stopped every later start. Such a file now gets its note only once a sync has failed, and the error says to make it
writable. The cost is that a kill between that failure and its note goes unnoticed. The test is
`a_start_that_is_killed_while_it_syncs_a_protected_file_does_not_stop_the_next`.
