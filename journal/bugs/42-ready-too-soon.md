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
