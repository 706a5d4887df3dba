//! Changing what one may not change.

use ledgerline_commit::Done;
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{
    Answer, Draft, Entry, Evidence, Message, Peer, Phase, Query, Reason, Refusal, ReplicaId, Reply,
    Request, ShardId, Statement, Submission, Target, Violation, Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{FOUNDED, Fate, Packet, World, ms, raw};

use crate::script::*;

const ONCE: &str = "once/r0/g/payment";

/// What one replica says that a key holds.
fn held_by(world: &mut World, replica: ReplicaId, key: &str) -> Entry {
    let query = Query { target: Target::Key(key.into()), at: None };
    match &world.ask(raw(HONEST), replica, Request::Read { tag: 0, query, full: true })[..] {
        [Reply::Answer { answer: Some(Answer::Entry(entry)), .. }] => entry.clone(),
        other => panic!("{other:?}"),
    }
}

fn create(value: &str) -> Draft {
    draft([(ONCE, Absent)], [(ONCE, put(value))])
}

#[test]
fn attack_03_a_write_once_record_is_replaced_by_claiming_it_absent() {
    let (mut world, _) = one_shard();
    let original = world.run(HONEST, create("original"));

    let while_in_memory = world.build(ATTACKER, &create("replaced"));
    assert_eq!(world.abort_reason(&while_in_memory), Reason::StaleRead);
    world.run_until_sealed(original.header.ts());
    let once_in_the_store = world.build(ATTACKER, &create("replaced"));
    assert_eq!(world.abort_reason(&once_in_the_store), Reason::StaleRead);

    assert_eq!(world.text(ONCE).unwrap(), "original");
    world.settle();
}

#[test]
fn a_sealed_record_is_read_whole_and_never_from_before_it_was_emptied_or_deleted() {
    let (mut world, _) = one_shard();
    let (long, mut version) = (format!("a=1\n{}", "body".repeat(2_000)), Absent);
    for text in [Some(&long[..]), Some(""), Some(&long[1..]), None] {
        let written =
            world.run(HONEST, draft([(X, version)], [(X, text.map_or(Write::Delete, put))]));
        world.run_until_sealed(written.header.ts());
        version = written_by(&written);
        assert_eq!(world.text(X).as_deref(), text);
    }
    world.settle();
}

#[test]
fn attack_03_a_version_that_never_existed_is_claimed() {
    let (mut world, _) = one_shard();
    world.run(HONEST, create("original"));
    world.run(HONEST, draft([], [(X, put("original"))]));

    // It is newer than the real one, so that every replica might take itself to be behind.
    let invented = written_by(&world.put(ATTACKER, X, "never sent"));
    world.run_for(ms(10));
    let of_once = world.build(ATTACKER, &draft([(ONCE, invented)], [(ONCE, put("replaced"))]));
    assert_eq!(world.abort_reason(&of_once), Reason::Denied(Violation::WriteOnce));
    let of_record = world.build(ATTACKER, &draft([(X, invented)], [(X, put("replaced"))]));
    assert!(matches!(world.commit(&of_record), Done::Aborted { .. }));
    world.settle();
}

#[test]
fn attack_03_a_write_once_record_is_replaced_by_backdating() {
    let (mut world, all) = one_shard();
    hold_finishers(&mut world);
    world.run_for(ms(100));
    let when_it_was_absent = world.now() - ms(50);
    let original = world.build(HONEST, &create("original"));
    world.prepare(&original, all);

    let while_prepared = world.build_at(ATTACKER, &create("first"), when_it_was_absent);
    world.prepare(&while_prepared, all);
    assert_eq!(world.votes(&while_prepared.header), [Some(Abort); 6]);

    world.save(&original);
    let once_committed = world.build_at(ATTACKER, &create("second"), when_it_was_absent);
    world.prepare(&once_committed, all);
    assert_eq!(world.votes(&once_committed.header), [Some(Abort); 6]);

    assert_eq!(world.text(ONCE).unwrap(), "original");
    world.settle();
}

#[test]
fn attack_03_a_write_once_record_is_deleted() {
    let (mut world, _) = one_shard();
    let original = world.run(HONEST, create("original"));
    let delete = draft([(ONCE, written_by(&original))], [(ONCE, Write::Delete)]);
    let delete = world.build(ATTACKER, &delete);
    assert_eq!(world.abort_reason(&delete), Reason::Denied(Violation::WriteOnce));
    world.settle();
}

/// Moves money out of the honest member's account, in that member's name.
fn debit_of_the_honest_member(world: &mut World) -> Submission {
    let [from, to] = [HONEST, ATTACKER].map(|member| world.account(member, ShardId(0)));
    let writes = [(from.as_str(), Write::Add(-100)), (to.as_str(), Write::Add(100))];
    world.build(HONEST, &draft([], writes))
}

#[test]
fn attack_04_a_transaction_is_forged_in_a_members_name() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.corrupt(liar);
    let forged = debit_of_the_honest_member(&mut world);

    for replica in honest {
        for forger in [liar.into(), raw(ATTACKER)] {
            let replies = world.ask(forger, replica, prepare(&forged));
            assert_eq!(refusal(&replies), Some(Refusal::Invalid));
        }
    }
    assert_eq!(world.decide(&forged.header), Abort);
    world.settle();
}

