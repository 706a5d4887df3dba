# 49. Any member could stop another from paying, or from reading its balance

**How it showed.** A member paid another five cents a second, and kept each from a different replica. No two replicas then agreed on
the balance until the seal. The victim could not read it, and every debit that had to begin a round ended as a conflict.

**Cause.** A debit that began a round read the newest balance, although voters check only a lower bound. Nothing cites an add, so a replica
that was kept from one had no reason to fetch it. And a pause waited for every add that was stamped before it, however late that came.

**Fix.** A round begins from the sealed credits less all debits. A debit that needs newer credits waits a grace for the balance, and then
states a headroom of 0 and leaves it to the voters. Replicas name to their peers the adds that commit off the fast path, and fetch what
two have named. An add that is stamped before a pause is refused once the pause is 50 ms old.

That left the adds that stay undecided for all 250 ms of each long pause, because they wait for a key, or lack a part at a round trip of
70 ms. An overdraft then ended as a conflict too. So a reader now [keeps a long pause open](../../docs/internals/reading.md#counters) until it is
cleared, and a debit that has been refused twice waits for the balance. The round that ends such a pause is no longer waited for: a liar
could stay silent in it, and so have later adds pass the one honest replica that was still pending.

**Found by an independent check.** A liar that had filled what is remembered of it could repeat one honest peer's name, and each
repeat had a part asked for: 256 for one message. A name that is too old to keep now counts for nothing.

**Found by a second.** It found no wrong total, and three more ways to keep a balance from being read.

- A check was sent at most 75 ms before its pause. From further away it always came too late, and no payer had to be hostile. It is now sent a round
  trip sooner, and the attempt begins early enough to read its records first.
- An add waited for a key, had its acks split, and had the liar lead view 1. At a round trip of 40 ms that outlasted the pause. It outlasted the finishers
  too, and so passed for stuck, as in [bug 56](56-reader-splits-its-acks.md). Now view 1's leader has 3 round trips to propose, and a finisher and a pause both last
  for the longest stall.
- Reads that waited for stalled adds could use up the part of a call in which it sends. A reader now goes to the pauses after one such read, and tries them to the end of its call.

**Open.** The slowest add takes 2 s at a round trip of 100 ms. A pause that long, and the wait for it, do not fit in a call unless adds wait nearly all the time. And a replica
knows only its own shard's round trip, so it does not allow for a stall in a wider one. To allow for that everywhere would let any reader hold adds for 72% of the time.

**Test.** `client::paying`, `a_busy_balance_can_be_read_from_far_away`, `voting_attacks::hostile_payers` and `voting_attacks::longest_stalls`. The last
test there is expected to fail.

**Cost.** Beginning a round takes two round trips where it took one, and its headroom leaves out the last few seconds' credits, so an
account that spends what it has just been paid begins rounds more often. Off the fast path, each voter sends each peer 40 bytes for an add.

Adds can wait for longer than was promised, which is [bug 92](92-open-pauses.md). Under attack a balance can take nearly 4 s to read. An overdraft is denied only
if that is done within 3 s, and otherwise ends as a conflict.

**What failed.** A part that waits for a key was made to give up at the end of its grace, if another shard's finishers were asking for it. That
ended the first way, but only at a short round trip, and an honest write then starved in
`a_liar_and_one_replica_that_lacks_the_part_do_not_starve_a_waiting_write`, so it was taken out. To keep a pause open only where
the slow add is held does not do: the other replicas let later adds commit. To refuse the adds of a member that has spoiled a pause lets each of a
hundred spoil one.

**With [a shorter wait for split votes](142-split-rounds.md).** A stall in a shard 40 ms wide no longer keeps a near counter from being read, and that test passes. At 100 ms the slowest add takes 1.76 s,
and a pause ends at 1.75, so that one is still expected to fail. What binds is [bug 92](92-open-pauses.md): a longer pause is a longer wait for every add.

**With [a shorter wait in round 1](142-split-rounds.md).** That add takes 1.35 s, and its test passes. If the liar splits round 1 too it takes 2.78 s, so `nor_does_that_one_keep_a_counter_from_being_read` is expected to fail.
An independent check tried other distances. With two rounds split, the counter is unreadable from 30 ms. With one, it is if the add stalls in a shard 70 ms wide and its own is 30 ms or less.
