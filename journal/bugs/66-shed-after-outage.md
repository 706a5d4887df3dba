# 66. Calls were refused, or ended as unknown, beside five working replicas

**How it showed.** For up to 5 s after an outage, clients at 70 calls a second shed calls on keys of their own as overloaded.
On busy machines a few calls ended as unknown. One was traced: it was sent with 1.5 s left, just as a replica lost its
processor.

**Cause.** An outage fills a client's slots with attempts that are stuck, and they stay so until it has dialled again. Having
shed once, the client shed whatever had waited 200 ms, and each such call prolonged that. One commit across the outage also
had brief calls shed for up to 10 s. As for the unknowns, only commits that met no trouble added to the time that is kept for
an outcome. And a call that had once found no quorum went on sending until it had half a second left, though the quorum was
back.

**Fix.** No call is shed before it has waited 2 s. While there is shedding, the newest in line go first, which keeps those
that are served quick. A brief call is shed outright only within a second of a slow round trip. Every slow attempt adds to
the time kept, however it ended, and a conflict takes back the time that was granted for an outage. That time is still a
forecast: if replicas or the client then stall for longer than the call has left, it ends as unknown, as it must.

**Test.** `whoever_is_in_line_when_an_outage_ends_is_served_although_others_have_been_shed`,
`one_slow_commit_does_not_have_brief_calls_shed_for_long`, the two tests of the time kept in `run/retry.rs`, and the slow
`a_client_does_not_go_on_shedding_once_an_outage_is_over`.

The independent check that first showed it now passes with the same seed. `ledgerline-promises` kept every promise where
replicas waited for a core 1.7 and 4.6 times as long as they ran. At 10 times, one promised call of 6,854 was refused, its
reads having taken 1.8 s of its 3, and none was unknown. Before, 40 were refused at 9 times.

**Found by an independent check.** Calls on keys of their own were still shed just after faults, on a very busy machine: 1 of 815
and 11 of 823 beside four replicas. Retries may fill twice a limit, so at a low limit they kept first attempts in line. And one stall
brought a limit down to 1, however little the client asked for. Now a first attempt gets a turn at least every 100 ms while slots change
hands, and a limit goes below 8 only beside a long line, shedding, or an abort for lateness. See
`retries_that_keep_coming_do_not_keep_a_first_attempt_in_line` and `slow_round_trips_bring_a_limit_to_its_floor_only_beside_a_long_line`.
The same run then passed, once, at about half that load. What remained was [bug 78](78-refused-after-a-stall.md).

**Cost.** In a real overload a call learns that it is shed after 2 s, where it was 200 ms. For some seconds after a slow
attempt, calls try again for 2 s of their 5, and not 3.
At about twice what one shard could serve, on a busy machine, two runs saved 4,400 and 5,100 a second, against 4,100 and
5,600 before, and left none unknown.
Those runs were before the last change, by which many light clients that overload a shard together hold back later.
