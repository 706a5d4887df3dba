# 90. One call could keep a whole queue of batched calls from being sent

**How it showed.** An independent check of [bug 5](05-batch-misses-index.md) ran random calls in batches against a model. Every answer was right, but some
queues ran their calls hundreds of times, with no rival, until they all ended as conflicts.

**Cause.** A call that creates a taken key remembers the record, so that it can fail in its turn without a read. If its own client then
changed that record, the batch held a version that the cache knew to be old, and was run again without being sent. The call brought the same version each time.

**Fix.** It remembers the newest version that its client knows.

**Test.** `a_call_that_finds_its_key_taken_lets_the_others_through_after_that_record_has_changed`, and
`random_calls_in_batches_are_told_what_they_would_be_one_at_a_time`. A second independent check mixed in calls that are not batched,
`get_for_update`, idempotency keys, dropped calls and an interrupted feed, and found nothing in 41 seeds. One of them is
`random_calls_that_are_repeated_or_dropped_are_told_only_what_happened`.
