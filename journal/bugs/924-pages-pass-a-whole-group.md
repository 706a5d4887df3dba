# 924. After a split, one page loaded all of the other half's group

**How it showed.** An independent check of growth split a shard with one group of 300,000 documents. The half that lacked it failed every audit, could not rebuild a
replica, and read its disks without end.

**Cause.** A page passes over the other half's rows, and RocksDB loaded each document. The scrub ordered the same page again every two epochs, whether or not the last had been cut.
Pages and the sweep passed deleted rows one by one in the same way.

**Fix.** Those rows cannot end a page, since each replica deletes them at its own pace. But the beginning of a key places it, so after 16 in a row a page skips the rest of
their group. Pages are cut exactly as before. The scrub has one page out at a time. Scans in the background jump the known gaps, and ask for a survey of any long one that they pass.

**What is left.** An index that is not ordered by its records' group has no such beginning, so its rows are still passed one by one. They are short, and lie in the tables themselves.
By calculation, that takes an audit's 5 s where several million of the other half's lie between two of ours. The first page across a stretch of deleted rows also still passes them all.

**Cost.** One seek for each group of over 16 rows that is skipped.

**Tests.** `a_page_has_all_of_its_halfs_rows_and_loads_few_of_the_others`, `the_scrub_orders_no_page_while_the_last_is_being_cut` and
`a_jobs_scan_jumps_the_deleted_rows_that_an_earlier_one_has_passed`.
