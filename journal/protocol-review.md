# Reading the protocol as an attacker

We read the replica, the commit machines and the client line by line against the four promises, looking hardest at signed
outcomes, the sealed store, spilling, the hand-over and the shard clock. We found no way to make a replica panic, decide
twice, or accept an unauthorized write. We found one way to make honest replicas throw away good stores, and five ways for
one member to use up a shard. Each has a script that failed before its fix.

## Honest replicas cut pages differently

A page's digest left out the signatures on seals, which differ between honest replicas. The count of bytes that ends a page
did not. So two honest replicas could end a page of history at different rows, and the scrub empties a store when 2 peers
agree against it. In a split of 3 and 3 that can be any of them. No liar is needed, since a signature's length depends on
the batch that it was in, but one can widen the gap. A seal now counts for nothing in a page's size.

The script (`recovery/pages.rs`) at first passed without the fix: its liar padded a batch with copies of one statement, and
the signer removes duplicates. It shows the pages differing; the emptying follows from `scrubbing.rs`.

## What a member could use up (`exhaustion.rs`)

| attack | why it worked | now |
|---|---|---|
| A small part with 16 scans, or with reads of large values | Only reads were metered, not the checking of them at the vote | The ledger and the claims count what they look at. The author pays, from an allowance apart from that for reading |
| Scanning a range of deleted keys | A scan paid for the rows that it returned | It pays for the keys that it passes |
| A part of 100,000 empty items | 6 bytes each on the wire, about 100 in memory | An item weighs 256 bytes more than its encoding |
| Large parts that are decided at once | They leave the author's budget but stay in memory, and a full replica refused everyone | No member may hold more than it leaves free |
| Evidence and accusations with bad signatures | Each cost a verification, without limit | 50 a second, and then the sender goes unheard |

## A long run of empty epochs

Each epoch took a round of reports, about 285 a second, so a week's outage took half an hour to seal.

- **One seal for a span.** Replicas close at different moments, so they would choose different spans. Two could both be
  sealed, and the chain would fork. A receipt would also change its form.
- **Sign only the last of a chain of empty reports.** A receipt from the middle would need the chain.
- **Send up to 64 ordinary reports at once.** We chose this. They share one signature, and no format changes.

It has one catch: a late report of a run can be sealed when the earlier ones are not, and replicas used to stop reporting at
or before any seal that they knew. They now fill such a gap, which the later seal proves empty.

The first version passed its scripts and 11,500 seeds, and was wrong on real processes. With a charter founded a week ago, 4
replicas ran at about 3,700 epochs a second and left the other 2 behind. The 6 hours of retention passed in 6 seconds, so those
2 emptied their stores and copied everything, again and again, and saves took up to 2 s. That showed three faults:

- Retention was counted in epochs, so an outage used it up, and a transaction that was in flight could no longer be asked
  about. Pruning now goes at most at twice the pace of time.
- A replica far behind was fed one seal with each beacon, which kept it from ever starting to copy.
- It takes 4 to seal but 5 to commit. Runs now wait for the fifth.

Afterwards the same cluster sealed about 2,700 epochs a second for half a minute, which would be a week in 4 minutes, and then
about 1,100 while one replica lagged. No store was emptied, and every save took under 200 ms. Both runs were on 16 cores of a
machine at a load of about 145, at the lowest priority, and neither was taken to the end.

## Checked by reading, and found sound

- **Voting the known outcome** adds votes only once the decision is final, and never enough for the opposite one.
- **Signed outcomes**: every path to `learn` has checked evidence, 5 acks, or the word of 2 replicas.
- **Relayed MACs**: a good MAC beside a bad signature can cost a proof its fourth vote, which the receipt replaces.
- **Applying in slices** can be begun again after a crash, for puts, deletes and adds.
- **Copying** ends only when history has been replayed through the newest snapshot used, and restarts from the mark.
- **Spilling** keeps all that is unsettled in memory, and gives up claims only in closed epochs.
- **The hand-over** hears an honest voter of anything that committed with a lost vote. Its parts are never voted on.
- **The shard clock** can be a liar's only while a replica is starting, when nothing uses it.
- **Table rules and nets** cannot overflow, and a prefix never names a member that it has not spelled out.
- **The client** never runs a closure again while an attempt might commit.

