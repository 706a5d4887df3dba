# A check of the restaged tests

An independent check compared the tests of deciding, voting, authors and the protocol with f4d92c9, against the lists of
[rounds](verdicts-tests-rounds.md), [voting](verdicts-tests-voting.md), [authors](verdicts-tests-authors.md) and [the protocol](verdicts.md).
The question for each was whether it is as strict as it was, or of a mechanism that is gone.

**How.** It read the whole diff of `voting_attacks/`, `exhaustion.rs`, `overload.rs`, `evidence.rs`, `hearsay.rs` and `quorums.rs`. Of `rounds.rs`,
`timers.rs`, `relaying.rs`, and the tests of `commit`, `protocol` and real processes, it compared the names, assertions and limits. A script
listed the 237 test names that are gone. It did not check the tests of starting, of the model, or [of the simulator](verdicts-tests-simulator.md).

**Found.** Every deleted test of those parts is of appeals, late votes, `Log`, views or the sixth vote. No test is newly ignored or expected to fail,
and no seed changed. Every loosening that it found was already in its list.

## Restored

| test | what |
|---|---|
| `a_liar_cannot_have_a_peer_ask_all_the_others_...` | Without its lower bound, "under 10,000" could not fail. It now demands no question at all |
| `a_liar_and_a_client_that_equivocate_together_...` | It demands a round past 1 again |

## Weaker, because the protocol is

| test | what is given up |
|---|---|
| `longest_stalls`, all three | **They no longer stage the worst case.** A liar that also times honest messages can reach round 8, and [keep a key for over 2 s](verdicts-voting.md#a-liar-that-splits-rounds) from a round trip of about 25 ms. No test shows that |
| `a_reader_of_what_one_of_four_has_missed_...` | With four replicas, the reader aborts until the next seal. While seals are held up it is never saved, where it was at the first attempt |
| `two_rivals_that_split_four_replicas_...`, `marks_that_split_the_votes_of_four_...` | Three against one abort, where they committed |
| `a_member_that_keeps_abandoning_...` | 183 parts get in, against 150. The time for which they hold keys has the same bound |
| `a_liar_and_a_client_that_equivocate_together_...` | Only the replicas that hear both sides convict the liar |

## Weaker only as controls

| test | what |
|---|---|
| `a_crowd_cannot_have_a_replica_ask_again_and_again_...` | The exact count of lookups cannot be restored: 2,000 parts now make 2,776. The upper bound on questions is as it was |
| `attack_20_a_restart_makes_replicas_forget_a_reader` | Any reason for the abort will do, so it no longer shows that the marks outlast a restart. The fence keeps the same promise |
| `bench`: `a_replica_that_is_killed_paused_or_cut_off_...` | Nothing but the count of faults shows that the pause happened |

## Read later

| change | finding |
|---|---|
| `harbor_stays_correct_beside_a_liar_and_hostile_members` looks for abandoned parts on one shard and for finishers on two, and a hand-over counts as making up | As strict |
| Contended calls are promised beside four replicas, and the check of real processes has two more liars | Stricter |
