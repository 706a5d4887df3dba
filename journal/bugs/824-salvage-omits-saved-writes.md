# 824. `backup salvage` left out writes that surviving shards had saved

**How it showed.** An independent check of files killed the surviving replicas under load. In 2 of 8 runs, 5 saved
transactions were in no export, and only listed as `undecided`. One of them touched a single shard.

**Cause.** An author has its proof once four replicas have acked, which is before any has logged the outcome. Tails had
only outcomes.

**Fix.** A tail also has the round of each transaction's newest certificate. Whoever acked a verdict has logged its
certificate, and no later round with the other answer can have one. So among five tails, the newest round that two vouch
for has the verdict's answer, whatever one liar says. That decides a transaction of one shard. If the shard had no
verdict, a yes still rests on four votes, and no one can have been told otherwise.

One shard's yes does not decide a transaction of several. If all of those survive, `salvage` refuses until their
replicas have been started and have finished it. If one is lost, only the author can know, and it is listed as before.

We killed 18 replicas under load five times, and salvaged the same folders with both releases. 0.4.0 left out 1 and 32
saved writes in two of those runs. This build left out none: it refused in the two runs whose transactions crossed
shards, and was whole after 12 s of running without the lost shard.

**Rejected.** `salvage` could read other shards' tails, but those hold records that must stay in their region. A second
file with only verdicts would add an exchange among all operators, for what a restart does already.

**Cost.** That restart. Tails have a new format, so all of a shard's operators must write them with this release.

**Tests.** `five_logs_give_the_verdict_that_none_of_them_has_learned` and the two after it, in
`crates/replica/src/sync/tails.rs`.
`a_salvage_does_not_guess_an_outcome_that_a_surviving_shard_can_tell` has the refusal.
