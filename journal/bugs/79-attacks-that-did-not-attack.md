# 79. Two tests of attacks no longer attacked

**How it showed.** With its appeals taken out, the victim of `attack_42_readers_appeal_so_that_no_write_may_wait_for_them` fared
exactly the same. And a test in `replacing.rs` spoke of two fast votes, but all of its votes were slow.

**Cause.** The first had begun to fail, since no appeal displaced a write any more. Its assertion was changed to ask only that
there were appeals. In the second the liar was wholly silent, which made its peers vote slow. Neither hid a bug by itself.

**Fix.** The first asserts again that writes are displaced. Its readers are dated now, appeal with a liar's abort vote as soon
as they are held, and belong to a new member each time, so that lock time does not end the attack. One replica then opens 43
appeals and displaces 19 writes, and the slowest write takes 0.3 s, against the same bound of 2.5 s.

In the second the liar sends heartbeats, and one of the four who stay is never asked. So the transaction cannot be decided
without the key that its time falls to, and the test asserts that this key has voted.

**Test.** Those two. Each has a planted bug that it must catch.

**Found by an independent check.** Seven more planted bugs went uncaught. In none was the shipped code at fault.

- Five tests did not reach their guard. Keys that were padded in front shrank in the history, so no page ended by its size. A
  full backlog had room again once its first parts were voted on. One waiter's work was too little to overdraw the next author,
  outside a long tick. A forger's page was never the first to come. And the feed's liar swapped a value only by chance. Each
  now stages just that.
- Two guards have a second line behind them: a replica has no lease until it has rejoined, and does not start until it has its
  peers' charter. Their rows now take out both lines, and either edit alone is harmless to the test. The first also needed a
  test of its own, since a beacon happened to sync the hand-over.
