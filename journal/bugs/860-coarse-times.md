# 860. Every backup was a full copy on a volume with coarse times

**How it showed.** An independent check of other systems' known faults put the series on ext4 with small inodes. The
second backup shared nothing.

**Cause.** A file was known by its name, length and time to the nanosecond, which that volume could not keep.

**Fix.** The copy's time may be the original's, rounded down as some file system does.

**Cost.** None.

**Test.** `a_copy_is_shared_however_finely_its_volume_keeps_times_but_not_if_it_is_of_another_time`.
