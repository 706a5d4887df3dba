# 89. A transaction that scanned a range and wrote in it was kept out by its own reservation

**How it showed.** An independent check had one reader turn such a transaction away. Every further attempt was aborted for a second, with no one else at the key.

**Cause.** Any reserved key in a scan's range barred the part, even one that the part wrote. So the reservation could only lapse, and was counted against its owner.

**Fix.** A scan is barred only by a reserved key that its part does not write.

**Test.** `a_scan_is_kept_out_by_a_reserved_key_in_its_range_only_if_it_does_not_write_that_key`.
