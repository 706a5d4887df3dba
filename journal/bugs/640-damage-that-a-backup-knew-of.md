# 640. A backup passed over damage that it had seen, or could have seen for nothing

**How it showed.** An independent check lost, cut and wrote over each file of a backup in turn, and then took the next.

| the last backup had | what happened |
|---|---|
| lost its file `owner-...` | `take` under the same epoch said "Backed up", and `check` did not look for that file. `restore` refused it |
| lost a shared file, or part of it | `take` copied it again in silence, and left the others unread. Every older backup that shared a cut file was spoiled |
| a file that gave a read error | `restore` failed, but the next `take` shared that file unread, and said "Backed up" |

**Cause.** Only a wrong digest counted as damage. A changed length passed for another file of the same name, and an error was only passed on.

**Fix.** `take` and `check` require the owner. `take` holds the last backup's files against the lengths and times that it has on record, and reads
any that differ. That damage, and a read error in `check`, `restore` or `export`, now have every file read.

**What held.** A take of 390 MB was killed at seven moments. None left anything that `restore` took for a backup, and the next succeeded, though
from the beginning. A store with a new file lost, cut or written over is not backed up. No metric speaks of backups, and `take` calls
verified only what it has read. So [rot that leaves a file's length and time alone](../backup-costs.md) is still unseen for up to `--reread-every`,
and `take` exits with 0 meanwhile.

**Tests.** `a_backup_can_be_restored_whichever_file_of_the_last_was_lost_cut_or_written_over`,
`a_shared_file_that_is_lost_or_altered_is_reported_and_casts_doubt_on_the_others`,
`a_restore_that_cannot_read_a_file_has_the_next_backup_read_them_all` and `the_check_fails_a_backup_that_its_replica_would_not_start_from`.

## Open: rot that changes neither length nor time

A `take` that leaves any byte unread behaves the same whether or not that byte has rotted. So it cannot both cost only what
has changed and confirm only backups that can be restored. These were weighed, or tried, to close the gap from another side.

| option | result |
|---|---|
| Read everything by default | It is `--reread-every 0s`: 7.9 s in place of 0.5 at 3.7 GB, and 1.7 hours for each backup at full size. Rot a minute after it is still unseen |
| Share with the backup before last, so that there are two copies | Twice the room and twice the copying, on the same disk, and the newest backup is still spoiled |
| Keep parity, so that `restore` mends rot | A prototype had one block of parity for 64 of 64 KiB, interleaved over a file of 64 MiB. In 20 trials each it mended one bad sector 20 times, a run of 512 KiB 20, four scattered sectors 14, and 16 sectors or a run of 4 MiB never. It narrows the gap for a new stored format, and does not close it |

None was adopted. Rot gives no wrong answer, since `restore` reads everything, and it loses data only if the peers and the other
members' backups are gone too. `a_backup_that_is_confirmed_can_be_restored_whatever_has_rotted_since_the_last` is expected to fail.
