# 357. After a reload, a payment whose idempotency key was in the lost shard is made again

**Open.** It is fixed from level 2, unless the lost shard was split from a surviving one after its backup.

**How it showed.** An independent check of the operator's tools made 20 payments within one shard, after the other's
last backup. All survived the loss of that other, and repeating them saved 8 again.

**Cause.** The key's record is placed by its hash, so the lost shard had nothing of those payments but their keys.

**Fix.** From level 2, a transaction also writes a twin of that record in each other shard that it writes. An export that
is told of the loss restores the record from a twin, and leaves the twins out. The loader passes over a member's record
that is there already, since several exports may have it, and a member could forge twins of its own to stop the loading.

| option | why not |
|---|---|
| Put the record itself beside the writes | A repeat may write elsewhere, and would not meet it |
| Have the repeat look for twins | Rows are placed anew in a consortium that had grown |

**Cost.** A keyed transaction writes one more small record in each of its other shards, for good. One that writes only in
a region that opened later needs two of the founding shards, and not one.

**What the fix broke.** An independent check found three things. A full shard refused keyed and imported deletes for
their twins, so deletes now have none, and may be repeated after a loss. Any member's import passed over a record that was
there, which now only a loader's does. And a twin counts among a part's 3,000 items, as the record itself always has, so
a keyed transaction that fills them exactly is now always denied. That one stays, as [bug 372](372-twin-over-the-item-limit.md),
and so does a fourth, [bug 373](373-later-region-needs-shard-0.md).

**What is left.** Nothing that survives leads from the writes to the key if they were made at level 1, or if a split has
since parted them from the record. Nor if they are in a later region, and both of those founding shards are lost, or the
only one. And a key that outlives all its writes still says "already saved". The list to reconcile has all of these.

**Tests.** `a_payment_whose_idempotency_key_was_in_the_lost_shard_is_not_made_again`, and
`nor_is_one_from_the_first_level`, which is expected to fail.
