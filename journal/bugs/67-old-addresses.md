# 67. Clients went on dialling a replaced seat's old addresses

**How it showed.** After a seat had moved to a new host name, a link still gave out what the old name had stood for. The old
operator runs that name's server, and 600 addresses that never answer would have kept a running client from the successor for an hour.

**Cause.** A link kept its untried addresses, and any unfinished lookup, whatever name it was asked for next.

**Fix.** It remembers the name, and forgets both when that changes. It tries at most 8 addresses from one lookup.

**Test.** `once_a_seat_has_a_new_name_the_old_names_addresses_are_not_dialled`.

## The client kept other times badly too

**How it showed.** A debit that seemed to overdraw read its balance in a transaction of its own, with 5 s whatever the call's
timeout. `outcome` took over 5 s to say that a transaction had expired. A function that took 3.1 s of its 5 was told that too
few replicas had answered.

**Fix.** The read ends with its call. A search for an outcome keeps 2 s for asking the seals, if they may explain its
failure. A call whose first attempt leaves no time to send it ends as `Outage::Late`, which says so.

**Test.** `a_function_that_uses_up_its_time_does_not_blame_the_replicas`, and the slow
`a_debit_that_seems_to_overdraw_keeps_to_its_timeout` and `an_outcome_that_has_expired_is_called_so_within_the_timeout`.

## A rolling restart expires snapshots early

**How it showed.** Six replicas were restarted in turn, each when the last served. A snapshot expired after 17 s of its
minute.

**Cause.** A snapshot is one of RocksDB's, and ends with its process. It needs two replicas that still hold it.

**Open.** The runbook now leaves 30 s between restarts, which keeps every snapshot, and the error names restarts as a cause.
Quicker restarts still end it. Keeping it would take the old value of every row that an epoch overwrites, which costs a read
for each blind write, or a checkpoint each second. Calling it unavailable would have callers retry what can never succeed,
where `Expired` has `export` and the mirror take a new one.

**Test.** `a_snapshot_outlives_a_quick_rolling_restart` is expected to fail.
