# 855. A write-protected backup could not be restored

**How it showed.** An independent check of file handling ran `chmod a-w` on a backup as an ordinary user. `restore`
failed, and left a file that failed the next try too.

**Cause.** `fs::copy` copies the mode, and the copy was then opened for writing.

**Fix.** A copy is made anew with mode 600, and written and synced through one handle.

**Cost.** None.

**Test.** `a_protected_backup_is_restored_and_served_under_a_folder_that_cannot_be_listed`.
