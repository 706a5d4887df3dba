# 164. A replica that loses an empty marker file exits at every start

**Open.** No fix has been tried yet.

**How it showed.** An independent check of the core removed the file `owner-...`, or the log's `mark-...`, as a file
system's repair can.

**Cause.** `DataFolder::check_owner` refuses data with no owner, although the signed marks show whose it is.
`check_marks` refuses a log with no mark, which it could take for a damaged one.

**Test.** `a_folder_that_has_lost_its_owners_file_is_still_its_owners` is expected to fail.
