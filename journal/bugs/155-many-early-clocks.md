# 155. Five or six early clocks close the future, and the shard takes no write until it comes

**Open.** Three or four now do no lasting harm. For five or six, no rule among a shard's replicas can help.

**How it showed.** It is what was left of [bug 43](43-clocks-ahead.md). An independent check saw that three early clocks
were enough.

**Cause.** The shard's time was then the early one, epochs closed by it, and a closed epoch never reopens.

**Fix, for three and four.** A clock *dissents* if it is over 8 s behind the median, but not behind what is closed.

- A fence takes five clocks that do not dissent. The liar gains nothing, since a start needs five replicas anyway.
- A running replica goes by the dissenters if it has heard two in the last 5 s, or knows of three.

A late clock in a running shard is behind what is closed, as is one in 1970, so neither counts. The rule for starts was
not enough alone: a replica that waits to start still sends beacons, and the third early one moved the others' median.
To remember two dissenters for ever would let a silent liar and a dead replica hold the shard back after any pause.

**Cost.** Four early clocks look exactly like four right ones, and two that stood still during an outage of the whole
shard. That shard used to start, and now waits until one of the two is set, as does a shard with one such clock and a
replica down. `status` says so. We chose the harm that ends with the fault.

**What is left.**

- Five early clocks and a right one look like an outage, after which the liar shows an old time. The shard must then go
  on. Six look like an outage and nothing else.
- Four early clocks, two of them at replicas that run, still win if a right one is away for 5 s. A clock that is behind
  what is closed sides with them too.
- A liar beside two early clocks is the median, and can lead the shard ahead in steps of under 8 s.

Only a witness from outside could tell. Members' clocks will not do, since any member may lie, and an idle shard must
seal. Other shards' clocks could, where there are any and they did not share the fault, but then one shard's start
would wait for another's.

**Tests.** `clocks_ahead.rs`, in which `five_early_clocks_do_no_lasting_harm` is expected to fail, and on real processes
`a_shard_that_boots_with_four_early_clocks_says_why_it_waits_and_serves_once_they_are_set`.
