# 246. A power cut left saved commits out of the access log

**How it showed.** An independent check of the gateway shut its volume down after 20 commits. The log was empty.

**Cause.** It was never synced.

**Fix.** Each line is synced before its request goes on, and so is a new file's name. That happens outside the lock, so
requests share the disk's flushes.

**Cost.** Two flushes in each request to a gateway that keeps a log.

**Test.** The two tests of failing disks in `crates/cli/tests/members/shell/keeping.rs`.
