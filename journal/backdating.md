# Bounding a backdated write, without trusting one clock

**The problem.** A shard's clock is held to its peers' last readings, so that [one fast clock](bugs/43-clocks-ahead.md) cannot close the
future. So when its links are late by 30 s, its epochs stay open for 30 s more, and [a write can be backdated](bugs/1052-backdating-behind-slow-links.md)
by as much. One replica cannot tell these two runs apart: its links are 30 s late, or its own clock is 30 s fast. In the first it must
not vote yes. In the second, beside a liar and an outage, it must.

| option | result |
|---|---|
| Vote no on a part that is late by the replica's own clock | It bounds backdating. But one fast clock stops a shard in which four work |
| Time round trips, and bound each peer's clock from above | It tells the runs apart, but needs an echo of the clock and more state. Not built |
| Abstain on such a part, until two peers have voted yes | Chosen. It needs no new message and no level |

The votes tell the runs apart. Of two peers one is honest, so the first honest yes always comes from a replica that got the part in time by
its own clock. If only our clock is fast, the other three vote yes, and we follow one hop later. The replica already noted a second yes,
in order to fetch a missing part. Only a yes is held back: a no, an ack, a later round, a hand-over and the holding of a part ignore age.

## How late is late

A part that has spent 3 s in a queue looks just like one that was backdated by 3 s. So every bound refuses some honest parts.

| a part is late, after its epoch's end | result |
|---|---|
| 2 s, when the epoch should have closed | Feeds stay as they are. But in an overload the peers' readings are late too, which holds epochs open, and calls are saved by that |
| 5 s, or the charter's `close_after_ms` if that is more | Chosen. A call with the default timeout is over by then. A feed from "now" has to start 3 s earlier |

Age is judged when the part is taken in, and not when it is voted on, so a wait for a key, a reader or a lease does not count.

## Cost

- A call with a longer timeout, whose parts take over 5 s to be taken in at all but one replica, now aborts and tries again. Replicas refuse a
  part that is ahead of the shard's clock. So while a shard's links stay over 5 s late it saves nothing, where such a call could succeed before.
- A shard of four with one clock that is over 5 s fast takes one more hop to commit. Otherwise there is one comparison for each part, and no message.
- An honest clock that is slow, together with the liar and slow links, still lets a write be backdated by that clock's error.
