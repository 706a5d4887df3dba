# 857. A replica did not start under a folder that it could not list

**How it showed.** An independent check of an ordinary user's first steps put the data folder under one of mode 711. The
start, `backup take`, `keygen` and `x12 remit` all failed there.

**Cause.** A name is synced by opening its folder, which takes the right to list it.

**Fix.** Where that is denied, the file itself is synced. On ext4, XFS and btrfs that commits its name too, though POSIX
does not promise it, and no test cuts the power.

**A first attempt** synced the whole file system. That waits for other programs' writes: a minute beside the test suite, and
over two on a saturated disk, in which replicas did not start and a client's call timed out.

**Test.** The tests in `crates/cli/tests/operators/unprivileged.rs`.

**What the fix broke.** An independent check of the operator's tools found, before it was released, that a gateway did
not start there with an empty access log that it might only write. A file that cannot be read is now opened for
appending. Its test is in the same file.
