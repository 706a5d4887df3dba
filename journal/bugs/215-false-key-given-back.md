# 215. A false key that was given back destroyed a held claim

An independent check of keyrings and erasure found it. After `recover`, a held claim was called garbled, and the next
erasure replaced its true key with one derived from the false one.

**Cause.** Only the widest kept key was tried, and what an erasure kept was never tried at all.

**Fix.** Every kept key is tried against the body's commitment, and only one that fits is used or derived from. Two keys
with the same reach both stay.

**Test.** `a_false_key_that_is_given_back_hides_and_destroys_nothing`.
