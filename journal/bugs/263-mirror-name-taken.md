# 263. A member's own table stopped its mirror after an upgrade

**Found by** an independent check of upgrades.

**How it showed.** A mirror of format 2 with the member's table `receipts` failed at every start.

**Cause.** Format 3 took seven names from those that members had been told were theirs.

**Fix.** Where a name is taken, the mirror's own begins with `ledgerline_`. Its place records that, as format 4, which
an earlier build refuses.

**Other ways.** Renaming the member's table would have its programs write into the mirror's.

**Test.** `it_leaves_alone_a_members_table_that_has_the_name_of_one_of_its_own`.
