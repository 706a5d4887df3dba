# 168. Calls that each update two busy records often end as conflicts

**Open.** [Precedence](../precedence.md) for the oldest call was tried, and hardly helped.

**How it showed.** [Our own traces](../needless-refusals.md#records-that-several-members-update) saved 78 and 95% of
them, at a round trip of 30 ms.

**Cause, by reading.** A call's turn at one record lapses while it waits for the other.

**Test.** `calls_that_each_update_two_busy_records_are_saved_at_70_ms` is expected to fail. It loses 58%. At 30 ms the
simulator, whose replicas take no time, lost under 0.1%.
