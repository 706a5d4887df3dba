# 946. A long export showed two moments after its member's rights narrowed

**How it showed.** An independent check of clients exported two groups for over a minute, while a transfer changed both
and an amendment ended the right to the first. It exited with 0, with one side of the transfer.

**Cause.** The export asks the feed which of the records that it has passed have changed, and the feed left out those
that were no longer readable.

**Fix.** `changes_after` fails if the member may read less of the prefix than at any time since the earlier snapshot. An
export then asks about only the prefixes that it has passed, and Harbor's mirror loads again.

**Cost.** None.

**Test.** `the_changes_after_a_snapshot_are_refused_if_some_of_what_it_showed_is_now_hidden`.
