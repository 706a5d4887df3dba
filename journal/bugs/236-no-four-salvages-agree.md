# 236. After short cuts, no four salvages agreed, and three lacked a saved write

**How it showed.** An independent check of the operator's tools cut off three replicas in turn while their shard could
not seal. Six honest replicas then gave four different exports.

**Cause.** A replica fetches a commit that it missed only when the epoch is sealed, and `salvage` read one log. That any
four replicas include a holder of each transaction does not make any four agree.

**Fix.** `backup tail` writes what a log has after its store's seal, and `salvage` merges the operators' tails. A seal
decides the epochs that it covers, and a folder that cannot fill one is refused. After the last seal, two replicas' word
makes a commit, and whatever has less is listed as undecided. Parts are held against their headers. So all who use the
same tails get the same export, and one liar can add nothing. `salvage` no longer writes to the folder.

**What else was considered.** Exports cannot be merged, since two that each lack another add to a counter are both
wrong. Having replicas fetch commits without a seal would not help one that was stopped during its cut.

At first a later tail replaced its seat's earlier word, and an independent check showed a liar silencing a peer that way.
Tails are not signed, so operators take only one from each other. A liar then has one word, whatever seat it names.

The check that found the bug passes no tails. A second check confirmed that with them, all six exports are whole.

**Cost.** The operators exchange one more file. With no tails, `salvage` has one replica's word, and says so.

**Test.** `each_export_has_just_its_shards_rows_and_the_lists_just_what_is_torn`, in
`crates/cli/tests/operators/backup/losing.rs`.
