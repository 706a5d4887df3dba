//! Going without a replica that keeps lapsing.

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{Reason, Request};

use crate::script::*;

/// Longer than a hiccup, and shorter than the wait before anything is sent again.
const APART_MS: u64 = 60;

/// Saves the transaction at hand on the votes of `voters` in shard 0, and begins another.
fn save(script: &mut Script, voters: &[u64]) {
    script.commits(0, voters);
    script.commits(1, &ALL);
    script.run(APART_MS);
    script.saved();
    script.commit_another();
}

/// Has just begun a transaction without seat 5 of shard 0.
fn passing_over() -> Script {
    let mut script = Script::author();
    // Its vote may yet come, so a lapse counts only when the next transaction is saved.
    save(&mut script, &FIVE);
    save(&mut script, &FIVE);
    assert_eq!(script.asked(0, is_prepare), ALL, "one lapse is forgiven");
    save(&mut script, &FIVE);
    script
}

fn brings_part(request: &Request) -> bool {
    matches!(request, Request::DecideRelayed { part: Some(_), .. })
}

#[test]
fn it_is_asked_for_no_vote_and_gets_its_own_part_with_the_outcome() {
    let mut script = passing_over();
    script.commits(0, &FIVE);
    script.commits(1, &ALL);
    script.step();

    assert_eq!(script.announced(), Some((Commit, Path::Fast)));
    assert_eq!(script.asked(0, is_prepare), FIVE);
    assert_eq!(script.asked(1, is_prepare), ALL);
    let brought = Vec::from_iter(script.sent.iter().filter(|(_, request)| brings_part(request)));
    let [(to, Request::DecideRelayed { header, part: Some(part), .. })] = brought[..] else {
        panic!("{brought:?}")
    };
    assert!(to.seat.index() == 5 && to.shard.0 == 0 && header.names(to.shard, part));
}

#[test]
fn it_gets_no_part_of_a_transaction_that_aborts() {
    let mut script = passing_over();
    script.aborts(0, &FIVE, Reason::StaleRead);
    script.step();
    assert_eq!(script.announced(), Some((Abort, Path::Fast)));
    assert_eq!(script.asked(0, brings_part), []);
}

#[test]
fn it_is_asked_after_all_if_the_others_are_not_enough() {
    let mut script = passing_over();
    script.commits(0, &[0, 1, 2]);
    script.aborts(0, &[3], Reason::StaleRead);
    script.commits(1, &ALL);
    script.clear();
    script.run(150);
    assert_eq!(script.asked(0, is_prepare), [4, 5]);

    script.commits(0, &[5]);
    script.run(50);
    assert_eq!(script.logged(), Some(Commit));
}

#[test]
fn while_another_is_away_no_one_is_passed_over_and_slow_votes_are_asked_for() {
    let mut script = passing_over();
    script.session.connected(ledgerline_samples::replica(0, 2), false);
    script.commit_another();
    let is_slow = |request: &Request| matches!(request, Request::Prepare { slow: true, .. });
    assert_eq!([0, 1].map(|shard| script.asked(shard, is_slow)), [ALL.to_vec(), vec![]]);
}

#[test]
fn one_that_is_merely_the_sixth_to_answer_is_not_passed_over() {
    let mut script = Script::author();
    for _ in 0..10 {
        script.commits(0, &FIVE);
        script.commits(1, &ALL);
        script.run(1);
        script.commits(0, &[5]);
        script.run(APART_MS);
        script.commit_another();
        assert_eq!(script.asked(0, is_prepare), ALL);
    }
}

#[test]
fn lapses_in_one_hiccup_count_once() {
    let mut script = Script::author();
    for _ in 0..10 {
        script.commits(0, &FIVE);
        script.commits(1, &FIVE);
        script.confirms(&FIVE, 0, Commit);
        script.step();
        script.saved();
        script.commit_another();
        assert_eq!(script.asked(0, is_prepare), ALL);
    }
}

#[test]
fn one_that_mends_is_found_out_by_a_trial() {
    let mut script = passing_over();
    let mut asked_it = Vec::new();
    for _ in 0..100 {
        let asked = script.asked(0, is_prepare);
        asked_it.push(asked == ALL);
        save(&mut script, &asked);
    }
    let trial = asked_it.iter().position(|asked| *asked).unwrap();
    // Its three lapses take five good votes to make up for.
    let mended = trial + 4 * 16;
    assert!((8..16).contains(&trial) && asked_it[mended..].iter().all(|it| *it), "{asked_it:?}");
}
