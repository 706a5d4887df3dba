# 81. The simulator and the model excused what they should have found

**How it showed.** Neither found bugs 35 to 39, in any number of seeds.

**Cause.** The simulator excused ties, lone witnesses and restarts during a rotation. It made a traitor behave beside any stale
disk, checked only safety if that did not help, and crashed the traitor at a replacement, where it should have seemed well. The
benchmark and the check of the promises made their liars honest in the same way. The model let anyone read the log shard's
decision, which honest replicas can do only by agreeing on it again.

**Fix.** All of those excuses are deleted, and none is left: the one case that
no rule decides needs a shard without its quorum, and no run ends with
one. The random attacker has two new moves, in `random/wedges.rs`, that leave four replicas at three against one. In the model,
four must decide everything, and they can read the log shard only once something has made it talk.

**Test.** Bugs 35 and 38 are planted in `planted/random.toml`, and the first 200 seeds catch both. In the model,
`nor_if_only_a_justified_decision_made_the_log_shard_talk` finds bug 35.
