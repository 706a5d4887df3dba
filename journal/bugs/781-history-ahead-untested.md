# 781. No test had a replica ask for history ahead

**How it showed.** An independent check gave a copier false history, and took out the check of pages that come before their turn.
Nothing failed. The test that was meant to need such pages passed too, with none allowed.

**Cause.** That test's keys had 200 zeros before the digits in which they differed. The history leaves out what a key shares with the
last, so the test wrote only a small part of the page a second that it claimed. The replica's code was right.

**Fix.** The keys differ early. With no pages ahead, the test now ends 24 epochs behind, and fails.

**Tests.** `it_gains_on_a_shard_that_writes_more_than_a_page_of_history_in_a_round_trip`, and
`nor_a_page_of_history_that_comes_before_its_turn`, which has a planted bug.
