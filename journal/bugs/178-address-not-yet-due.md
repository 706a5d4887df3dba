# 178. A replica that restarted before its new address was due listened there, and said that it was ready

**How it showed.** An independent check of the operator's tools moved one replica's port from the next day, and
restarted it. It passed `/readyz`, but no client could reach it.

**Cause.** It listened once, by the newest terms that had its key, whether or not they governed. So one that did not
restart had the opposite fault: it stayed at the old address when the new one fell due.

**Fix.** `server/listening.rs` follows the address that governs, as those who dial it do. If it cannot listen there, it
logs why, fails `/readyz`, and tries every second. It does not stop, since it still dials its peers, who may need its
vote. One that is started early on its new machine listens at the new address, and is not ready until that is due.
`--listen` still overrides all of this. The first version looked the name up within a tick, so a dead name server would
have stopped its votes.

**Tests.** `a_replica_that_restarts_before_its_new_address_is_due_listens_at_the_old_one`, and
`a_replica_moves_when_its_new_address_is_due_and_is_not_ready_until_it_can`.