## Left as it is

- Allowances are for each member. Enough members together can keep a replica busy, each within its own.
- One vote can still read 1,000 values of 1 MiB before its author is made to wait.
- A shard's liar can send its peers validly signed messages, each under a new root, as fast as the transport lets one party.
- While an outage is being sealed, a liar that claims to keep up can leave the fifth honest replica behind, and copying.

## A second reading: charters, gaps, the feed, lapses and audits

We read the same way the five changes that only their authors had seen. We found no lost or reversed commit, second seal, wrong read or panic.

**The doubt came one tick late.** It was worked out before a tick's voting, and the next tick takes its requests first. So a replica that voted for a
change, and then stalled for 0.65 s, took a part from a key that the change rotates, dated in the new key's time, and voted commit on it once it had the
link. Beside 2 replicas that missed the change and a liar, that is the fourth vote. The doubt is now worked out after the voting too.

**A run crossed the fence.** A rejoined replica that filled a gap sent the whole run. Its reports up to the fence were withheld, but those after it were
signed, and chain through them. The hand-over should keep even those true, but the argument for runs says that whoever signs a report has signed or seen
sealed the ones before. Such a run now ends at the seal.

**A planned replacement lets a liar stop the seals, and this review did not fix it.** The old key is cut off when its time ends, and its successor is fenced. A
transaction that is prepared just before then has 4 honest replicas left and needs 5 acks. In the script, with the liar silent, the shard had closed
epoch 61 and applied only 3. The threat model had this for a disk that fails by accident, and now has it for a moment that everyone knows.

We tried having the shard vote abort for the 2 s before a replacement, since 4 abort votes are final and earlier transactions get time to finish. That
passed the script at five timings. It failed the random runs (seed 81 among others), which demand that a transaction commit once the faults are over, and
it would have stopped a shard for 2 s even to replace a dead replica. We took it out. The better cure is to keep the old key connected, for its own time only,
until that time is sealed. That needs the transport to admit two keys for one seat, we thought. [It was done later](stranded-transactions.md), with one key at a time.

Sound, by reading:

- **The notice and the doubt** survive a restart, a copy and a hand-over, and a replica that missed the change cannot make a fourth vote.
- **A link** is believed only with the members' signatures and the proof of that very transaction. Malformed terms reach only saturating arithmetic.
- **A retired key** counts for nothing later in signatures, MACs, positions or parcels, which die with their connection.
- **A report that a later seal proves** is fixed by that seal's hashes, whatever its signer forgot.
- **The feed** checks the asker's standing and each key's grant, stops at any gap in the history, and cuts pages only by what the asker may know.
- **Listening through a lapse** only takes things in. Votes, acks, the fallback and reads still need the lease, and so does every signature on its way out.
- **An audit** shows only reports, page counts and MACs. A tally's digest has a domain of its own, so it cannot be passed off as a vote's MAC.

Left as it is: a replica that has not heard of a change can keep a seal with a retired key's signature, since adopting the link drops reports but not seals.
The seal is true, and its peers hold good ones. We did not script this.

## A third reading: passing over

We found no way to get a part kept or voted on that should not be, to escape a budget, or to send a part to another shard. But the rule had assumed that the replica
which is passed over is the faulty one. A hostile member can choose it: it shows one honest replica a later rival, twice, and that replica's abort votes count as lapses.
So can an honest restart. The liar is then one of the five, and had two new powers. Each has a script in `voting_attacks/passing_over.rs` that failed before its fix.

**It could hold up every commit.** The slow path takes 5 acks and only five were asked. A liar that voted promptly and never acked was never counted as lapsing, and a
save in the script took 106 ms, where it now takes under 20. All 6 are now asked for acks, which costs one more message in a transaction whose log shard has someone passed over.
We did not build the alternative, asking the sixth once the fifth ack is late: it needs a timer, and the liar could still use up all of that wait.

**It could have an honest author barred.** Two witnesses to a missing part made a stall cost four times as much, and the replica that was passed over is a truthful one. With the liar's
word added, an author whose acks were slow was refused its key within six transactions. It now takes 3. The price is that an author who really does withhold its part from just 2 pays the lower rate.

