# 192. One hospital's documents stopped an insurer's run for every hospital

**Found by** an independent check of members' authority.

**How it showed.** Beside 200 claims with documents of 950 KB of nested objects, each run ended as unavailable, with no
ruling on another hospital's 40.

**Cause.** A transaction ruled on 64 claims of any size. Reading them outlasted its timeout, which passed for an outage.

**Fix.** A transaction rules on at most 1 MiB of claims, or on one. A stored document that is denser than any real Claim
is not parsed, and its claim is skipped with that reason.

**Cost.** A transaction fetches its claims in two steps before it begins on them.

**Other ways.** The limit on a document's objects is not enough, since it must let in a third of what that
hospital sent. To try a group one by one after a timeout would still cost a timeout for each group.

**Test.** `large_documents_do_not_share_one_transactions_time_and_keep_their_order`, and `fhir/tests/sizes.rs`.
