# 950. With a replaced key, `status` reported an outage

**How it showed.** An independent check of a user's first steps ran `status` with a key that an amendment had replaced.
It called six healthy replicas down. `/readyz` and `charter fetch` blamed the shard too, the old file refused the new
key, and `/readyz` called a frozen key ready.

**Cause.** A rejection counted as silence.

**Fix.** These say that the key is turned away, on a verified link or on the word of four replicas. `/readyz` and
`charter fetch` also look for a revocation of their own key. `charter fetch` takes a key that its file lacks.

**Cost.** `/readyz` asks each replica a second question, beside the first.

**Test.** `a_key_that_is_frozen_or_replaced_is_told_so_and_its_successor_can_fetch_the_change`.