**The simulator reached the new path but did not watch it.** Its check that no data leaves a shard did not look at parts that come with outcomes, and its attacker never sent one. Both now do.

Left as it is: while an honest replica is passed over, a liar that keeps back its vote when the other four disagree costs that transaction one retry, of 100 ms or more. And a strike for
withholding now rests on one honest replica that was sent the part and lacked it, where it used to take two.

## A fourth reading: retired keys, the waiver and hot keys

We found no way to make two seals, or to reverse a transaction, in the rules for a successor's fence, a seat that is replaced twice, or a seal that is taken in doubt. Two
things did not do what their arguments said. Each has scripts that failed before its fix.

**A retired key that had not heard of its retirement was believed about disks.** The argument has an honest old replica witness no position, clear no disk and give no hand-over
once its time is over. But only the old replica enforced that, and it may have missed the change, or be unable to get the proof. Its peers stay connected to it and counted its word.
So a lease could rest on a witness that the successor knew nothing of, and a hand-over on a peer that had seen none of the successor's votes. Beside a liar, either lets a replica with a
stale disk forget a vote. The scripts (`replacing.rs`) show each of the three being believed; we did not script the reversal that could follow. The peers now drop those messages.

**A waiver could cover a loss that no one knew of.** It covered all that was dated before its time. A start script that gives the present time would have waived every later loss,
at the very start that found it out, with no one deciding. It now holds only for a fence that is earlier than its time, and the replica warns of it. The runbook also said that nothing
sealed is at risk. That is true only of the shard itself: beside a liar, it could abort what another shard has sealed as committed.

`Withdraw` can only bring an abort vote, and only from the author. A parked read waits at most a second at each replica, and a liar cannot renew that wait. Only a member's own parts lower its
trust. Parked reads, sore keys and trust all have bounds.

We also read the copying of several pages at once, errands, reading ahead and the filter of spilled keys, and found them sound. All pages in flight are of one snapshot, the history's replay
covers what a restart leaves of a further stretch, and a store's failure on another thread still stops the tick before anything is sent.

Left as it is:

- A made-up announcement buys the trust for one part, and so does a real one with no evidence. So deserted keys stop only deserters who say nothing; the rest meet debts and strikes.
- A read is charged when it is answered, so one member can fill the room for parked reads. Others are then answered at once, and meet more conflicts.
- A server whose key is retired before any peer has admitted it takes their refusals for its release, and stops. The simulator starts a key only when it is admitted, so it does not show this.
- Errands wait in one queue. Many members, each within its budget, can put theirs ahead of the pages of a peer that is catching up. That became [bug 103](bugs/103-members-ahead-of-pages.md).
- Pages are still vouched for by any 2 connected peers, so a retired liar and a new one are two faults until the old time is sealed.

### The changes to tests, read by someone who did not make them

| change | is it as strict? |
|---|---|
| The auditor ignores what an unaware retired key says of its successor's time | Narrower, and rightly: no one who has the chain counts it. It also forgets what a key in doubt said of that time, so only the other five seats are checked for voting in doubt |
| Random runs replace a healthy seat beside a traitor, but not in fair runs, and reform the traitor if a third replica restarts then | Yes. Both exceptions are to runs that were not made before. About half of the runs that replaced a traitor now do this instead |
| `a_liar_cannot_strand_a_transaction_across_the_replacement_of_a_healthy_peer`, in place of the test that such a transaction waits | Stricter, since the liar never returns. It had lost the check that the transaction commits, which is now back |
| The check from outside pauses for a second before two faults of its second act | No check is looser, and the test was wrong: it killed a replica 10 ms after another came back, and demanded a quorum of clients that had not dialled it again. But 5 of the 7 calls that failed had given up with over a second left, which was the client's fault and has been fixed. That act no longer runs those faults back to back |
| That check leaves three clients out of those that must follow the chain | Yes. They never connect, and the promise is to those who do |

No random run reached the barring of a debtor any more, in 28,000 seeds, so a long sweep failed its own check of coverage. One run in 31 now has a member run up a debt, and 12,000 seeds bar it 86 times.

