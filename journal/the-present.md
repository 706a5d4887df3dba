# What a client may take for the present

## The problem

Eleven bugs, [940](bugs/940-slow-clock-dials-retired-seats.md) to [950](bugs/950-replaced-key-called-an-outage.md), were
nearly all of two kinds. The client remembered an offset from the replicas' clocks for 30 s, and a confirmation of its
chain for 300 s, and measured both by its own clocks. A paused machine cannot see that either has run out. Earlier fixes
had added timers and a detector of jumps, which compares two clocks that a pause stops together.

## The rule

| what | where it comes from | what it is for |
|---|---|---|
| `now()` | The steady clock, less the last offset | Choosing a timestamp, and timing a wait |
| `past()` | The time that replicas last told, or the newest link's timestamp | Skipping a question whose answer only time could change |
| `Present` | The median clock of four replicas that concede the chain, asked during the call | Any answer that depends on "now" |

Only the link can make a `Present`. `Client::now` still returns a plain timestamp, since programs use it, so the type
does not stop an application from passing that to `snapshot_after`. `snapshot_of_all` takes no time at all, and
`learn_time` and `governing_charter` now always ask, so that programs which used them for a fact get one.

## Options

**Asking for the time.** The survey that confirms a chain at the start asks every shard, and waits 250 ms for a fifth
replica and for a second shard. That is too much for each call. A `Present` asks one shard, and the others only after
100 ms. It ends at the fourth answer if the middle two clocks agree, which is all that the survey asks of four. A question
about health costs a member 64 KiB of its 160 MiB a second at each replica, so a loop of denials on a fast network could
have used all of that. Callers therefore share rounds, which are at least 5 ms apart and take at most 8%.

**Judging a page of a feed.**

| option | round trips for a page | verdict |
|---|---|---|
| Confirm the chain after each page | 1 more | Our first plan. It is not quite sound: four replicas that are in doubt about a change still concede the older chain, while a fifth that has the link cuts the page |
| Put the version in the answer, from level 4 | none | It leaves level 3 wrong |
| Go by the version that each replica has announced on the connection | none | Chosen. The announcement comes before any answer that is made under that version, at every level |

The chain then has every version that can have cut the page. The time is needed only to tell which did, so it is asked
for only if they give the member different rights.

**Denials.** To forget the chain when connections are lost would have passed the check that found the bug, but not a
pause, nor a link that goes silent. So the chain is confirmed after the denial. Four replicas in doubt can concede here
too, which can prolong a denial for as long as they stay in doubt. Nothing is changed by it.

**Freezing.** A courier cannot learn the time at level 3. A new answer at level 4 could spare `freeze` its exit code 6
while a shard is pending and not yet running. That did not seem worth a format.

## What it costs

| call | more round trips |
|---|---|
| A transaction that is saved, or that only reads | 0 |
| A page of a feed | 0, or 1 around a change of the member's rights |
| `snapshot` | 0, since it asks beside the seals |
| A denial by the client, `learn_time`, `governing_charter`, a long scan, a run or a search | 1 |
| A table listing | 2, beside its wait of 3 s |
| Opening a feed from `now` or `kept`, or finding that one has caught up | 1 |
| An outcome that has expired | 1 |

The simulator runs sessions, and not the client's link, where all of this but the judging of pages lives. So it draws no
paused clocks, and the tests on real processes move the replicas' time under a client instead.
