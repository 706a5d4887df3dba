# 552. One part that was fetched late held up a shard's seals for 11 s

**How it showed.** In one simulated overload of about thirty, the newest seal became 14 s old, and stayed so after the load
had ended. A replica that the seal needed held one transaction, and was doing nothing about it.

**Cause.** A replica hastens what it holds when an epoch closes. This part was fetched afterwards, so it got the timer of a
part that is in no one's way. That is up to 22 round trips, and the replica's backlog had stretched those to over half a second.

**Fix.** A part that becomes held after its epoch has closed is hastened at once.

**Test.** `a_part_that_is_fetched_after_its_epoch_has_closed_is_finished_at_once`.
