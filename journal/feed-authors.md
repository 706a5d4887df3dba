# Who made a change

**The problem.** An independent trial requested, approved and deleted an authorisation, and the feed gave a key and an
epoch. A delete looked like a put, and nothing said who had made either.

**The invariant** is the feed's own: a page is a function of its query, the public seals and the changes that its asker
may read. A change now also tells of its key's last write in the epoch, and the page's digest covers that.

**Where it comes from.** A slice of the history already had every header, and for each put the place of its header. Only
a delete named no one. From level 3 it does, in two bytes. The sealer writes that as it cuts the slice, and whoever cuts
a page reads it, so a vote and a commit do nothing new. A replica with no thread to spare cuts pages on its voting
thread, as it did before.

| option, weighed on paper | why not |
|---|---|
| Keep the author in each row of the data | Two bytes on every record for good, and still nothing for a delete |
| Tell of every write in the epoch | A slice keeps only a key's last, and a busy key would add to the history with each write |
| Decode a slice's headers for each page | It hashes and allocates up to 256 for each slice and follower. We pass over them, and hash only those that the page names |
| A second kind of query and of answer | Two paths through the client, the replica and the liars |

**The encoding.** The byte that was an option's tag has a second bit. Whether a change has an op depends on the level
of its own epoch, so all replicas agree, and a change from level 2 has the bytes and the digest that it had. Only a
client that speaks level 3 follows the ledger into such an epoch.

**Is it a leak?**

| what | verdict |
|---|---|
| A put's transaction and author | No. Any reader of the record could already fetch that header |
| A delete's | It is new, and is told only to those who may read the key. They are not told the transaction's other shards or keys, and an id is salted |
| An add's | Yes, so it is left out. No replica gives a header for a counter. With ids, a reader of a table of accounts could pair each debit with its credit |

**Checks.** The simulator's auditor derives each op from what committed, and compares every page that a client believes.
Liars now also swap ops, and one script has each seat in turn name another author under the true digest. The added cost
of cutting a page was not measured.
