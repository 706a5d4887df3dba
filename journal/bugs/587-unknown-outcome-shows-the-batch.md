# 587. An unknown outcome gave a call the whole of a mixed batch

**Found by** an independent check of [excerpts](../excerpts.md), by reading. It was never in a release.

**How it showed.** In Rust, `Error::Unknown` has the `submission`, since a later `outcome` gives only the proof. So it is what an insurer
would hand to a hospital once the ruling is known to be saved. It held every hospital's rulings in the batch, and there was no way to get
the call's excerpt. The shell, Python and HTTP give only the header.

**Cause.** Only a commit was cut down to the call's own keys.

**Fix.** The error has the same two fields as a commit: `submission` is what may be shown, and `sent` is the whole. One function fills in both.

**Test.** `an_unknown_outcome_shows_no_more_of_a_batch_than_a_commit_would`.
