# 940. A client with a slow clock believed retired replicas

**How it showed.** An independent check of files and charters set a client's clock ten minutes back, after all six seats
had been replaced. Beside old copies of the replicas it read a replaced value, and was told "Saved" and "frozen".
Without them it reached no one, and could freeze no key.

**Cause.** The seats were chosen by the machine's clock, and that clock was then corrected by those very seats.

**Fix.** A link's timestamp has come, since its voters waited for it. `Charter::seats_by` never goes by an earlier time,
so at most one key in a shard is retired. Clients, couriers and a replica's own choice of peers all have that floor.

**Cost.** None.

**Test.** `a_client_dials_no_seat_that_its_chain_proves_to_be_retired`, `nor_does_a_freeze`. No test boots a replica
with such a clock.
