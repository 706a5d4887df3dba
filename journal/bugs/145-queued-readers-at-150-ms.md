# 145. At 150 ms, readers that wait for each other could keep a write out for over 2 s

**How it showed.** `nor_do_they_keep_it_out_for_longer_at_a_round_trip_of_150_ms` makes 24 writes of a key that 50 deserters a second read, beside a silent liar. It passed with its own seed, but not with all of 64:

| | seeds with a write of over 2 s | the slowest write |
|---|---|---|
| with windows, at e3deabbb | 37 | 2.65 s |
| with one quota | 5 | 2.72 s |

**A first mend.** In some slow writes three replicas had voted yes, and waited 900 ms for a fourth. [That wait became 300 ms](142-split-rounds.md), which left 2 to 4 seeds in 100.
When [parts were no longer repeated blindly](169-narrow-uplink.md), the test's own seed became one of them. It was marked as expected to fail, which it should not have been.

**Wrong guesses.** That the change to repeats was the cause: it only moved the bug among the seeds, and three other rules for repeats failed this test or four others.
And that every round needed a shorter wait, which the timed model forbids.

**Cause.** Traces of four slow writes showed three.

1. A part that is in someone's way is to be offered to the peers that lack it. That was done only before it had stalled, 100 ms after its `ts`, and a finisher's turn comes
   after two round trips. So from 50 ms on it was never done, and peers fetched the part after 6 round trips.
2. That late fourth yes then raced with the others' timers. Two replicas got the certificate of round 0, and three gave the round up. A certificate was shown only if the
   split was known as it was made, so those three got it from a repeat, 6 round trips later.
3. Each then waited 6 more for a certificate of round 1, which could no longer come.

**Fix.** A part that is in someone's way is offered however old it is. A certificate of round 0 is also shown as soon as three peers are out. And whoever has shown it gives round 1 up
after 2 round trips: peers have it after half of one, and can then no longer vote no. Only timers change, so no level is needed.

| | writes | mean | over 1.6 s | over 2 s | the slowest |
|---|---|---|---|---|---|
| before | 2,400 | 1.12 s | 118 | 4 | 2.67 s |
| the first change alone | 576 | 0.79 s | 0 | 0 | 1.46 s |
| the other two alone, in the form below | 576 | 1.13 s | 36 | 0 | 1.74 s |
| all three, as kept | 3,072 | 0.82 s | 5 | 0 | 1.67 s |

**Not kept.** Showing the certificate whenever a second vote against it comes, and not only once three are out. The `equivocate` liar then never got past round 1, in 320 tries where it had 42 times.
That gains nothing against a liar that times its votes, and leaves the later rounds less tested: `a_liar_and_a_client_that_equivocate_together_...`
failed, since it demands that they be reached.

**Cost.** At a distance or under load, a contended part of up to 16 KiB is sent once more by each holder to each peer that has not voted on it.

**Test.** That test, and `nor_do_they_at_150_ms_whatever_the_seed`, which is slow. `a_part_in_a_distant_writes_way_is_offered_to_the_peers_that_lack_it` and
`a_first_round_that_fails_after_its_certificate_is_decided_within_a_wait` stage the causes.
