# Levels, and a retention period that can change

## The problem

The step from disk format 6 to 7 stops 96 servers of different owners at once, because two builds talk only if their wire versions
match. That must be the last such stop. The retention period was fixed at the founding too, though a restore of a terabyte has to fit in it.

Nothing here was timed. A client's task gains one lookup in the chain, and a replica's tick one comparison. The options below were argued, and only the chosen ones built.

## How builds agree on a format

| option | verdict |
|---|---|
| Negotiate on each connection | No. Statements are signed once and passed on, and four replicas must cut an epoch alike, so a pair cannot decide |
| A level in the charter, by the time that a thing is about | Chosen. Doubt already ensures that no one acts on a time under the wrong charter |

The level is one more optional clause, absent at level 1, so every signed charter keeps its digest. Of the fixtures, only `Health` changed.
A raise may skip levels. They are cumulative, so a step at a time would cost signatures and buy nothing.

## When an old replica stops

| option | verdict |
|---|---|
| At the change's first epoch | The first plan. But a replica whose clock is behind can be sent a seal of the new time, and one that must copy accepts seals in spite of its doubt. Each way into the log and the store would need a guard |
| As soon as it has the link | Chosen. It is one line, after the one place where links are adopted. No root of a longer chain has counted before that |

The price is that a replica which was left behind loses the notice period. Two things limit it. `sign` and `submit` ask every replica,
and a replica votes against a level that it lacks. The vote alone is not enough: a liar and three honest replicas can pass a raise that stops the
other two, and the shard then depends on the liar until one is upgraded. Anyone may submit what is signed, which is why `sign` asks too.

Clients do go on until the first epoch, and warn meanwhile, since no one can ask them what they run. Their error was first made a kind of
`Rejection`, which callers already do not retry. That was wrong: rejections come over the wire, and this must follow only from a verified link.

The chain in the folder is not enough to keep an old build out. It takes a link that it cannot parse for damage, and goes on with a shorter chain,
and a backup has no chain. So the level is also the name of a file, which is written before the link.

## The level of the tests

A cargo feature would be unified into the shipped programs by `--workspace`, or would need a second build. So level 9999 is in the code, and
in no build's range. A hidden flag of `ledgerline` adds it, and `ledgerline-replica` has no such flag. With every signature, `--force` and that flag,
a raise still fails on the replicas' votes. The level cuts slices at 2 transactions and not 256, which changes rows, pages and signed reports.

It adds no message, and both builds are one program. So the tests cannot show that a later release has kept to level 1. The fixtures do
that in part. The first release with a real level 2 should also be rolled against this one's binary.

## Retention

Six places subtracted the newest charter's period from an epoch. Left so, a shorter period would prune during its notice. After a longer one, a
pruned receipt would be "unknown" and not "expired", a feed from `Kept` would begin in pruned history, and so would an audit.

| option | verdict |
|---|---|
| Each epoch keeps the period under which it was written | No. History is pruned from its start, so a period of a year, set by mistake, could not be taken back while the disks filled |
| The period that governs the newest seal, and nothing ever comes back | Chosen. It is `Charter::expired_through` |

An outline that has lost its `[timing]` used to be refused, and now asks for the default period. So a cut comes with a warning, and has a floor of a minute.

## `charter submit` and the notice

Replicas refused a second replacement while the first was pending. `submit` tried again until the notice had run out, and reported that last error.
It now keeps the replicas' reason.

## Tests

No test was removed or weakened. The one of `--version` expects the level too. The simulator skips its search for unknown outcomes where
the retention period is short, and now does so if any version's is. Of its seeds, one in 13 now changes the period, and one unfair run in 9 with no
outage mixes builds and proposes raises. Nine bugs are planted in `levels.toml`.

## Not built

Replicas do not log the builds of their clients. No build has yet dropped an old level: the check at a start would have to let an empty disk fetch the chain first.
