# The gateway and the console

## A commit reads again

The gateway may keep no transaction state, so a commit names the versions that it read. The direct way is to parse those
versions into a draft and submit it. I did not build that, because it would have needed a second copy of the client's retry
loop: for a race lost to a transaction that changed nothing we read, for a passing outage, and above all for a repeat, whose
first run has itself made its versions stale and which must not be called a conflict.

So a commit is an ordinary transaction whose closure reads each named key again, and fails if the version differs. The client
already has the replicas confirm a failed closure's reads, with the idempotency record among them, so a repeat comes back as
saved. Versions are only compared, never parsed, and the error can name the key. The price is one more round of reads, unless
the client remembers the record. I have not measured it.

An `Idempotency-Key` that is reused with another body counts as a repeat, where the IETF's draft asks for an error. The record
that the client leaves is empty, and a header's hashes are salted, so there is nothing to compare with. The guide says so.

## What schemathesis found

The document is generated from the handlers' types. The first run, of 706 cases, failed four times. One was my own setting, a
boolean that went out as `True`. The other three were one bug: JSON Schema counts `153.0` as an integer, and serde does not.
Amounts, limits and epochs now take a float with no fraction, up to 10^15, where a float is still exact.

A feed never ends. With no setting, the examples phase took 13 s in place of 0.2 s, and fuzzing had not finished when I stopped
the run at a minute. The test therefore pins `once=true`, and another test follows a feed that stays open.

## A liar is seldom caught

I expected an equivocating replica to show up in the console at once. At 80 transactions a second it had not been caught after
15 s, though it was a little later. It tells each party one thing, and a transaction that goes smoothly asks it once, so no one
holds both of its statements. Whoever waits for a receipt asks again. The sample traffic now fetches the receipt of one payment
in five, which takes no knowledge of who is lying. The console marks "told to lie", which only a development cluster can know,
apart from "caught lying", which is proved.

## Readiness must not wait for the dead

`/readyz` first used the status survey, which gives every replica 1.5 s. One dead replica, which a shard is built to bear, would
then have failed a probe with the usual timeout of a second. It now returns at the fifth answer from each shard. With one of 24
replicas killed it took 2 ms, and `/v1/status` 728 ms.

The same survey explained the first screenshot, in which every shard's votes per second were blank. After a slow round the page
asked again at once, got the cached findings, and divided by no time at all. The browser test now looks at that column.