## A fifth reading: the client, the gateway and the shared vocabulary

We found no way to have a proof accepted that should not be, to apply a transaction twice, to mint money, or to make a client panic. The faults were in what surrounds the vote. Each has a test
that failed before its fix.

| what went wrong | why | now |
|---|---|---|
| A transaction was saved with a read that no one had checked, here of a deleted record | A part names one version of a key. After `create`, the assumed absence replaced what `entry` had returned | Such a read fails the creation, and so is confirmed like the reads behind any error |
| A lawful transaction was denied, however often it was called | It followed from a remembered record that was stale. Our own check stopped it before the vote, which is all that corrects the memory | The reads are confirmed before a denial is returned |
| The repeat of a saved, idempotent transaction was denied, and not recognized | The same: the first run's writes made the second break a rule | The same |
| A transaction was refused for as long as a shard that it no longer needed was down | A stale remembered record named a key there, and it was never sent | After an outage it reads afresh |
| With the founding charter file, the shell and a fresh gateway called any header of a later version a stranger's, and the library never asked about a new member's | Headers had begun to name their version, and were checked before any replica was dialled | The chain is fetched first. This is the way out of "unknown" |
| After that fix, such a header was still called a stranger's if the shard that answered first lacked the link | Any one shard's word on the chain was taken as the last | Its outcome is "unknown", which can be asked again |
| `verify` named a seat's new operator as the signer of old proofs, and of the lies that the old one was replaced for | It looked in the newest charter | It looks in the one that governed the statement |
| Adds of 2^63 - 1, 5 and 1 - 2^63 to one key were saved as an add of 0 | Their sum saturated | It is denied |
| A record that a snapshot showed was remembered as the present | Snapshots read through a transaction | They leave the memory alone |
| A replica that refused a snapshot or a feed which it had not reached was taken to be out of service. Beside one that was down, the shard seemed to lack its quorum | The refusal is the one that a starting replica gives | Such a refusal says nothing of its service |

Left as it is, from reading alone:

- A liar can slow an audit to one answer in 5 s. Dropping the slowest replica would also drop an honest one that is far away.
- A member that may create a key but not read it infers that the key is taken from two aborts for a stale read, and reads that then hold. A liar and a laggard could cause both. Nothing is written.
- A liar that floods a client with well-formed replies gets its share of every poll, and is never cut off.

## A sixth reading: the replica, its disk and its server

We found no way to reverse a transaction, to make a replica panic, or to get past a grant, and nothing wrong in the dropping of a retired key's word about disks.
We found one way to destroy a shard, and seven to use one up. Each has a script that failed before its fix.

**One member could make every log of a shard unreadable.** Decoding refuses more than 524,288 fields, from a disk as from a socket, and a vote's record has a few more than its request.
Rule 1 bounded every list in a part but the nets, of which a shard can check only its own. So a part with 174,000 nets for three other shards just fitted in a message, got six
commit votes, and was logged six times as a record that did not decode. A replica that restarted before it was pruned took its log for damaged. When all six did, as after a power
loss, each cleared its log and waited for a hand-over that no one could give (`recovery/lost_disks.rs`). The nets now have a limit, which leaves a part far short of the bound.

| attack | why it worked | now |
|---|---|---|
| Members in turn take half of the free room for parts | That each leaves as much as it takes does not leave enough: an honest part was refused | Each member may always hold its share of a reserve |
| Made-up transactions in the epochs that are next to be sealed, while seals are held up | Those epochs were never spilled, and a later one came back whole when its turn came | Only their commits stay in memory, or come back |
| The same, each acked by one replica | No one finishes what no one has prepared, so that replica repeated its ack for ever and never spilled it | It finishes them, once their epoch is closed |
| The same, shown aborted by another shard's seal | One receipt serves for any number, and each was logged at no cost | In a closed epoch they leave nothing |
| Good signatures in a request that will be refused | They were verified in the tick's batch, and nothing failed, so no one paid: 6,000 in one tick | A party may add 2,000 a second to batches |
| A liar asks for listings and hand-overs across aborted transactions | It paid for what was listed, which was nothing | It pays for what is passed |
| A liar answers a peer that is catching up with a page of old seals | They were verified before the page was vouched for | They are verified after |

