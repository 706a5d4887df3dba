# 722. `--explain` often passed over a paused replica, and advice was about the wrong table

**Found by** [an independent check](../checking-0.4.0.md) of [finding out why](../finding-out-why.md). The first was never in a release.

| how it showed | cause | fix |
|---|---|---|
| With one replica paused, two of four commands named a healthy one as the slowest | A commit waits for four. The other two were asked at the same instant, so they tied, and the higher seat won | Of two that tie, it names the one that has sent no reply at all |
| A denial at one key was followed by "The pattern is" and the pattern of another key's table | The advice covered every table in the command, as it did before denials named keys | It covers only the tables that the denial blames |

**Tests.** `of_two_that_are_equally_late_the_one_that_has_never_spoken_is_named` and
`a_denial_names_its_key_and_explain_tells_of_the_attempts_and_of_a_silent_replica`.
