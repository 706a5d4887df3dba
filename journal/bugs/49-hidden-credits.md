# 49. Any member could stop another from paying, or from reading its balance

**How it showed.** A member paid another five cents a second, and kept each from a different replica. No two replicas then agreed on
the balance until the seal. The victim could not read it, and every debit that had to begin a round ended as a conflict.

**Cause.** A debit that began a round read the newest balance, although voters check only a lower bound. Nothing cites an add, so a replica
that was kept from one had no reason to fetch it. And a pause waited for every add that was stamped before it, however late that came.

**Fix.** A round begins from the sealed credits less all debits. A debit that needs newer credits waits a grace for the balance, and then
states a headroom of 0 and leaves it to the voters. Replicas name to their peers the adds that commit off the fast path, and fetch what
two have named. An add that is stamped before a pause is refused once the pause is 50 ms old.

**Open.** A payer can still keep the balance from being read, with an add that stays undecided for all 250 ms of each long pause. It can have
the add wait for a key. At a round trip of 70 ms it need only withhold a part. A debit that is covered is saved all the same, but
an overdraft then ends as a conflict, and not as a denial.

**Found by an independent check.** A liar that had filled what is remembered of it could repeat one honest peer's name, and each
repeat had a part asked for: 256 for one message. A name that is too old to keep now counts for nothing.

**Test.** `client::paying`, and `voting_attacks::hostile_payers`, in which two tests are expected to fail.

**Cost.** Beginning a round takes two round trips where it took one, and its headroom leaves out the last few seconds' credits, so an
account that spends what it has just been paid begins rounds more often. Off the fast path, each voter sends each peer 40 bytes for an add.

**What failed.** A part that waits for a key was made to give up at the end of its grace, if another shard's finishers were asking for it. That
ended the first way, but only at a short round trip, and an honest write then starved in
`a_liar_and_one_replica_that_lacks_the_part_do_not_starve_a_waiting_write`, so it was taken out. A pause that outlasts every stall would have to
be over half a second long. It would come half as often, or honest adds would wait for more than two fifths of the time.
