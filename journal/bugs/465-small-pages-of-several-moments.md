# 465. Small pages of `/v1/scan` still showed a state that never was

**How it showed.** An independent check paged a scan as the manual had always said: a `limit` of 2, and `after` set to
`scanned.through`. A record that moved between the two requests was listed twice.

**Cause.** [433](433-pages-of-several-moments.md) gave a long scan an `epoch`, but left it to the caller to send that back. A page
that held all of its `limit` had none.

**Fix.** `scanned.through` carries its page's moment whenever there is more, so a program that sends it back needs no change. For
a snapshot that is the epoch. A first page of the present names its range and its version instead. The second page then waits for a
snapshot, checks that the first is the same there, and is otherwise a conflict.

| considered | why not |
|---|---|
| Read every page that has more after it from a snapshot | A caller that takes the first of a queue would wait 3 s, and then conflict |
| A new field `next` | Programs that follow the old manual would still get wrong answers |
| Join key and moment with `//` alone | An older gateway behind the same load balancer would take that for a key, and skip `KEY-1`. A space sorts first |

**Cost.** A caller must ask for the next page within a minute. One whose first page is busy must begin with an `epoch`.

**Test.** `small_pages_are_of_one_moment_or_end_in_a_conflict`.
