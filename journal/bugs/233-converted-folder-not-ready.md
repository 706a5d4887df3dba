# 233. A repeated step of the upgrade left a shard that neither build could run

**How it showed.** An independent check of the operator's tools converted three folders and repeated step 3. Their new
exports said that they were not ready, so the other three were refused for good. In another run, one set of exports
converted two lagging folders and refused the four good ones.

**Cause.** `--check` did not read a converted folder's log. And a folder counted itself as the fifth although its export
told the others that it was not ready.

**Fix.** A converted log already records whether its folder was ready, so `--check` reads that. This also frees a shard
that the last release has stranded. A folder does not count itself while its own export says otherwise.

**What else was considered.** Keeping the first export in the folder would not help one that is converted already, and
its time would grow stale.

**Test.** `no_order_of_the_steps_loses_a_payment_or_strands_the_shard`, in `testkit/sim/tests/upgrading/steps.rs`;
`one_set_of_exports_converts_every_folder_or_none`; and on the first release's own folders,
`step_3_can_be_repeated_once_some_folders_are_converted`.
