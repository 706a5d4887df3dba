# 231. A child's replica that loses its disk during a split's notice never takes its seed

**How it showed.** An independent check of the operator's tools replaced four machines' disks in turn during the notice.
After the split only two of the child's replicas served, and the moved records could not be read. With three disks it
served.

**Cause.** The way to the parent is a link in the child's folder, which only `--found --parent` makes. Without it the
replica runs, and looks as sound as the others.

**Fix.** A child's founder that has no link looks for its parent among the folders beside its own, by the checks of
`--parent`. If there is none and the split is still to come, it refuses to start, so that `status` shows it. `--parent`
now works without `--found`, and a wrong one no longer replaces a good link.

**Test.** `a_childs_replica_that_loses_its_disk_during_the_notice_can_still_take_its_seed`.
