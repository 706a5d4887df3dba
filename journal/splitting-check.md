# An independent check of splits

It read the code as a hostile member and a shard's liar would, and scripted what looked weak. Each finding has a test in `growing/splitting.rs`, which failed first.

| found | cause | mend |
|---|---|---|
| **A wrong answer.** For a client whose clock was 0.7 s slow, the parent's half of a listing was cleared as all of it | The parent confirmed the scan by the rows that it owned at present, although the check's time was before the split. The client allows for only 0.5 s | It goes by the check's time, as a vote does by its stamp |
| **A child's liar could keep it from saying no,** so that a member locked a key of another shard until the seeds came | The liar showed its peers the parent's old seals. They were then behind, and stopped listening | A child that lacks only its parent's seals is not behind. It is fenced anyway |
| A feed of an index under a child's number had no shards | The scope compared that number with ancestors | It takes that number's ancestor |

**Nothing was found in these.**

- A listing by a client that is kept from the link. One seat of each half, put back to before the link and the seed, beside liars. Over 100 messages with their times put back before the split. Each is now a test.
- Two splits on 18 local replicas, by hand and once, with 6,000 indexed records and a writer. All parents were killed in the middle of making their seeds, and all
  children as they took them. One operator's two replicas were down for the second split. A listing and a feed then had the same 6,213 keys, with every confirmed write, and the audit
  was clean. The three exports had no key twice. They lacked two of the last three writes, and one backup was 8 epochs older than the others.

**The changed checks.** The auditor of bills is stricter. The exemption for a corrupt stray row is empty for a shard that was never split. Three more
were adapted, with no effect on such a shard: a read may go to any shard of its key's line, stores are compared on their own rows, and a feed goes by its last epoch's owners.
The waits of 2.5 s in `growing/opening.rs` drop only the promise that a new shard commits in its first moment. Each write still has one attempt.

**Only read:** the sweep on RocksDB, credit limits (but for the random seeds), and `backup salvage`. An export of a parent's backup from before the split has
the child's keys too, so it must not be loaded beside the child's. [Since then](splitting-shards.md) it has gained `--half`, and the first two have tests.
