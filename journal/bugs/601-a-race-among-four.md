# 601. A call that lost its races among four replicas ended as unavailable

**How it showed.** In one run of the promises, a contended debit ended as `Unavailable(TimedOut)` while exactly four replicas worked.

**Cause.** With four replicas one no is enough to abort, but a reason is believed only if two voters give it. A race that one replica
saw thus had no reason, and the client took every abort without one for a late replica. The simulator gives the same error that way.
The failed run itself was not replayed.

**Fix.** An abort with no agreed reason now says whether any voter named a rival, and the call then blames its rivals. A liar can use that
to turn `TimedOut` into `Conflict`. Both mean that nothing was saved, and nothing else depends on it.

**A second way,** found by reading and not shown by a test. A debit that began a round had one timeout around all its reads. That fired
just before its own read of the debits ended, and so lost the note that the read had waited for a key. Now only the reads that know
no deadline have a timeout.

**Tests.** `rivals::a_call_that_loses_every_race_among_four_replicas_ends_in_a_conflict`, and
`one_voter_gives_no_reason_but_shows_whether_there_was_a_rival`.
