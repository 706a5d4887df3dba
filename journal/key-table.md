# One table of keys, and warming

**A step fell from about 34 µs a part to about 28, and from 12.5 allocations to 7.9.** About a fifth of that is rule 1, MACs and hashing peers' batches. The goal for the
rest was 9, and it is about 23. The code grew by about 450 lines, tests included.

**The problem.** The state machine mostly waited for memory. A key was looked up in three hash tables, at its vote, when its epoch was applied and when its last write
expired, and each lookup missed the processor's cache two or three times, one after another. Those tables were about a quarter of a step. And documents pushed small
records out of the row cache, so that votes went to RocksDB for them.

**How it was measured.** `testkit/sim/tests/allocations` with `RATE=2400`: 12 real replicas in one thread, each about as busy as at 17,000 a second on 16 shards. It leaves out
the store and Ed25519, and its rules are simpler than Harbor's. The builds of one column ran at the same time, on a core each, on a machine that was busy with
other work. **Each figure is one run,** and the same build differs by up to a quarter between columns.

| µs a part, each with those above it | 1 | 2 | 3 | 4 | 5 | 6 | allocations |
|---|---|---|---|---|---|---|---|
| before (e9ff95aa) | 34.2 | | 34.6, 34.4 | 38.8, 41.2 | 33.1 | 34.0 | 12.5 |
| **One table of keys.** A slot points to the key's locks, its last sealed write and its row | 27.8 | | | | 33.6 | 31.7 | 12.5 |
| **Warming,** an epoch's writes sorted once, and boxed entries under an index of hashes (71672909) | 24.9 | 27.8 | | | 31.7 | 28.7 | 13.4 |
| Alarms are swept, absence is cached, and a replica does not hash its own batches (d1fb577a) | | 24.4 | | | | | 10.6 |
| Slices are cut early, keys are warmed when their vote is due, and vectors are sized once | | 24.4 | 28.8, 28.1 | 28.8, 29.4 | 27.4 | 28.1 | 7.9 |

The changes within a row were not timed apart. By the profile, the sweep and the unhashed batches each gave about 1 µs.

**Wrong guess:** the first two columns suggested a gain of 36%, half of it from the table. Direct pairs gave 17 to 29%, and the table alone gave nothing in one run and 7% in another.

## The table

| option | |
|---|---|
| A large slot that holds key, locks, last write and value | Not built. It would take about 250 bytes beside its value, and each eviction would miss the cache to free that |
| **A slot of 32 bytes that points into three queues** | Chosen. Rows and last writes are appended, and expire a buffer at a time with no lookup. Void slots go when one of the table's 32 pieces is full, so no tick rehashes it all |
| Handles to slots, kept in the entry | Not built. A second lookup of a warm key costs about 15 ns, so we estimate 0.3 µs a part |
| Readers' marks in the slot | Not built. One comparison of times already spares nearly every vote that lookup |
| No slots for the rows of indexes until someone scans | Not built. Members do list their claims, so only the benchmark would gain |

The row cache is now 32 MiB of outlines and 20 MiB of documents, where it was 32 MiB of both. The slots take about 16 MiB once those are full, by estimate.
The rig has no RocksDB, so the figures above do not have what that saves.

## Warming

Safe Rust has no prefetch, but the misses of a short loop overlap. So a stage first reads a word from all that its batch will use, in one loop for each level of pointers.
Those loops are now about an eighth of a step.

**Wrong guess:** to warm a part's keys as it arrives. On real processes its vote still missed, we think because a part's timestamp is a little ahead, and the vote comes a tick later.
In the rig it does not, and the move showed nothing there. It was not profiled again on real processes.

## The long tick

To cut an epoch into slices took about 3.5 ms, in every replica at the same moment. Full slices are now cut one in each tick, from a second before the epoch closes. The report
keeps those whose stamps are still the epoch's, and its share of a step fell from 6.2% to 2.5%. The longest step of a run stayed at 9 to 15 ms, against 13 to 20, which this machine's noise may explain. What is left is the tree of ids, and the chain of digests, which runs from the last slice to the first.

## What is left

Applying takes about a quarter of a step, votes without rule 1 a seventh, and hearing and counting an eighth. On 32 cores at 11,000 a second (b056f0b3), the largest function of these
folders had 1.0% of a replica. The ordered sets of stamps have under 1% of a step, and tallies about as much, so both stay.

While someone scans, every locked write also goes into a tree of keys, as before. The rig does not scan, so that cost is not measured.

## Tests

| was | is |
|---|---|
| `keys_with_one_hash_are_kept_apart` | Gone. Hashes have 64 bits, so it could find no pair. Keys are still compared, and no test shows that |
| `it_answers_with_the_last_row_that_was_put_or_not_at_all` | `a_key_has_its_lock_its_last_write_and_its_last_row_or_none_and_void_slots_do_not_pile_up` |
| `the_oldest_rows_make_way_when_others_come_or_grow` | `the_oldest_rows_make_way_when_others_come`, since an arc now goes whole, and `documents_make_way_and_their_outlines_stay` |
| `it_answers_as_a_sorted_map_would` | `last_writes_answer_as_a_sorted_map_would`, unchanged |

To cache absence changes when a replica fetches ahead, and so shifts ticks. With it, `a_much_read_record_is_read_and_updated_at_a_distance_while_other_readers_desert` failed on top of
b056f0b3, where it had passed. At 9aea6500 it fails with or without. There, 1 of 12 draws of its traffic passes either way, and they save 87.4% of updates without the change, and 86.6% with
it. That is [bug 64](bugs/64-much-read-record.md), and we left the test as it is.

[Bug 143](bugs/143-missed-by-one-of-four.md) needs a new message, and nothing here bears on it.
