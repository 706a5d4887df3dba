# Finding out why a call failed, or was slow

## The problem

An independent check ran 32 writers on one key with a timeout of 1 s. Of 524 calls, 315 failed with "it kept conflicting
with other transactions", and nothing named the key. A denial of one of three writes said only that "a record must begin
with its table's fields". `status` showed no load or disk, and the gateway's request ids were in its log alone.

## Where the key comes from

| option | for | against |
|---|---|---|
| Replicas name an item in each no vote | It is exact for a blind write too | It is a new message, so level 2 gets nothing. The voter must find the item at every no. Honest replicas can name different items, and a read that fails has no vote |
| **The client works it out** | No message changes, and no replica chooses the key | A call that lost to locks, at keys that never changed, can only list the keys that it used |

For a denial the client applies rule 1 again, key by key, and blames a key only if that gives the very violation that it
was told. For a conflict it compares what each attempt read with the one before, and blames the key that changed most
often, if that was in half of them or more. Otherwise it lists the keys that fit a reason which two replicas gave. It names
a scan by its prefix, and never by a row or a rival. A rule can consult a key that is made from stored fields, so the
gateway tells a token that may not read only of keys that it sent.

## How it reaches the caller

| option | outcome |
|---|---|
| `Error::Conflict { key }`, and a larger `Error::Denied` | The plainest. But every program that matches on those two would stop compiling, as some 90 places of ours would |
| New variants beside the old | Programs compile, and their retries silently stop matching |
| **An `Explanation` that watches the call** | Nothing breaks, and `--explain` needs it anyway. A Rust caller has to ask for it |

An explanation finds the culprit by the error's value. So if two calls under one watcher end in equal errors at different
keys, it names neither. That leaves a bulk command's error without a key, where the last one noted might be the wrong one.

The slowest replica is timed by the client. No call waits for all six, so it is often one that had yet to answer when the
quorum had, and the report says which it was.

## Load, room and contended keys

A replica's load is three more named counts in its health, which the last release decodes and ignores. A request of its
own would have worked only from level 3. `status` shows each figure's median, so a liar moves it by one honest replica.

Contended keys are counted where a part or a read waits or loses, and only if there is a monitor. An uncontended part passes
one more branch. The counts are a Misra-Gries summary of 256 keys for each 2 s, which never counts too much. Space-Saving
would have, and so could list a key that had met one conflict. The busiest members come from the committed bytes that were
already counted, so a member that only reads, and never waits, is not listed. `/top` is served only at localhost, since
the monitor port has no authentication, and is often opened to a scraper.

## A gather of large calls

One Python client gathers 2,000 reads of 1 MiB records that no one writes. At a272ed92, 326 failed, 67 of them as conflicts.
We guessed that it would do to queue a throttled call again. With only that, 48 failed, and 46 of those were conflicts,
which now even named a key. Reading the code showed three ways to a conflict with no writer, and we closed all three
together, so we do not know each one's share:

- A check that was throttled counted as one that waits for a write.
- A read whose digests agreed, but whose answer was slow to come, counted as a disagreement.
- A check was stamped before it waited for its permit, and its epoch could close meanwhile.

A gather of 250 writes of 1 MiB was shed because a crowd meant more calls than the 256 that have room. It now means over 32.
A call in a crowd that ends throttled, late or timed out queues again, but only four times, since it may be its own fault.

**That was not enough on a busy machine.** The test failed in two whole runs of the suite out of two, and in 5 of 6 copies that shared their cores with busy loops. A call
queued again only if another had been served during its own turn. But a slow shard's calls are shed at once, so none had. With that mended, 2 of 6 still failed, and
a trace showed two more ways. A call that moved to a stuck shard's line was no longer one of a crowd. And three seconds with no large write saved ended them all, though
the shard answered. Now one of a crowd gives up as the line does, when no call has been served for a timeout. That left [bug 630](bugs/630-large-gathers-on-a-starved-machine.md), and gave way to [one rule](one-rule-for-a-crowd.md).
