# 304. An account's second late charge for one day is rejected

**Open.** Nothing is paid wrongly. A replacement of the first late charge can carry both.

**How it showed.** An independent check of billing sent two late charges with one `CLM01` and one day. 445b97c2 rejects
the second too.

**Cause.** Both have one name, so the second looks like a changed copy of the first.

**What was tried.** A late charge with no procedure of the first was named by its own procedures as well. Another check
then sent it again with a line left out, which gave it a third name, and a scan of $1,200 was paid twice. We undid that.
A fix must compare it with every late charge of the account.

**Test.** `a_days_second_late_charge_is_paid_and_only_once` is expected to fail.
