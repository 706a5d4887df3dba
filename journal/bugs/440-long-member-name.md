# 440. A keyed call or an import never returned if its member had a long name

**How it showed.** An independent check gave a member a name of 168 bytes. A keyed write to two shards used a whole core for ever.

**Cause.** The client draws the key of a twin until one lies in the wanted shard. One that is too long lies in none.

**Fix.** Such a key ends the drawing, and the transaction is denied. The tools refuse a new member's name of over 64 bytes.

**Tests.** `a_twin_that_is_too_long_for_a_key_is_denied_and_not_drawn_for_ever` and
`only_a_member_that_has_a_long_name_already_may_have_one`.
