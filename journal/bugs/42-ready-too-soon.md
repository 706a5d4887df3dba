# 42. A replica said that it served before it counted again

**How it showed.** `--liars mixed --faults corrupt` saved half of a shard's calls, and `--faults wipe` could stop its seals. It
looked like the cost of a damaged disk beside a liar. It was three faults at once: the benchmark struck the next replica as soon
as the last said that it served, as an operator would who watched `/readyz`.

**Cause.** A replica served between rounds of copying, and then stopped again. One that had rejoined served before its fence's
epoch was sealed, when it could not yet help with that seal. And damage in a store is found only when it is read.

**Fix.** A replica stays out between rounds while it is far behind and gaining, and does not stop for a round that it began near
the seals. Its health says whether it is ready: serving, within 4 epochs of the seals, and past its fence. `/readyz`, `status`, the
check before a replacement and the benchmark go by that. It still votes sooner, since seals that are held up may need it to. After
damaging a store, the benchmark also waits up to 30 s for the replica to find out.

**Test.** `a_replica_that_says_that_it_serves_again_does_not_go_back_to_catching_up`, and
`a_replica_votes_as_soon_as_it_has_rejoined_and_is_ready_once_its_fence_is_sealed`.

**Cost.** A run of the benchmark has room for fewer faults on disks.

**Run again.** One shard, for 30 s, on four cores of a busy machine. No run left an outcome unknown, or failed its audit.

| flags | calls a second | saved | oldest seal |
|---|---|---|---|
| `--liars mixed --faults corrupt` | 1,000 | all | 4.0 s |
| the same | 8,000 | 23%, and 32% with no fault; the rest were shed | 4.1 s |
| `--liars silent --hostile-percent 6 --faults wipe` | 800 | all | 4.3 s |
| the same, twice | 3,200 | about half, as with no fault | **7.2 s and 6.8 s**, and 4.5 s with no fault |

The last row misses the target of 6 s on a shard that was short of processors. At e7d44ff, with processors to spare, the same run
saved all but 3 calls, and its oldest seal was 4.4 s. `--shards 1 --rate 8000 --seconds 30 --liars mixed --faults corrupt`, which first showed the bug, saved
all 239,823 calls, with no seal over 4.3 s old.
