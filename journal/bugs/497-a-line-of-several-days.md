# 497. A service inside another claim's line of several days was paid twice

**How it showed.** An independent check billed three daily visits on one line, and the second day's under another account
number. Both were paid.

**Cause.** Except for [a room](490-overlapping-nights.md), a line had one key, which went by its first day.

**Fix.** A line has a key for each of its days, and periods are compared as nights are. A one-day line reads only its
own key, so the long line must be the one that pays.

| option | why not |
|---|---|
| Keys by the month | Every recurring visit would cost a second attempt |
| A search by the long line | It finds only what was ruled on before it |
| Refuse such lines | They are in ordinary 837s |

**The bound.** A transaction has 1,000 keys in a shard, so a ruling leaves at most 800. A stay of 60 days with 20 revenue
codes would pass that, so a day's bare revenue codes share one key. The price is a second attempt for a patient's second
claim with such a code on one day. A claim that still needs more keys searches for earlier duplicates, and is held. If a
person accepts that doubt, which says so, only its first days are guarded against later claims.

**Tests.** `a_visit_repeats_one_on_a_line_of_several_days`, and the three after it.
