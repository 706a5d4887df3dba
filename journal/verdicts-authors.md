# The author's side of shard verdicts

An author used to gather votes, choose between a fast and a slow path, appeal, and drive the log shard. Now it sends the parts,
waits for four acks in step from each shard, and passes them on. That took no decisions. These did, and nearly all come from one fact:
**an author no longer sees votes.**

## Whose reason is believed

The third promise says that a client accepts nothing that fewer than two replicas vouch for. An ack lists the reasons that its sender
has heard, since a replica may ack a no without having voted.

| option | what is wrong with it |
|---|---|
| Two acks list the reason | Every honest replica repeats what the liar told it. Beside an outage and one honest no, the liar turns a conflict into a denial, which no retry follows. It is now a planted bug |
| Only a sender's own reason counts | Safe, but the two that voted no for a reason need not be among the four whose acks come first |
| **Count voters.** A voter's reason is its own word, or what two senders report of it. Two voters must agree | Chosen |

"A record that it creates already exists" needs four voters if the record can be deleted, since only a quorum includes a voter for the
delete. Those four must be in step, and hearsay has no viewpoint, so only a sender's own reason counts there. A quick liar is among the
first four acks, and would leave three every time: the call would retry until its time was up. So the author announces the abort at once,
and waits for a fifth ack before it reports that one reason. It waits for twice a usual verdict, at most 100 ms, and not at all if the
missing replicas are down.

With four replicas, three to one aborts with one reason, so the client is told none. It already took that for a conflict.

## Acks that cost more than they should

A verdict can be had in three ways. The last two make the other shards verify signatures, where MACs would have done.

| from | the liar can force it by | so it is taken |
|---|---|---|
| four acks with MACs | | at once |
| four acks, one from a replica that has spoiled MACs or signatures | spoiling them | after the same short wait for a fifth |
| a replica's `Verdict` | showing it before the fourth ack arrives | at once from two replicas, and from one after that wait |

The old code counted a suspect only after its first retry, which is 100 ms or more. That was harmless while five votes were usual, but a
spoiler beside an outage would now pay it on every commit.

The old code also chose, among five or six signatures, those whose roots were cached. That is gone, unmeasured: the author
now decides on the fourth ack, so it seldom has a choice.

## Judging replicas

A replica's record of *lapses* said whether to wait for its vote, and put it last for reads. Two acks are now missing at every commit,
so their absence says nothing. The first guess was to delete lapses. But each of 340 members reads a shard only a few times a second, and
would then find a silent liar only by hedged reads. So a replica whose ack was missing *owes* it, one at a time, and lapses if it is not
there within twice a usual verdict, or 50 ms. The gain was not measured. A late ack is timed by the session's last step, so an idle client takes a slow liar for prompt.

A shard is *behind* if three replicas say nothing about a part for a second. A replica that has voted yes now says nothing either, so a part that
waited for a key at two replicas put its shard behind. Where two say that they wait, the others no longer count.

## What the benchmark could no longer see

`hostile_held_share` counted commit votes. Counting acks of a yes in their place gave 0% for the `flood` raid, whose parts each hold their keys at
one replica and abort: a test of the benchmark caught that. Inferring it from the reasons would count parts that were only held back, which is
the defence being measured. So an ack has a flag that says whether its sender holds the part. The client uses it too, to forget a refusal that
was later made good.

## Checks

Four clearances in step confirm any check. A quiet answer stands for a clearance only if all of one replica's answers have one viewpoint.

The guard against lost rows now covers every check. A sealed check names no time, so its clearances must come within 3 s. Holding every check to that
would fail long pauses under a longer grace. The others name their time as a vote does, and replicas apply the guard as of that time.

## The limit on concurrency

It had two kinds of trip for a commit, votes and confirmations, and halved what took two round trips. There is now one kind. A shard is
timed by its fourth ack, and the whole by two thirds of the call. A check is one round trip, and is no longer halved. A commit that needed a
later round says nothing of the load, as one that needed a later view did not.

## Left out

A replica answers `Inquire` with `Lacks` if it has no part. The author could then send a large part again. It does not, since the replica fetches the part
from its peers once two have voted yes.

## Two things that looked like outages

**Two replicas that are not ready.** An independent check saw calls on hot keys end as unavailable beside four working replicas, where they should end as
conflicts. A starter and the liar both said "not ready", and two are enough to believe a refusal. It is true of those two, but their shard still has its quorum. It now takes three.

**A stall of a second.** The slow test `calls_of_three_seconds_outlast_stalls_that_follow_each_other` lost 3 of 3,300 calls on keys of their own. All five
replicas stand still for 0.9 s, again and again. The first guess, from reading, was their leases. A replica that wakes to five silent peers takes three for out, and its beacon says
that it abstains, so every part that arrived meanwhile is given up. Now a replica without its lease counts no silence, and a lapse of under 2 s is not announced.
The test then lost 3 calls as before.

Three is what 200 calls a second have under way when six stalls begin. A replica that had voted yes woke with its last timer long past, and gave up before
its peers could vote. So a wait now begins again after a gap of over half a second between ticks, and at most 2 s late. None of this does more than delay giving up.
