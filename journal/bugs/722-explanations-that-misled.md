# 722. Three explanations misled, or were missing

**Found by** [an independent check](../checking-0.4.0.md) of [finding out why](../finding-out-why.md). None was in a release, but for the advice.

| how it showed | cause | fix |
|---|---|---|
| With one replica paused, two of four commands named a healthy one as the slowest | A commit waits for four. The other two were asked at the same instant, so they tied, and the higher seat won | Of two that tie, it names the one that has sent no reply at all |
| A denial at one key was followed by "The pattern is" and the pattern of another key's table | The advice covered every table in the command, as it did before denials named keys | It covers only the tables that the denial blames |
| At a round trip of 40 ms, a write that was denied just before an amendment allowed it named no key | The client looks for the key after it has confirmed the call's reads. It applied the rules of that later moment | It first applies those of the moment at which the call had read all. A rule on `now` gains the same |

**Tests.** `of_two_that_are_equally_late_the_one_that_has_never_spoken_is_named`,
`a_denial_names_its_key_although_the_write_has_become_lawful_since` and
`a_denial_names_its_key_and_explain_tells_of_the_attempts_and_of_a_silent_replica`.
