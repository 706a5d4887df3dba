# A feed that is cut on demand

**The problem.** An insurer must learn of each claim addressed to it. Claims are placed by patient, so no scan finds them, and they are in every
shard. One replica's word is worth nothing, so two must cut the same page. And commits had no time to spare for it.

**What an entry promises.** The history keeps the keys that an epoch changed, and [no old values](sealed-store.md). We weighed three answers on paper.

1. *Keep old values.* Every value would be written twice, whether or not anyone follows.
2. *Attach the value at some snapshot.* A page would then depend on when it was asked for, and would show one epoch beside a later one's value.
3. *Attach only what cannot change.* A write-once record comes with its value and stamp. Any other key is only named, once an epoch.

We chose 3. Claims, responses and payments are all write-once, and a page is a function of the query alone. It costs a follower of other tables a read.

**Where a page ends.** The obvious cursor is a slice of the history and an offset in it, and the obvious bound is bytes read. Both move with other
members' writes, so both would tell a member about them. A place is therefore an epoch and one of the asker's own keys, and the span of a page is bounded by
the seals' counts of transactions, which are public already. A count is a poor measure of work, since one transaction can write 1,000 keys, so no
page spans more than 16 epochs that are not empty. After a bulk load one page can still be 16 large epochs of reading in one tick; its asker pays for that.

**No index.** An index by reader would be written as each epoch is applied, by all 6 replicas, for followers who may not exist. Instead the keys now come first in
a slice's row, where they can be walked without allocating or hashing a header, and nothing was added to a commit or to applying.

We loaded one shard of real processes with 8,000 transactions a second for 10 s. Each wrote two keys, and a third of them a claim of 1,000 bytes. That took
each replica about 4.7 s of processor time, with its start. Then 40 insurers read their feeds from the beginning, three times over. Each time all 26,667 claims
came in about 0.4 s, in 480 to 492 answers, and the 6 replicas together spent 1.9 to 2.3 s. That is 3.5% of a core for each replica, or 7% on top of the load. It was
a throwaway test on a shared machine, and the followers came after the load and not during it.

The cost grows with followers times writes. If all 340 members followed all tables, a cache of each recent epoch's keys by reader would be the next step.

**Expiry.** Two replicas saying "not kept" is not enough to tell a member that it has missed changes for good: one may lie, while the other has only just
refilled its store. The client says so only if a seal also shows the place to be a retention period old.

**Checks.** The simulator's clients ask for pages from random places during its storms, and each page is compared with what committed: 16,696 pages in
4,000 seeds, with none wrong. The five bugs in `testkit/sim/planted/feed.toml` each fail their script.