Left as it is, and not scripted:

- A party that knows many stamps, as a liar does, can bring spilled transactions back into memory faster than one batch in a tick moves them out.
- Stuck transactions of a dead shard compete for finishers with all others, so many of them slow the finishing of the rest.
- A listing of 4,096 headers does not fit in a message if each touches more than about 60 shards.

## A seventh reading: the sixth's fixes, and what it left

We found no way for those fixes to lose a transaction or to frame anyone. A party that has used up its places in batches is not refused: its signatures are verified singly.

We then looked for anything else that a replica takes in and cannot later read or send. A part is logged, spilled or passed on only once it has passed rule 1, here or at its voters, and seals, positions
and contradictions only once verified. That left headers, which grow with the shards: a listing failed beyond 60 shards, and by our count a slice of history beyond about 1,000. A charter now has at most 256, and
listings shorten to suit. The limit on fields also no longer applies to a replica's own disk, so the next such mistake cannot pass for damage.

| attack | why it worked | now |
|---|---|---|
| While seals are held up, any member asks about every spilled commit | Each came back with its part, for a question of 50 bytes, and a sweep comes once in an epoch: all 120 in the script | The asker pays for it as reading, and beyond 16 MiB the oldest go out again |
| A liar hands over parts with many short keys | Its cap counted bytes on the wire, about a tenth of those in memory | It counts their weight |
| 3,000 transactions wait for a dead shard, and another stalls | They took every finisher, and a save behind that stall took 1.5 s | They get half, and it takes under 0.2 s |
| A member has empty parts aborted | Each counted for 44 bytes, and kept a whole transaction in memory | A part weighs at least 1 KiB |
| A rejoining replica hears an old key's position, and its successor's hand-over | Together they made one source, so it could rejoin without a position of the successor's that it had once witnessed. We did not script the reversal that could follow | The position must be the successor's |
| A liar is silent and another replica's reports are lost, in a successor's first epoch | The successor took that epoch to be behind its fence | It reports on it |

Each has a test that failed before its fix. Two changes have none, since they alter only time: a slice no longer passes an epoch's aborted transactions from the start, and spilled
ones lie apart from the commits, so that sealing and hand-overs never read them. That made an empty hand-over free to ask for, which an earlier script caught: it now costs as much as a full page.

This reading also found that an abort with no part, in an epoch that is not yet closed, was charged to no one. In a later script, one member had another shard vote down 100,000 transactions in 2.3 simulated seconds, and
showed the votes to a replica that had never heard of them. It kept them all, which counts as about 100 MB, and each further member or shard could add as much. Asking for an ack did the same. Both now draw on the
allowance for unknown headers, and the same script leaves 1,456. An honest author that runs out of it at a replica which it has passed over sends that replica the part at its next try, and is then heard.

Left as it is, from reading alone:

- A liar can sign its vote under a fresh root for each request that is verified and then leaves nothing, such as an abort within the grace. That buys about one verification a message.
- A signature that is already in the tick's batch still uses up one of its sender's places. Beside a liar that garbles MACs, a very busy client may so lose the saving of batches.

## An eighth reading: restoring, the row cache, and each shard's limit on attempts

We found no caller that holds one transaction while it looks for another that could spill it, no stale row or version in the ring, and no place that outlives its key. The client's lines cannot deadlock:
they are joined in the order of the shards, and a pass lapses after a second. What went wrong was how a shard's load is judged. Each of these has a test that failed before its fix.

| attack or mishap | why it worked | now |
|---|---|---|
| A liar in a healthy shard votes just after a slow or distant shard has | The last vote of all named the shard to hold back from | A shard is timed by its fourth vote |
| A shard's limit has narrowed, and its transactions all touch a more distant one too | Only the last shard was timed, so nothing widened it again | The fast path times every shard |
| A decision takes a later view | The view's timeout counted as the log shard's queueing | It is not counted |

Since a hand-over costs at least a page, the script with 2,000 aborted transactions no longer showed that it pays for those that it passes. One with 9,000 does.

