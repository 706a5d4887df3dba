# What an operator can get wrong, and what a leaked key can do

Three things that outside tests did with nothing but our own commands and keys.

## A replica on another's folder

It served after 50 ms, found the store "damaged" 2 s later, and emptied it. The rightful owner then wiped and refilled itself 16 times. Our repair
could not tell damage from someone else's data, because the folder did not say whose it was.

Now it holds an empty file, `owner-s1-1-of-<consortium>`. A row in the store would be read too late, since opening RocksDB already writes. A file's contents can rot, and
would then need a repair rule of their own; that is why the format's number is in a name too. The name has the seat and not the key, so a rotated key keeps its disk.
A folder with data and no owner is refused, not adopted.

Backups carry the name, and a restored folder inherits it. That broke a use that we had forgotten: restoring a peer's backup, which is sound within one shard. It now takes `--for`.

## Outlines

`propose` took the address "nonsense", two replicas at one address, a misspelt role and a threshold of 1. We could have made these invalid charters. But a rule of validity binds
every replica for ever, and test clusters have reasons to break some, so they are checks in `propose` and again in `sign`, which no proposal gets past.

A role cannot be checked against the tables, because a member may have one that no grant names yet. So the outline lists its roles, as it does its regions. The threshold must
be a majority. We also refuse one of all members, under which a proven liar could veto its own expulsion. Two names for one host are not found, since names may resolve only on the members' networks.

## Two keys forge a proof

The threat model said four, because a proof has four signatures of each shard. But honest replicas give an aborted transaction most of those, and two keys add the rest.
Dropping the two-signature kind of finality does not help: two keys complete a fast quorum just as well, and without that we would lose the one round trip.

So the claim changed and the protocol did not. A seal is the one statement that no honest replica makes about an aborted transaction, so a receipt does take four. What we missed at first is that
keeping receipts is not enough: the forger picks the kind of proof, so the checker must be able to refuse the weaker one. That is `verify --receipt`.
