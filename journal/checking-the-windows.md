# An independent check of the windows

The check attacked five new limits: [reports and the client's window](reports-and-one-window.md), the wait of a part in a
backlog, [the window on inquiries and the waits that stretch](late-messages.md), wide transactions that are left to their
first shard, and "an ack or a verdict". All figures are from the simulator, and from single runs unless it says otherwise.

## Holding a key

A hostile member deserts a transaction, and an honest one writes its key. The round trip is 10 ms. The scripts that we kept
are in `voting_attacks/inquiries.rs`.

| attack | what happened |
|---|---|
| Decoys that replicas abstain on | **They filled the window:** [bug 521](bugs/521-decoys-fill-the-inquiries.md), now mended. At 40, 100, 250 and 500 a second the write waited 125, 169, 266 and 680 ms, against 49 |
| 400 decoys a second that are withheld, sent to one or three replicas, or queued for a key | Held: 50 or 51 ms. The newest seal was at most 3.6 s old, against 3.0 without decoys and a bound of 4.5 |
| Decoys that are stamped ahead, or of a sealed epoch | Read, and not run. No finisher starts before a part's time, and a sealed epoch gets a receipt or a refusal |
| Raising the measured time of verdicts | Read, and not run. Abstentions counted until bug 521 was mended. Now nothing is learned from a transaction that two replicas call blocked. No sample counts for over 1 s, so a finisher lives 3 s at most |
| A liar that echoes nothing, beside a dead replica | Held. Three honest peers complete a pulse. In a narrow transaction no hold grew by more than 6 ms. We did not run a slow replica in place of the dead one, which leaves the same three |
| An author that fills its own backlog | Held: 221 ms, as for a withheld part |
| Eight shards in place of four, over three seeds | Held, with at most 25 ms more, but for the case below |

If the first shard abstains and another part is withheld, a narrow transaction holds its keys for 221 ms and a wide one for
up to 533, since few replicas ask the shard that lacks the part. That gains the author nothing. An abstention alone holds
them for 533 ms at any width.

Our first decoys seemed harmless, with 62 ms at 670 a second. They were sent in both directions, and we did not trace why that
does less harm. Only the count of stuck transactions showed that something was wrong.

## Reports

One, three or eight members sent parts at or over the shard's capacity, steadily or in bursts that were meant to make ticks
long with nothing put off. A member that made 20 calls a second was told 33 ms at most, and lost no call.

A member that made 125 a second lost none beside one flooder, though it was told up to 154 ms. Beside eight it lost two calls
in three. It was then asking for over twice its ninth of the shard, so the report was true.

A report holds the member's own wait and the length of a tick. So it shows how busy a replica is, as the time of any
answer does, and names no one. A liar's reports are tested in `calls/reports.rs`, and we added nothing to that. The slowest
intake thread's time is reported to every member, and the simulator has no such threads, so **that is not checked.**

## A new delay below level 3

[Bug 520](bugs/520-no-reports-below-level-3.md) needed an estimator back. We took the smaller of the two that a272ed92 had.
The overloads are of three times the rate that holds, at level 2.

| rule | shed after a longer route | after a restart | overloads |
|---|---|---|---|
| None | 842 | 108 | None unknown in 12 uneven runs, or among 20 to 200 members. With 200, a call took 628 ms 5 s later |
| Three rounds that stand still, for each kind of request apart | 80 | 107 | |
| Then the window returns to 32 | 0 | 73 | |
| And all kinds share the delay | 0 | 25 | **19 calls of 100 members ended otherwise than saved or shed** |
| The same with two rounds | | 0 | 2 of 12 uneven runs left an outcome unknown |
| Three rounds, and the window returns to what was in flight | 0 | 25 | No such call among 80 to 200 members. With 200, 580 ms |
| The same with two rounds | 0 | 0 | No such call. With 200, 1,669 ms, and with 150, 563 against 248 |

Two rounds pass every test of delays, but a crowd then takes its own queue for distance more often. We chose to shed a few
calls after a restart. A route whose commits take 600 ms still sheds calls, since at most 500 count as distance.

Windows then began to grow more slowly after a cut, and we ran the overload of `calls/reports.rs` at level 2 with eight seeds.

| rule | shed at 240 ms; after a restart | saved a second | runs with an unknown outcome |
|---|---|---|---|
| None | | 446 to 452 | 0 |
| Three rounds that are over 150 ms slower than the quickest trip | 71; 33 | 425 to 447 | 1 |
| And the window then grows as if it had not been cut | 0; 25 | 383 to 440 | 5 |
| **The same, but over 180 ms** | **0; 25** | **446 to 452** | **0** |

A queue stands still at 150 ms, where its windows do. At 180 they halve. The price is that a new delay between the two,
in every kind of request, is not learned until it is the quickest trip.
