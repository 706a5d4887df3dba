# 305. One file could not move a night from a later bill to an earlier one

**Found by** an independent check of billing.

**How it showed.** One file replaced two interim bills, and the first replacement was rejected.

**Cause.** Since [bug 195](195-interim-bills-paid-twice.md), no two bills of an account share a night, and the later
bill still had it then.

**Fix.** Such a replacement is tried again at the end of its file, unless a later entry of its patient has failed. If a
later one for its claim has been saved, that supersedes it.

**Cost.** The results after it are printed only then. Two bills that each take a night of the other still need two
files.

**What was tried.** Putting off originals too. One then outlived its own void, which had found no claim, and $12,000 was
paid.

**Test.** `one_file_can_move_a_night_from_a_later_bill_to_an_earlier_one`.
