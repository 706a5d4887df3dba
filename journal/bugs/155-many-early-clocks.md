# 155. Five or six early clocks close the future, and the shard takes no write until it comes

**A limit** for five or six, which [the guarantees](../../docs/concepts/guarantees.md#beyond-the-assumptions) state. **Open** for three or four
beside another fault, or that stay early. By themselves, and if they are set in time, those do no lasting harm.

**How it showed.** It is what was left of [bug 43](43-clocks-ahead.md). An independent check saw that three early clocks
were enough.

**Cause.** The shard's time was then the early one, epochs closed by it, and a closed epoch never reopens.

**Fix, for three and four.** A clock *dissents* if it is over 8 s behind the median, but not behind what is closed.

- A fence takes five clocks that do not dissent. The liar gains nothing, since a start needs five replicas anyway.
- Beside two early clocks, a start waits a second for the sixth. So a third early replica does not start.
- A replica that runs ignores the early clock of one that has not started, whose beacons would move its median.

A late clock in a shard that seals is behind what is closed, as is one in 1970, so neither dissents.

**A wrong guess.** At first a running replica went by the dissenters if it knew of two. An independent check broke that
three ways. A beacon that is 12 s on its way looks like a late clock, and after one pause the shard kept that time for
good, with every clock right. Dead replicas' last readings did the same. And a paused dissenter soon fell behind what
was closed. Only a start now waits for clocks. A second check blocked that for ever with one slow link, so it
allows for the time since it first asked, and thus waits no longer than the clocks are apart.

**Cost.** Four early clocks look exactly like four right ones, and two that stood still during an outage of the whole
shard. That shard used to start, and now waits until one of the two is set, as does a shard with one such clock and a
replica down. `status` says so. Late clocks can likewise hold up a start in a new shard, or while seals are held up. We chose the harm that ends with the fault.

**What is left.**

- Five early clocks and a right one look like an outage, after which the liar shows an old time. The shard must then go
  on. Six look like an outage and nothing else.
- Three or four win beside another fault. The liar, or a clock that is behind what is closed, counts among the five. And
  a third early replica starts if one of the other two is down or cut off just then.
- Early clocks win once they have been wrong for as long as they are early.
- So does a third that leaps under a running replica, once [the leap is followed](43-clocks-ahead.md). That is at once if
  three peers show its time, even if one of those has not started.
- A start that waits remembers the early clock of a peer that has since been stopped.
- Our fix caused this one. Operators who set all six clocks forward by over 8 s, and restart in turn, stop the shard from
  the third restart until the fifth. The fix stays, since that harm ends when they go on. No rule can let the third
  or fourth start: so far, the run is the very one in which only those four clocks are early. Clients might ignore the
  clock of a replica that has not started, which would cover the third restart but not the fourth. That is untried.
- While three are early, clients go by their time, and calls fail until they are set.

Only a witness from outside could tell. Members' clocks will not do, since any member may lie, and an idle shard must
seal. Other shards' clocks could, where there are any and they did not share the fault, but then one shard's start
would wait for another's. So could operators' consent to a long jump, but then no shard would return from an outage
unattended.

**An independent check** upheld the argument for five, and added a step. It showed that the shard must serve at the early time, but not that it
must stop once the clocks are set. In the outage it must save a write. So it saves that write in the other run too, and promise 2 puts every
later one after it, whether or not the epochs between are sealed. Later writes must then wait, or bear false times. A shard could keep its
lead over its clocks for good, but a transaction has one time in all its shards, so five clocks could then move the whole consortium's time.

The argument does not cover three or four. A shard could close an epoch only once five clocks have passed it, or all but one of those that
it hears. That is untried, and has to survive the slow links that broke the wrong guess above.

**Tests.** `clocks_ahead.rs`. There `after_five_early_clocks_a_shard_waits_for_their_time_and_has_lost_nothing` shows the limit, and
`and_while_three_clocks_leap_under_running_replicas` is expected to fail. On real processes,
`a_shard_that_boots_with_four_early_clocks_says_why_it_waits_and_serves_once_they_are_set`.
