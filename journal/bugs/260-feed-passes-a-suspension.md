# 260. Feeds and mirrors moved past changes while their member's rights were withdrawn

**Found by** an independent check of amendments.

**How it showed.** After its role was changed and restored, a hospital's mirror said that it was complete, with 0 of 5
payments.

**Cause.** Replicas cut a page by the grants of the moment, and an empty page passed for no change.

**Fix.** A feed whose member has lost every right to its prefix is denied, and keeps its place. A mirror loads
everything again after any change to its member's role or to the grants that it reads by, which also mends one that
already has a gap.

**Cost.** Such an amendment costs each mirror that it concerns one full load.

**Test.** `a_member_that_is_suspended_has_its_repeats_known_and_misses_no_change` and
`what_was_written_while_its_member_could_read_only_some_of_it_is_loaded_afterwards`.
