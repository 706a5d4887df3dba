# 305. One file cannot move a night from a later bill to an earlier one

**Open.** Nothing is paid wrongly, and the file goes through if it is sent again.

**How it showed.** An independent check of billing replaced two interim bills in one file. The first replacement was
rejected.

**Cause.** Since [bug 195](195-interim-bills-paid-twice.md), no two bills of an account share a night, and the later
bill still has it then. That bug paid twice, so its fix stays.

**What was tried.** Such an entry was tried again at the end of its file. Another check showed that it then outlived its
own void, further on in the file, and $12,000 was paid. We undid that. A fix must put off the entries that depend on it
too.

**Test.** `one_file_can_move_a_night_from_a_later_bill_to_an_earlier_one` is expected to fail.
