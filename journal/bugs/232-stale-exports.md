# 232. Exports of an abandoned upgrade let `--drop-open` destroy a saved payment

**How it showed.** An independent check of the operator's tools made the exports, ran the old build again, and killed it
just after a payment was saved. The old exports then let all six folders drop the payment, and the shard never started.

**Cause.** An export said that its folder was ready, and not when. Old ones were found out only by a logged commit, and
a payment that six votes have saved is only prepared in the logs.

**Fix.** An export bears the time of its check. It counts only if that is later than every sign of the old build
running: this log's closed epoch, its open transactions, and the old seals in all exports.

**What else was considered.** Holding a folder against its own export, by a digest of the log, needs no clock. But an
operator who renews its own export and keeps the peers' old ones would pass that.

**Cost.** An operator who checks while another shard still runs must check again. Exports that the last release wrote
must be made again.

**Test.** `no_order_of_the_steps_loses_a_payment_or_strands_the_shard`, in `testkit/sim/tests/upgrading/steps.rs`, and a
planted bug.
