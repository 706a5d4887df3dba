# 242. A new backup inherited an old one's damage, and was reported as whole

**How it showed.** An independent check of the operator's tools changed three bytes of a backup, and took another of the
sound store. That one failed `backup check`. It also saw `check` say that a backup agreed with itself.

**Cause.** `take` linked any file of the same length and time, reused its digest, and read nothing.

**Fix.** A backup gets its name only after its files have been held against the inventory, and its rows against their
checksums. If it fails, it is copied anew with no links, and if that fails so does the command. One that already has the
epoch's name is checked likewise. `--against` refuses a backup of the same seat.

**Cost.** Each `take` read the whole backup twice. [Shared files are now read in turn](../backup-costs.md).

**Test.** `a_backup_that_is_reported_as_taken_is_sound_whatever_has_rotted`, in `crates/cli/tests/operators/backup.rs`.
