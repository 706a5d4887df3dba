# 357. After a reload, a payment whose idempotency key was in the lost shard was made again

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

**What the fix broke.** An independent check found four things. A full shard refused keyed and imported deletes for
their twins, so deletes now have none. Any member's import passed over a record that was there, which now only a loader's
does. The others are [bug 372](372-twin-over-the-item-limit.md) and [bug 373](373-later-region-needs-shard-0.md).

**Where no twin need survive.** Nothing then leads from the writes to the key, so a repeat cannot be told from a new request.
But the surviving shard has the transaction's header, and so its author. An export flags each member that has touched both
its shard and a lost one since the backup, or all members if its history does not reach back so far.

| if | that member is refused |
|---|---|
| The backup is from level 1 | Every key that is not known |
| The shard has been split from a lost one since | The same |
| It is of a later region, and two founding shards are lost, or the only one | The same |
| Otherwise | Those of them that delete, or that state a `request` other than their writes |

A repeat whose record has survived gets its usual answer. The refusal names a record, by creating which the member says
that it will repeat nothing from that time. That name has the consortium's id, so it does not hold for a further loss.
Imports go by the same flags.

The last row at first went by the repeat's own writes. An independent check then had a function delete a voucher if there
was one, and pay cash if not: 8 of 20 repeats paid. Only a request that is its writes shows what its first run did.

| option | why not |
|---|---|
| Refuse only the keys that hash to the lost shard | A loaded consortium may place them otherwise, and one call in 16 would fail for no reason that its author could see |
| Twins for deletes, until a shard says that it is full | Those made beside a full shard would still be repeated |
| No twins, and this refusal after every loss | It stops every member that was busy, and a member that is wrong about its programs pays twice |

**Cost.** In a loaded consortium, a client's first keyed call reads two more records, and needs their shards, which is
[bug 399](399-keyed-calls-need-unrelated-shards.md). A flag
outlasts later reloads, so its member must speak again after each. Clients of the last release do not heed it.

**What is no fault.** A key that has outlived its writes still says "already saved". It was saved, the list to reconcile
has it, and its author redoes it under a new key. If the old key were let through as well, that would pay twice.

**Tests.** `a_payment_whose_idempotency_key_was_in_the_lost_shard_is_not_made_again`, `nor_is_one_from_the_first_level`, and
`a_delete_that_may_be_a_repeat_destroys_no_later_record`.
