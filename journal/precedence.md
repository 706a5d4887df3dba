# Precedence for a call that keeps losing

**The problem.** Honest writers can [starve a reader](bugs/166-starved-reader.md), and [an updater of two
records](bugs/168-two-busy-records.md). Only writes keep a place in a key's line.

**What was built, and is not in the product.** [Priority](priority.md) took its place. The patch, `journal/precedence.patch` at 14efdf45, applies to 39e1f312. From level 2, a call that
keeps losing sends `Request::Precedence`, and younger writes of its keys then wait, for at most one wait for a key.

| in the simulator, calls that fail | without | with |
|---|---|---|
| reads and scans in six shapes, beside four blind writers, at 10 ms | bug 166 | 0 of 330 |
| the same at 70 ms, with writers of the same keys in two shards | not run | 1 of 7, 26 of 48 and 34 of 48 |
| an update of one busy record and a read of another, at 30 ms | 379 of 2,078 | 132 of 2,074 |
| updates of two busy records at 70 ms, of about 2,090 | 1,227 | 1,119 |

**A wrong guess.** Precedence over all writes joined the records' lines into one. Of those last calls 1,581 failed, and at 30 ms
343 of 2,077, where none had. So a call whose own records are busy holds back only blind writes.

**A second attempt.** At first `and_when_they_have_stallers_on_them` failed with it, with as few as 92% of calls saved, and 95% on the later code.
Any precedence at a record let all its readers go before the next turn, though the starving call was itself in line to update it. Only precedence
over all writes now does that. That test then passes, as do those of bugs 64 and 166. But the gain in the table's third row is gone: 355 of 2,082
fail, against 143 of 2,089. The other tests were not run on this form.

**Why it is left out.** It changes votes, and these were not settled:

- At 70 ms, a writer that never asks for precedence waited up to 12.6 s. No control was run.
- A hostile reader can delay each write by 400 to 800 ms, under every prefix that it may read, and is not charged for it.
- No random seed sends the request, no mixed builds were run, and no one independent has tried it.

The first patch also had `resolve/missed.rs`, which is now in the product for [bug 143](bugs/143-missed-by-one-of-four.md).
