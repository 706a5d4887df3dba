# 378. A piece that was left running failed a sound call, or put its starter's write out of order

Both are faults in [the fix of bug 318](318-pieces-not-kept-apart.md), and need pieces that run in turn.

| found by | how it showed | cause |
|---|---|---|
| An independent check of the clients, with random trees of joined functions | 2 of 14,197 calls raised `ValueError`, as if other code had written in the middle of one | A function timed out while one that it had started was still open. That one then used a key with a held write, although its own writes were already lost |
| Us, on tracing that | A piece wrote a key and returned. Its caller then wrote the same key, and the piece's value was saved | The piece's write was held behind one that it had left running. Keeping the piece cleared its footprint, so the caller's write did not wait |

**Fix.** Nothing within a dropped piece fails the call for a write outside it. A held write stays in its piece's footprint
until it is made.

**Other ways.** Closing a dropped piece at once would let a look-up that it has started see other pieces half done.

**Test.** `nor_does_it_fail_the_call_if_its_starter_was_dropped` and
`nor_does_it_put_its_starters_write_after_a_later_one`.