Left as it is, from reading alone:

- An attempt keeps its room in one shard's line, and in the line for all, while it waits in another's. If those are narrow too, it can keep others waiting for up to a second.

This reading also found that a position was checked against its sender's present key only when a page of a hand-over came. A script then delivered an old key's position after its successor's last page, and
the replica rejoined on it. A source now remembers when the key that sent its last page took the seat, and positions are held against that when sources are counted.

## A copy that only the liar could finish

Seed 4060842, the first failure in 61,000, left four honest replicas catching up for good. A run of empty epochs had been sealed at one honest replica and the liar alone. The other four restarted, saw two peers ahead, and
began to copy. A copy cannot be abandoned, and the liar sent no pages.

**A wrong guess.** That seed kept history for 2 epochs, so we blamed pruning, and our first script passed without the fix. Making it fail showed that a store with no data is lured at any retention. Both are mended: history is kept until 3 peers have
applied it, and a replica in a gap copies only if 3 peers are past it (7be7844). A reading of that fix found that three replicas would then follow two at one seal for each beacon, or 13 s for a run. So a replica in a gap now sends a beacon after each seal.

**What a beacon claims.** That reading also saw that a beacon's `applied` was not durable: it left before the tick's sync. Two scripts cut the power in that sync (`recovery/beacons.rs`), and each stopped the shard for good. One took two cuts in
an empty shard, as the reading had foreseen. The other took only one, in a shard with data and two replicas that had yet to get it. A third showed a copy being claimed before the store had flushed it.

Beacons now wait for the sync, which the position in the same tick needs anyway, and claim a copy once it is flushed. Their clock readings are older by that sync. We did not count only what the store has flushed, since it does so about every 10 s,
and a replica that had missed an epoch would wait that long.

We had hoped that this would replace the rule of 3 peers in a gap. It does not: there the one honest claim is durable already, and that seed's script still fails without the rule. Nor can 3 be asked for everywhere. Two lost disks can leave
a seal with just two holders, and then no one could copy it.

**Left open**, from reading alone: with two honest replicas away, a liar that signs reports and claims to have applied nothing keeps history from being pruned until one is back.
Since [bug 84](bugs/84-misled-copier.md) one away is enough, and that is as it must be: the liar cannot be told from an honest replica that needs the history. Alone it can neither stop pruning nor leave a replica behind (`recovery/hindering.rs`).

## A ninth reading: early timestamps, parking, dialling and memory

We found no way to lose or reverse a transaction, to read an uncommitted value, or to keep one undecided. Three lesser things were wrong, and each has a test that failed before its fix.

| attack or mishap | why it worked | now |
|---|---|---|
| A member reads a busy record just before it loses the grant, and is shown a value that was written 200 ms after | Its right was checked only on arrival, and a run of updates keeps a read parked for up to a second | It is checked again on release, and so are the replica's doubt and retirement |
| An honest member in debt sends only transactions whose reads took over 100 ms, and repays nothing | They are stamped half the grace early, and only a part prepared within half of it counted as prompt | Three quarters count. A staller gains nothing that any trivial transaction did not give it |
| Each shard's liar drips its handshake to a client, a byte at a time | Every byte took a whole poll, and honest welcomes queued behind them | Only the step that ends a handshake takes a poll, and a welcome is on its own replica's account |

We had guessed that the drip would make every honest handshake time out, for good. It only slowed them: with 16 shards and polls 100 ms apart, the 80 honest replicas were connected after 182 polls,
against 103 beside liars that were mute. It now takes 100.

For the debt we first stamped no more than a third of the grace early. The one run of `--rate 14000 --seconds 8 --traffic hot-read` that we made with it, on 32 cores, had a slowest update of 1,035 ms.
That may have been chance, but the replica's rule could change at no such risk.

Sound, by reading:

