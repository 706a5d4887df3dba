# 942. After a pause or a leap of the client's clocks, "now" was another time

**How it showed.** An independent check of recorded histories, and of disks and clocks paused a client's machine, clocks
and all. A long scan and a table listing then showed old values, and a payment run passed over approved claims and said
that the ledger agreed. After a leap, a feed from "now" began in the future.

**Cause.** The client trusted its offset from the replicas for 30 s of its own steady clock, which a pause stops.

**Fix.** Whatever depends on "now" takes a `Present`, which four replicas supply during the call: listings, scans,
feeds, stopped seals, runs, searches, erasure and remittances. [The design](../the-present.md) has the rule.

**Cost.** One round trip for each such call, and none for a transaction that is saved.

**Test.** `now_is_what_replicas_say_during_the_call_whatever_the_clients_clocks_have_done`.