#[test]
fn attack_04_a_liar_forwards_a_part_that_only_it_was_sent() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.corrupt(liar);
    let submission = debit_of_the_honest_member(&mut world);
    let (header, part) = (&submission.header, &submission.parts[0].1);
    world.prepare(&submission, [liar]);
    assert_eq!(world.vote(liar, header), Some(Commit));

    for replica in honest {
        world.send(liar, replica, inquire(header));
        world.send(liar, replica, Peer::Part { header: header.clone(), part: part.clone() });
        world.send(liar, replica, prepare(&submission));
    }
    assert_eq!(world.decide(header), Abort);
    assert!(!world.votes(header)[..5].contains(&Some(Commit)));
    world.settle();
}

#[test]
fn attack_06_data_is_loaded_on_one_replicas_word() {
    let (mut world, [honest @ .., liar]) = one_shard();
    world.corrupt(liar);
    let load = world.put(ATTACKER, X, "loaded");
    let (header, part) = (load.header.clone(), load.parts[0].1.clone());
    world.prepare(&load, honest[..1].to_vec());

    let committed = Statement::Outcome { stamp: header.stamp(), decision: Commit };
    let outcomes = world.certificate(ShardId(0), committed);
    let evidence = Evidence::Vouched { shard: ShardId(0), decision: Commit, outcomes };
    let epoch = world.charter().epoch_of(header.ts());
    for replica in honest {
        let outcome = world.sign(liar, committed);
        world.send(
            liar,
            replica,
            Peer::Listing { epoch, committed: vec![header.clone()], more: false },
        );
        world.send(
            liar,
            replica,
            Peer::Outcome { header: header.clone(), outcome: outcome.clone() },
        );
        world.send(liar, replica, Peer::Outcome { header: header.clone(), outcome });
        world.send(
            liar,
            replica,
            Request::Decide { header: header.clone(), evidence: evidence.clone() },
        );
        world.send(liar, replica, Peer::Part { header: header.clone(), part: part.clone() });
    }
    world.run_until_sealed(header.ts());

    for replica in honest {
        assert_eq!(held_by(&mut world, replica, X), Entry::Absent);
    }
    world.settle();
}

#[test]
fn attack_06_data_is_dated_before_the_consortium_was_founded() {
    let (mut world, all) = one_shard();
    let load = world.build_at(ATTACKER, &draft([], [(X, put("initial"))]), FOUNDED - ms(1));
    for replica in all {
        let replies = world.ask(raw(ATTACKER), replica, prepare(&load));
        assert_eq!(refusal(&replies), Some(Refusal::Invalid));
    }
    world.settle();
}

