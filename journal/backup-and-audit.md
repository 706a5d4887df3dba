# Backup, audit and formats

## Taking a backup without the replica

RocksDB's backup engine and its checkpoints both need the open database. That would have meant a control socket in the replica, and a replica that may write wherever backups go.
Reading pages over the network would have needed a new right, since no member may read a whole shard. Neither was built. The store has no write-ahead log, so its manifest and the files
that it names are the whole state. Another process can link those files, and knows that it missed none if the manifest is the same afterwards. So the replica has no backup code at all.

**A wrong guess.** At first a backup waited until the flushed store was exactly at a seal, which made the check simple. Then applying an epoch was spread over 80% of each second. With one
shard at 1,500 transactions a second, 4 of 6 backups caught the store in the midst of an epoch. A backup now takes that state, and the check counts the keys that are ahead of its seal.

In that run (`ledgerline bench --shards 1 --members 40 --rate 1500 --seconds 45 --cluster DIR`, on a machine at load 60), one replica's three backups:

| epoch | copied | shared with the last | time |
|---|---|---|---|
| 10 | 43.0 MB | 0 | 69 ms |
| 20 | 20.8 MB | 43.0 MB | 42 ms |
| 30 | 22.2 MB | 63.8 MB | 44 ms |

Checking and comparing two backups of 127,000 keys took 3.8 s. An audit of 110 pages took 3.1 s. Every transaction was saved meanwhile. Nothing larger has been tried.

## Why a restored replica is told that it is stale

Leaving the log out is enough for one replica: its peers prove an empty log old. But six empty logs look like a first start. They would clear each other, seal as empty the epochs after their
backups, and so reverse saved transactions. So `restore` writes a log whose one record says "stale", and such a shard stops instead. We found no safe way to resume it in the same consortium.

## What a backup can be checked against

The plan said "the seals". But seals cover ids, ids cover the hashes of parts, and parts are dropped once applied. Keeping them would store every value twice, and a root of the state in each report
would put a Merkle update on every write. So the check proves the history and each key's writer, says that it does not prove values, and takes a second member's backup for those.

## An audit that shows nothing

The scrub already compares digests of pages, but those cannot be given to a member: the cursor is a key that may name a patient, and a digest confirms guesses. One digest of the whole
store is too slow for a snapshot that lasts a minute. A key shared by the shard would have needed a protocol to agree on it. Each pair of replicas already has a MAC key, so each replica MACs its digest
for each peer, and the auditor compares pairs. The price is that a finding cannot be shown to anyone else.

## The disk's format is in a file's name

A record or row that does not decode counts as damage, and damage gets the log cleared or the store emptied. So the version has to be read before either is opened, and one version covers both. Inside a file it
could be hit by the very damage that it must be told apart from; the independent check flips bits in every file, and expects the replica back. The name of an empty file is out of that reach.
