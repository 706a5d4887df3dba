# Freezing a stolen key

## The problem

An independent trial submitted a routine amendment with six days' notice, and then tried to replace a leaked key. The
replacement was refused until the first took effect, and the old key went on writing. Even with nothing pending, Harbor
needs 171 of 340 signatures. A member could not switch off its own key.

## The invariant, stated first

1. A replica that holds a key's revocation casts no new yes vote for that key, or for a change that needs its signature,
   and answers none of its reads.
2. It holds only what that key signed, confirms only what it has synced, and gives nothing up.
3. Once four replicas of a shard have confirmed, in step, three honest ones there hold it whenever they vote.
4. What one honest replica holds reaches all that it can reach within a second.

Three is the number because a commit takes four yes votes, and two honest replicas and the liar are three.
[The manual](../docs/internals/freezing.md) has the rest of the argument.

## Options

Only the chosen design was built. The others were rejected on paper, for the reasons given.

| question | chosen | rejected, and why |
|---|---|---|
| What is a freeze? | A signed fact in a set that only grows | **A transaction that creates a record in every shard.** One shard that is down would block it everywhere. With one for each shard, someone must come back to finish, and a new shard has no record. It would need an author, a quota and a seal, and catch-up and splits would have to carry a row that belongs to no group. **An amendment with one signature.** It waits behind a pending one, which is the bug, and links must stay checkable by the threshold alone |
| How does it arrive? | A courier: TLS under a public key, one message | **The member's own connection.** The thief can hold all 64, use up the budget for bad signatures, or fill the output queue, and the safe has no key. **Another member's connection** needs someone else's help. **A second key in the charter** needs an amendment before any existing member is protected. **The revocation inside the TLS handshake** saves a stage, but bends RFC 7250 |
| Where is it kept? | A log record, and a private row | **The log alone** must write it again in each epoch, and neither a seed nor a backup has the log. **The store alone** is durable only by sealed epochs, which may have stopped |
| How does a lost disk get it back? | On the last page of each hand-over | **By gossip alone,** a replica could vote before it had heard. With three holders and a liar, that is one vote too many |
| How does it spread? | The whole list, twice a second, to peers and to the same seat of other shards | **Digests and pulls** save nothing while the list is empty or short, and add a protocol. **All to all** is 6 times the messages for no more reach |
| Does a returning shard wait for the others? | No. It asks three times or more while it is fenced | If it waited, one region's outage would keep every other from restarting |
| Where is the key refused? | In the replica, with a no vote and a denial | **In the transport.** The member could not learn what became of its calls in flight, and the simulator would not run the rule |

## How it was tested

The simulator has a script for each rule, and a model that draws freezes among outages, bad disks, splits, new regions,
replacements, changed grants and new keys, beside a liar in each shard. It turns the gossip off for its hardest case, in
which only three honest replicas hold a freeze and one loses its disk. With gossip on, a missing hand-over cannot be seen.

Of 14 planted bugs, the model's four default seeds first missed the forged revocation, because its liar forged only once
a key had been frozen. It now forges after every step. After that change the same seeds missed the empty hand-over, so
that row names its script.

On real processes, a consortium of a272ed92 was upgraded one replica at a time under an old client's writes, none of
which failed, and raised to level 3. A thief then held all 64 of a member's connections. `freeze` took 73 ms in that one
run, on one shard, and all 64 feeds ended with the denial. That run also showed `audit` calling every replica silent for
a frozen member, since it asks each alone and believes no single refusal. It now names the freeze.

## What is left open

- Two things were left open at first, and an independent check found both to be bugs: [a charter that freezes left
  stuck](bugs/476-freezes-leave-the-charter-stuck.md), and [a freeze that a reload forgot](bugs/475-reload-thaws-a-key.md).
- A courier cannot fetch the chain, so it reports only on the shards of its file. The others learn by gossip.
- A revocation names no consortium, because `keygen` runs before there is one. It freezes the key wherever it is shown.
