# 168. Calls that each update two busy records often end as conflicts

**A stated limit.** [A record takes one update in about three round trips](../../docs/reference/limits.md#a-busy-record),
and calls that need two at once are saved while each is offered no more than a third of that.

**How it showed.** [Our own traces](../needless-refusals.md#records-that-several-members-update) saved 78 and 95% of
them, at a round trip of 30 ms. The test, `calls_that_each_update_two_busy_records_are_saved_at_70_ms`, lost 58%.

**Cause.** Those traces offered each record half of its capacity. The test offered 5 updates a second at 70 ms, where a
record takes 4.2 to 4.9. A call's turn at one record also lapses while it waits for the other, which is why pairs fail
well before single updates do.

**What failed.** [Precedence](../precedence.md) for the oldest call hardly helped. Nor did a prototype that ordered calls by
age over all their keys: those that wait hold idle keys, and the waits chain. [Priority](../priority.md) leaves these calls
to their turns.

**Tests.** The old one demanded more than the records can take, and is gone.
`calls_that_each_update_two_records_that_are_a_third_busy_are_saved_at_10_ms` and the two after it measure the capacity,
demand that an update takes at most 3.5 round trips, and then that 99.9% of 2,000 pairs are saved at a third of it.
`past_that_limit_they_end_as_conflicts_and_in_nothing_else` offers the old rate, across two shards, where two thirds fail.
