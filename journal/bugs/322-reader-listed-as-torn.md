# 322. The list to reconcile has transactions that only read the lost shard

**No bug.** The list says `unknown`, which is true, and the part that could tell is lost. It is what is left of [bug 237](237-reconcile-across-a-split.md). Such a transaction is whole, and its author
finds nothing to redo.

A surviving shard has the header, which names each shard but does not say whether its part wrote. That part is lost, so
for stored transactions no fix exists. For new ones it takes a bit for each shard in the header, which every proof signs.
Guessing from the surviving part would drop torn transactions from the list, which is worse.

**Narrowed.** The list no longer claims more than it knows. A line says `"torn":"yes"` only if it can name a key that is
lost, and otherwise `"unknown"`. Nothing but a part's digest is in the header, so no more can be had from there.

**Test.** `a_transaction_that_only_read_the_lost_shard_is_not_listed_as_torn`.
