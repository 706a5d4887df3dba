# 826. An old backup under a date's name passed for the newest

**How it showed.** An independent check from outside renamed a backup to `20270110`. `restore`, `check` and `export` of
the series then took it, and `take` built on it.

**Cause.** Any name that was a number was taken for an epoch.

**Fix.** The epoch comes from the seal, in every folder that holds a backup, once its manifest matches its inventory. A
name still does two things. A damaged backup counts as being as new as its number, so that it is refused and not passed
over. And a folder with the twelve digits that `take` gives is not opened if a later seal than that has been found.

**Cost.** Each command opens the newest backup once more, and every one that has been renamed.

**Test.** `the_newest_backup_is_told_by_its_seal_whatever_the_folders_are_called`.

**What the fix broke.** An independent check of the operator's tools found three faults before it was released.

| Fault | Rule now |
|---|---|
| Another member's backup, kept in the series under a name, stopped `take` and was what `restore` restored | The folders with twelve digits say whose the series is, and others' renamed backups are left out. If none has such a name, a mixed series is refused. `take` goes by its own replica |
| A child's link `parent` passed for a backup, so `export` of its data folder gave the parent's rows | A folder with its own owner or store is no series, unless it holds backups with twelve digits |
| A renamed backup that was damaged was passed over in silence | It is named in a warning, and `check` of the series fails. `restore` goes on, since an operator may have renamed it to set it aside |

Their tests are in `crates/cli/tests/operators/backup/strays.rs`.
