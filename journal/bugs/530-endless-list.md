# 530. A liar in another shard could hold up even a forced revival for ever

**How it showed.** An independent check took down three replicas of the other shard, and had a fourth give page after page. Two lists ended. The revival
waited for a third, and `--force` did not help. Three replicas on an old build would have done the same.

**Cause.** A forced start left a shard out only if fewer than three replicas were answering, and the liar was the third.

**Fix.** One rule now says when the asking is over, forced or not: at most one replica is still listing, and has had 2 s since the last list ended. With
fewer than three whole lists by then, a forced start lists the shard as unchecked, and goes on.

**Test.** `a_list_that_never_ends_does_not_hold_up_a_forced_revival`.
