# 146. A member can guess its way to another's header

A header names a transaction's author, its time and its shards. No key, amount, patient or other party is in it.

**How it showed.** An independent check found it by reading. A simulated member that named the stamp of a record which it may not read then got the header, from both `FindHeader` and `Receipts`.

**Cause.** The stamp, which is the id and the timestamp, was taken for a secret. But a receipt of absence shows the ids on each side, so a member can list an epoch's ids, and a timestamp is then one of a million.
By the budget for reading, that is minutes for one header in an epoch of 500 commits, and seconds in a quiet one.

**Fix.** A replica gives a header to its author, or to a member that names a record which the transaction put and which that member may read. A right guess gets the same refusal as a wrong one.
A transaction may put nothing that the asker may read in its other shards, so there the asker brings the header that the first shard gave it. The surcharge for a wrong guess is gone. No stored format changed.

| option | |
|---|---|
| Hide the ids, by sorting a seal's tree by their hashes | Not built. It changes every seal, old epochs would still leak, and ids are in logs and on screens |
| Give members no receipts of absence | Not built. They decide transactions, and members run the other shards' replicas, which need them |
| Charge more for a wrong guess | Not built. It only slows the search |
| Accept any readable key of the same slice | Unsound. A spy writes its own key in every epoch |
| Accept deletes and adds too | Not needed. Neither gives a reader a stamp, and a slice does not say who deleted |
| **A put of a readable key, or the author, or the header itself** | Chosen |

**What it costs.** A slice names only each key's last writer. So if a version is replaced within its slice, then once that is sealed only its author can find it by its stamp. No snapshot shows such a version, so a mirror never asks for one.
The replica that reads an epoch for the mirrors now hashes its keys too, in the background, and keeps a hash of 32 bytes for each put, for 8 epochs. That is charged to the first asker, and was not timed. Commits do no more work.

**Everything else that could give a header away,** by reading:

| way | finding |
|---|---|
| `Blocked` | **A second leak, and mended.** Whoever waited for a key was sent its holder's header, with no guessing. No client read it |
| Searching offline from an id | No. Each part's hash and the shared one have 128 random bits of salt. A change to the charter has none, and is public |
| `Prepare`, `Inquire`, `Withdraw`, `Decide` and `DecideRelayed` | They take the header itself |
| `Fetch`, `List`, pages and hand-overs | Only between one shard's replicas, which hold it all anyway |
| A read that cites a guessed stamp | It returns no header. A vote's timing might confirm a timestamp, but only between an epoch's seal, when its ids can first be listed, and its application |
| `Audit` | Only reports and MACs |
| `Health` | **It names up to 8 transactions that are undecided after their epochs closed,** to any member. That is how operators learn who holds up the seals, so it stays, and the privacy page says so |

**Tests.** `prying.rs`, with three planted bugs, and `it_gets_the_receipts_of_claims_that_a_split_has_moved`.
