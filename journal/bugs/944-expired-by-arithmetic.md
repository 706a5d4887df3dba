# 944. As an outage ended, an outcome that was kept was called expired

**How it showed.** An independent check of recorded histories asked for an outcome while a shard returned from an outage
that was longer than the retention period. Five of 40 calls were told `Expired`, and later ones got the proof.

**Cause.** The client worked expiry out from the newest seal. A shard that returns seals all that it has missed at once,
and prunes it later.

**Fix.** Four replicas must also say that they lack the epoch's report. `provenance` and `receipts` ask the same. We
first asked for the receipts of no transactions, but replicas answer that from a cache which outlasts pruning.

**Cost.** One round trip before an outcome is called expired.

**Test.** `an_outcome_is_not_called_expired_while_its_shards_keep_it`, `an_epoch_is_gone_only_on_the_word_of_four`.
