# 77. The service unit could not follow the runbooks

**How it showed.** By reading: the replica's unit took no further flags and could write only its data folder, so it could not keep a read
log. It restarted a retired replica every 5 s, which bound its successor's port each time. `http.md` allowed any number of gateways.

**Cause.** The guides' examples were tested with the program, and not with the unit.

**Fix.** The unit passes `$FLAGS`, and has a private folder under `/var/log/ledgerline`. A retired replica exits with 78, which the unit
does not restart. The sentence in `http.md` was wrong, and now names the limit of 64 clients, which replicas need against a member
that lies.

**Test.** The last two in `crates/server/tests/lean.rs`. They hold the unit's text against the guide and the program, and do not run systemd.

**Found by an independent check.** On a new machine, `backup restore` as root made `/var/lib/ledgerline` with mode 700, and so would `--found` under a
strict umask. systemd gives the service's user only the folder below, which it then could not reach. A restore now leaves the
folders above its own alone, and the package makes that one: `a_restore_does_not_lock_others_out_of_the_folders_above_its_own`.
`systemd-analyze verify` finds nothing in either unit.

**Found by a second check.** `time-sync.target` waits for nothing unless a service that waits for the clock is enabled, and the guide now enables one.
The runbook for a lost shard did not say what to do with the service's one folder and charter. The unit's command was also run by hand, as another user
and with all else read-only, through a backup, a restart, a new disk with and without a restore, and a deleted store.

**Found by a third check.** `charter fetch` replaced the file under the caller's umask. As root with a strict one, which the runbook for a lost shard sets, it left a
charter that no service could read at its next start. A file that is replaced now keeps its mode: `a_file_that_is_replaced_can_be_read_by_just_those_who_could_before`.
That runbook also said to move a folder aside that may be a mount point.

That check ran both units from the Debian package under systemd 252, in an emulated machine, as root with a umask of 077. Six replicas and a gateway went through:

- the founding, read logs, a rolling restart, a kill, the loss of the quorum, and a reset of the machine
- a backup as the replica's user, restores into a new folder and into the old one, an empty disk mounted on the folder, and a deleted store
- a commit over TLS with an issuer's token, `logrotate`, and a restart after a `fetch`. With the charter at mode 600 the gateway did not start
- a new key at the same address, where the old replica exited with 78 and stayed stopped
- a salvage, a new founding, and a purge

It did not wait for a real time server, nor load the new consortium. No test of the project runs systemd.

**Found by a fourth check.** Keeping the mode alone broke two things. A charter that a service read through its group came back as root's, with the same narrow mode. And a full
disk left a read-only charter's draft read-only, so that every later `fetch` failed. The owners are now kept too, and an old draft is removed:
`it_keeps_its_owners_too_and_owes_nothing_to_a_draft_that_was_left`.

**Found by a fifth check.** `export --out` still replaced a private file by one that all could read. Both it and the other commands put a plain file in the place of a link,
which for root may be `/dev/stdout`, and reported success. And all writers of a file shared one draft's name: 14 of 150 fetches that ran side by side failed, and an
operator's own `charter.toml.new` was deleted. Now each has its own draft, the export keeps the mode and the owners, and anything but a plain file is refused:
`a_link_is_not_replaced_by_a_file` and `commands_that_replace_one_file_at_once_leave_each_others_drafts_alone`. The cost is that a charter cannot be fetched through a link,
and a command that is killed can leave a hidden draft.