- **An early timestamp** enters no rule that a hostile author could not already reach, is far from any closed epoch, and is never before its call began. An abort by others draws no strike once it is announced.
- **An abort that cannot be paid for** is ignored only where the transaction is unknown, and so holds nothing. An author that needs that replica's ack sends it the part at its next try.
- **A beacon** waits for a sync even in a tick that logs nothing. One for each seal in a gap takes a true seal to bring about.
- **A hand-over** waits only for a position that an honest successor repeats several times a second.
- **A link that a message waits for** never stays in the idle line, and a replica that stalls or is unreachable holds up no other dial.
- **A call that waits for a quorum** holds no place among the attempts, and one liar cannot make a shard seem to lack it.
- **The row cache** forgets a row before its first byte is overwritten, and no row is as large as an arc.

Left as it is, from reading alone:

- A member that may write a record, and keeps updating it, makes each read of it take a second. It could already make them all conflict.
- A parked read is looked at again after each update of a run, at the cost of a small read to its member. Many members can so fill a tick without sending anything.
- A client whose clock is behind by half the grace has none left for an early attempt, so a liar's accomplice may get that one aborted. The next is not early.
- A replica keeps the most memory that it has ever needed, so a burst that fills every budget takes that much from the page cache until it restarts.
- The random simulator's honest members never stamp early. Its hostile ones stamp up to twice the closing delay back, and scripts cover the rest.

Of the tests that these changes touched, one had become weaker. With arcs, the row cache's test no longer brought the ring to the very first byte of a row and then past it. It does again.

## A commit that its author could not prove in time

The independent check of 8ed0f13 broke a promise, once in 118,000 calls. A contended call with 3 s to run ended as unknown, although others had read its writes 35 ms after it was sent. Every shard had a liar just then.

We could not see its votes, but we know of one way there, and had written it down as a rule. Two honest replicas of a shard vote abort, and the liar supplies the fourth commit vote without a signature that the author can use. The author then knows the outcome, and
waits 2 to 3 s for that shard's seal. We had thought of that as rare and harmless, but a liar can bring it about whenever two rivals split a shard.

Nothing needs the votes themselves. A replica already signs the outcome for whoever asks, so a proof may now hold 4 such signatures from a shard. The script of that attack had waited for the seal, and now takes under 100 ms. It still runs with the outcomes lost, and then gets its receipt.

A reading of that change found no false proof, and one more delay: a vote with a bad path is found out only when the proof is put together, one shard at a time, and each cost a longer retry. Now every shard is tried, and asked again at once.

## An independent attack

Someone who had written none of it, and had not read this journal, attacked the code of the commit on 5 votes, appeals, view changes, checks, credit limits and fetching ahead.
Nothing reversed a commit, got a wrong answer accepted or made a replica panic. That is from reading: only the three suspicions below were scripted, and each script worked.

| attack | what it got | now |
|---|---|---|
| A member has its own reader aborted, tells only the 3 holders, and then shows the other 3 the appeal | They turned away every write of what it had read until the epoch was applied, which is for good while seals are held up. It took no liar, no slot and no right to write | They ask their peers for the outcome |
| A request is being held for its rows when its sender's key is rotated | A commit vote, in the new key's time, on the old key's request. The transport drops only what it still has | What is held is dropped too |
| Two of five working replicas hold a rival whose log shard is down | An honest transaction that touches only their shard stays undecided, against promise 4 as it was worded | No rule can decide it. The promise says so, and a script pins it |

Left as it is, from reading alone:

- An old appeal still holds its keys for a round trip, or until a finisher ends its late vote. A member with a stock of them could keep that up against one write. To close it, a replica would ask for the outcome
  *before* it heeds an appeal on a reserved key. That delays honest appeals on much-read records, and has not been measured.
- Voting slow while one peer is out and seals are held up would make the third attack rarer, and every commit slower meanwhile.

Tried on paper, and sound:

- **Late votes** against a report, a spill in either order, a hand-over by any 4 of the 5 peers, a charter's doubt, and a credit budget that a wipe has emptied.
- **Checks** against a restart, a wipe, a queued write, a spilled delete, a replica that lags, and a liar's newest stamp.
- **Acks** that are not verified: they are never passed on, and 2 of them include an honest one.
- **A fetched row** that is written meanwhile, or still waits for the store's writer, and a verdict that outlives its charter.
- **A round's numbers:** a quote of an absent record, a deleted round, and numbers long enough to overflow are all refused by rule 1.
