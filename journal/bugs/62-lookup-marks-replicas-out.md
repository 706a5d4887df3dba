# 62. A lookup made a healthy shard seem to have no quorum

**How it showed.** While an epoch was being applied, all six replicas answered `FindHeader` with `NotReady`, and the client
refused other calls until a probe was answered.

**Cause.** `NotReady` meant both that a replica is out of service, and that it has yet to reach an epoch.

**Fix.** The archive says `NotApplied` instead, which also covers a question about a transaction. A lookup's `NotReady` no
longer counts against a replica.

**Test.** `looking_for_a_header_does_not_make_a_client_refuse_calls_for_want_of_a_quorum`.

**Cost.** The wire has a new refusal.
