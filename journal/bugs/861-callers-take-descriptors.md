# 861. Callers could take the descriptors that the store needed

**How it showed.** An independent check of disks ended replicas that had a limit of 256 open files with about 230
clients.

**Cause.** The listener accepted until none was left.

**Fix.** A caller's socket must have a number in the lowest five eighths of the limit. Beyond that it takes the place of
a handshake, or is closed.

**Cost.** A replica with a low limit takes fewer clients.

**Test.** `callers_cannot_take_the_descriptors_that_the_store_needs`.