#[test]
fn attack_06_an_empty_replica_is_offered_forged_initial_data() {
    // Whichever peer it turns to first, one of these has the liar there. A short history is replayed,
    // and a longer one gives way to a copy of the data.
    for (seat, (age_ms, copies)) in (1..6).flat_map(|it| [(it, (1_000, 0)), (it, (8_000, 1))]) {
        let (mut world, all) = one_shard();
        let (empty, liar) = (all[0], all[seat]);
        let original = world.run(HONEST, draft([], [(X, put("original"))]));
        world.run_until_sealed(original.header.ts() + ms(age_ms));
        let genuine = world.get(HONEST, X);

        world.corrupt(liar);
        world.rule(move |packet| forge_pages(packet, liar));
        world.wipe(empty);
        world.start(empty);
        world.run_until(|world| world.phase(empty) == Some(Phase::Serving));
        assert_eq!(world.count(empty, Event::FullCopy), copies, "{seat}, {age_ms} ms");
        assert_eq!(held_by(&mut world, empty, X), genuine);
        world.settle();
    }
}

/// Changes "original" in the liar's pages, keeping each true to its digest, and has them arrive
/// before anyone else's.
fn forge_pages(packet: &mut Packet, liar: ReplicaId) -> Fate {
    let is_liars = packet.is_from(liar);
    let Message::Peer(peer) = &mut packet.message else {
        return Fate::Pass;
    };
    match &mut **peer {
        Peer::Page { .. } if !is_liars => return Fate::Delay(ms(5)),
        Peer::Page { digest, page: Some(page), .. } => {
            let values = page.rows.iter_mut().filter_map(|(_, value)| value.as_mut());
            for value in values.filter(|value| value.ends_with(b"original")) {
                *value.last_mut().unwrap() = b'!';
            }
            *digest = page.digest();
        }
        _ => {}
    }
    Fate::Pass
}

/// Two transactions with one timestamp, the one with the lower id first.
fn twins(world: &mut World, draft: &Draft) -> [Submission; 2] {
    let ts = world.now() + ms(2);
    let mut twins = [HONEST, ATTACKER].map(|member| world.build_at(member, draft, ts));
    twins.sort_by_key(|twin| twin.header.id());
    twins
}

#[test]
fn attack_07_two_updates_with_one_timestamp_reach_the_replicas_in_opposite_orders() {
    let (mut world, [a, b, c, d, e, f]) = one_shard();
    hold_finishers(&mut world);
    let [lower, higher] = twins(&mut world, &draft([(X, Absent)], [(X, put("mine"))]));
    world.prepare(&lower, [a, b]);
    world.prepare(&higher, [c, d, e, f]);
    world.prepare(&lower, [c, d, e, f]);
    world.prepare(&higher, [a, b]);

    // Neither ignores the other, and they do not both wait: the ids break the tie.
    let (yes, no) = (Some(Commit), Some(Abort));
    assert_eq!(world.votes(&lower.header), [yes, yes, no, no, no, no]);
    assert_eq!(world.votes(&higher.header), [None, None, yes, yes, yes, yes]);
    assert_eq!([lower, higher].map(|twin| world.decide(&twin.header)), [Abort, Commit]);
    world.settle();
}

#[test]
fn attack_07_a_write_slips_under_a_committed_read_with_the_same_timestamp() {
    let (mut world, _) = one_shard();
    let reader = world.build(HONEST, &draft([(X, Absent)], [(Y, put("x was absent"))]));
    let writers = (0..).map(|attempt| {
        let writes = [(X, put(&format!("attempt {attempt}")))];
        world.build_at(ATTACKER, &draft([], writes), reader.header.ts())
    });
    let writer = { writers }.find(|writer| writer.header.id() < reader.header.id()).unwrap();

    world.save(&reader);
    assert_eq!(world.abort_reason(&writer), Reason::Overtaken);
    world.settle();
}
