# 859. A memory limit under cgroup v1 was not seen

**How it showed.** An independent check of file handling saw that a replica never opened `memory.limit_in_bytes`, and so
sized its caches for the host.

**Cause.** Only the second version's line of `/proc/self/cgroup` was read.

**Fix.** Each line that can limit memory counts.

**Cost.** None.

**Test.** `a_limit_under_the_first_version_of_cgroups_counts_too`.
