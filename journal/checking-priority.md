# An independent check of priority

It read [priority](priority.md) against the promises, and attacked it in the simulator. It found no wrong answer and no leak. It
found four faults, of which it mended one and most of another. **No attack was run on real processes.**

| question | answer | how we know |
|---|---|---|
| Can priority do more than delay a read or cause a no? | No | Its only effects are an objection before the voting rules and a later turn. No safety rule rests on it, so its three planted bugs are of its bounds |
| Does it need the right? | Yes, and a frozen member gets none | Scripts |
| Does a no tell anything? | A write that is not allowed is denied first. One that is allowed learns that someone contends for its key or range, as it does from being overtaken | A script, and reading |
| Counters and debits | No one has priority at a counter, or before a debit that joins a round. The write that begins a round is an update like any other | A script, and reading for the last |
| Changes to the charter, and freezes | Neither is held up | Scripts |
| Many shards, and wrong clocks | Quick writes are only late: by about 400 ms in 8 shards, or with members' clocks 240 ms off. [Slow ones lose more](bugs/594-slow-writes-and-slots.md) | `priority_on_ranges.rs` |
| Is the stated bound true? | For refusals, yes. But [a range put quiet keys in reach](bugs/591-priority-on-a-wide-range.md), and the 2 s for a write left out the slot | The same |
| Memory | [It was 100 MB for each member](bugs/592-memory-of-refused-keys.md), and is about 2 MB | By arithmetic |
| The voter's time | Each key that is asked for is charged as an answered read | By reading |
| An uncontended vote | It tests an empty map. While any call has priority at the replica, writes in a slot pay a few lookups a key | By reading |
| A restart, and mixed levels | A restart forgets priority and keeps the no. Below level 3 the request is ignored | Scripts, and the seeds that raise the level |

## One reader on a wide range

Each call writes a new key in one range of a simulated shard that holds 400 calls a second. Each cell is the calls that failed.

| replicas asked, and the liar | at 400 a second, of 3,200 | with the cap of 32 | at 200, of 1,600 | with the cap |
|---|---|---|---|---|
| None | 0 | 0 | 0 | 0 |
| Two; silent | 874 | 0 | 0 | 0 |
| Three; it votes no | 1,589 | 72 | 60 | 0 |
| All; silent | 936 | 0 | 0 | 0 |

We thought of three other caps, and built none. One on all refusals would let any member switch off everyone's priority, by
having its own writes refused. One for each asker, or for each author that is refused, is multiplied by the members until it binds nothing.

## Was it noise?

No. These are the honest updates that failed in eight new seeds, of about 1,560, beside 34 writers with false ages.

| the hostile writers | level 2 | asking as readers | asking as updaters |
|---|---|---|---|
| leave their turns unused | 664 | 706, worse in 5 seeds | 654 |
| write in their turns | 296 | **400, worse in all 8** | 287 |

So "no worse than before" [does not hold](bugs/593-false-ages-with-priority.md) in that row.

## What now meets priority

- Nine files of scripts on busy keys run again at level 3, with the same limits. In `distant_calls`, honest calls ask after two
  losses and hostile ones at once. In `much_read`, the stalling readers keep priority at the range.
- A quarter of the random seeds are founded at level 3, with honest and hostile requests. No seed had reached priority's two
  events, so a long sweep would have failed for that. The first 1,500 now refuse 2,600 votes for it, and pass.

## Reads of many records, on real processes

These are `scripts/rivals.py steps` at 20 reads a second, on four cores of a machine with three to four times the work that it had
cores for. The first two ran at once. Every write was saved, at its full rate. **No run was made on idle cores, and none had a control.**

| round trip | reads saved | the writers' median |
|---|---|---|
| 10 ms, for 180 s | all 3,725 | 98 ms |
| 30 ms, for 180 s | **2,018 of 3,725** | 355 ms |
| 30 ms, for 60 s | **793 of 1,169** | 306 ms |

So 99.9% is shown at 10 ms, and not at 30, where [an earlier run](priority.md#on-real-processes) saved all. We did not trace it. We
guess that once a write takes most of 400 ms, a slot no longer has room for a read and a check after it.
