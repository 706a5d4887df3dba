# The ledger decides and remembers each change of a keyring

An independent check showed 28 cases in which keyrings paid twice, destroyed held records or undid erasures. Most had one
root: the file was the only record of which keys were true, why a key was gone, and what was held. The file is what gets
lost, copied and restored.

## Where that knowledge goes

| option | |
|---|---|
| New fields in the keyring | The last release refuses unknown fields there, and its running clients would keep erased keys. Nor does it outlast a loss |
| New fields in `cipherkey/MEMBER` | The last release drops them, and every member can read them |
| **A write-once record for each change, in the member's `request` table** | Chosen. It needs no amendment, a reload carries it over, and creating it is the compare-and-set |

What a client needs at each read (lost or erased, further digest keys) is in the keyring's `lasting`, where the last
release passes over what it does not know.

## How an erasure is remembered

| option | |
|---|---|
| Refuse all recovery under a key that an erasure has touched | One erased patient would forfeit a quarter's documents |
| List the keys that were kept | Exact, but it has an entry for each patient or open record, and a value has 1 MiB |
| **Note its keys, peers and target, and run it again** | Chosen. A recovery uses the erasure's own code |

A patient is named by a keyed digest, since the table is in no region. So a hold outlasts a loss, but its name does not.

A thief of a member's key could note an erasure, for the member's own recovery to carry out. So where one may be a
thief's, the member [is asked](bugs/309-thiefs-erasure.md).

## Costs and limits

- A change reads the whole history, which is spread over the shards, so it needs them all.
- A recovery under erased keys goes through all the member's claims, for each peer.
- An operator can tell a hold from an erasure by the record's length.
- The last release notes nothing. Its holds are noted at the next rotation, and its erasures only if they are repeated.
  If it changes a keyring, it drops the new fields.
- A period's erasure lists the claims that it has spared. The first version spared any that had changed since, so a
  peer's refund of a cent reopened a claim.
- Where a note is missing or cannot be read, a recovery [asks](bugs/295-erasures-not-remembered.md).
- The keyring has a copy of the history, [for a lost shard](bugs/311-reload-forgot-holds.md).

## Checked

`keyrings::drawn` draws rotations, new member keys, losses, restored backups, holds, erasures and interruptions, with
billing between every two, against a model. One of its first nine seeds found a fault: a restored backup brought back a
hold that had been released. It draws no change of role, which has a test of its own.
