//! Changing the charter while the system runs, and the attacks on that.

use std::sync::Arc;

use ledgerline_commit::{Breadth, Done, ReadError};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Ack, Address, Amendment, Batch, Charter, Draft, Epoch, Evidence, FeedQuery, Header, Invalid,
    Kind, MemberId, MemberTerms, Party, Peer, Phase, Place, Position, Proof, Proposal, Query,
    Reason, Refusal, ReplicaId, Reply, Request, Seal, SealedIds, ShardId, Signer, Stamp,
    StartNumber, Statement, Submission, TableTerms, Target, Terms, Version, Viewpoint, Violation,
    Write,
};
use ledgerline_replica::Event;
use ledgerline_sim::{
    Fate, Hardware, Rule, Setup, World, client, later_key, ms, raw, replica, secret_key,
};

const SHARD: ShardId = ShardId(0);
const KEY: &str = "rec/r0/g/x";

const AUTHOR: MemberId = MemberId(6);
/// Runs no replica, and so can be expelled.
const LODGER: MemberId = MemberId(7);

fn cast() -> [ReplicaId; 6] {
    std::array::from_fn(|seat| replica(0, seat as u64))
}

/// A signed proposal that takes effect in about four seconds.
fn proposal(world: &World, edit: impl FnOnce(&mut Terms)) -> Proposal {
    let mut terms = world.next_terms(world.now() + ms(500));
    edit(&mut terms);
    world.propose(terms)
}

fn expulsion(world: &World) -> Proposal {
    proposal(world, |terms| terms.expelled.push("m7".into()))
}

fn submission(world: &World, proposal: &Proposal) -> Submission {
    proposal.submission(AUTHOR, world.now() + ms(2))
}

fn submit(world: &mut World, proposal: &Proposal) -> Done {
    world.commit(&submission(world, proposal))
}

/// Commits a change, and waits until some replica has proved it.
#[track_caller]
fn enact(world: &mut World, proposal: &Proposal) -> Arc<Charter> {
    proof_in(submit(world, proposal));
    world.run_until(|world| world.charter().version() == proposal.terms.version);
    world.charter().clone()
}

fn run_until_it_begins(world: &mut World, proposal: &Proposal) {
    world.run_for(proposal.terms.begins().since(world.now()) + ms(1));
}

fn write(world: &mut World, member: MemberId, key: &str) -> Done {
    let submission = world.put(member, key, "value");
    world.commit(&submission)
}

fn read(world: &mut World, member: MemberId) -> Done {
    world.read(member, Query { target: Target::Key(KEY.into()), at: None }, Breadth::Wide)
}

#[track_caller]
fn proof_in(done: Done) -> Proof {
    let Done::Committed { proof: Some(proof), .. } = done else { panic!("{done:?}") };
    proof.into_inner()
}

fn denied(violation: Violation) -> Done {
    Done::Aborted { reason: Some(Reason::Denied(violation)), refusal: None, is_contested: false }
}

/// Keeps replicas from finishing or proving anything, and from fetching links.
fn stop_replicas_asking(world: &mut World) -> Rule {
    world.drop_if(|packet| matches!(packet.from, Address::Replica(_)) && packet.request().is_some())
}

#[test]
fn a_member_is_expelled_and_another_added_at_the_epoch_named_and_not_before() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let newcomer = MemberId(8);
    let change = proposal(&world, |terms| {
        let key = later_key(Party::Member(newcomer), terms.version).public();
        terms.members.push(MemberTerms { name: "m8".into(), role: "member".into(), key });
        terms.expelled.push("m7".into());
    });
    enact(&mut world, &change);
    world.run_for(ms(500));
    let old = proof_in(write(&mut world, LODGER, KEY));
    assert_eq!(write(&mut world, newcomer, KEY), denied(Violation::NotAMember));

    run_until_it_begins(&mut world, &change);
    proof_in(write(&mut world, newcomer, KEY));
    assert_eq!(write(&mut world, LODGER, KEY), denied(Violation::NotAMember));
    let refused = ReadError::Refused(Refusal::Denied(Violation::NotAMember));
    assert_eq!(read(&mut world, LODGER), Done::Read(Err(refused)));
    old.verify(&mut world.verifier()).expect("an old proof still verifies");
    world.settle();
}

/// One replica is cut off from its peers, and the liar says whatever that one does.
#[test]
fn a_liar_and_a_replica_that_has_missed_a_change_cannot_deny_a_read_that_it_allows() {
    let mut world = World::new(Setup::default());
    let [liar, laggard, ..] = cast();
    world.corrupt(liar);
    world.drop_if(move |packet| {
        matches!([packet.from, packet.to], [Address::Replica(_), Address::Replica(_)])
            && (packet.involves(liar) || packet.involves(laggard))
    });
    let cuts = [liar, laggard].map(|replica| world.isolate(replica));
    let change = proposal(&world, |terms| {
        let findings = TableTerms::new("finding/{id}", Kind::Record, &["id"]);
        terms.tables.push(findings.read_by(&["anyone"]));
    });
    enact(&mut world, &change);
    run_until_it_begins(&mut world, &change);
    read(&mut world, LODGER);
    cuts.into_iter().for_each(|cut| world.lift(cut));
    for breadth in [Breadth::Narrow, Breadth::Wide].repeat(100) {
        let query = Query { target: Target::Key("finding/1".into()), at: None };
        let done = world.read(LODGER, query, breadth);
        assert!(matches!(done, Done::Read(Ok(_))), "{done:?}");
    }
}

#[test]
fn a_parked_read_is_not_shown_what_was_written_after_its_grant_ended() {
    let mut world = World::new(Setup::default());
    let change = proposal(&world, |terms| {
        let records = terms.tables.iter_mut().find(|table| table.pattern.starts_with("rec/"));
        records.unwrap().read.clear();
    });
    enact(&mut world, &change);
    world.run_for((change.terms.begins() - ms(50)).since(world.now()));

    // Or they would end each update before the next is there, and the read would not wait for long.
    world.leave_undecided();
    let line_up = |world: &mut World| {
        let update = world.put(AUTHOR, KEY, "value");
        world.prepare(&update, cast());
        update
    };
    let mut last = line_up(&mut world);
    let query = Query { target: Target::Key(KEY.into()), at: None };
    let ticket = world.start_read(LODGER, query, Breadth::Wide);
    while last.header.ts() < change.terms.begins() + ms(200) {
        let next = line_up(&mut world);
        proof_in(world.commit(&std::mem::replace(&mut last, next)));
    }
    proof_in(world.commit(&last));
    let refused = ReadError::Refused(Refusal::Denied(Violation::MayNotRead));
    assert_eq!(world.wait(ticket), Done::Read(Err(refused)));
    world.settle();
}

#[test]
fn a_grant_that_has_committed_lets_no_one_read_until_it_is_in_force() {
    let mut world = World::new(Setup::default());
    let mut readers = Vec::new();
    let mut swap_readers = |world: &mut World| {
        let mut terms = proposal(world, |_| {}).terms;
        let records = terms.tables.iter_mut().find(|table| table.pattern.starts_with("rec/"));
        std::mem::swap(&mut records.unwrap().read, &mut readers);
        let change = proposal(world, |it| it.tables = terms.tables.clone());
        enact(world, &change);
        change.terms.begins()
    };
    let answers = |world: &mut World| {
        cast().map(|replica| {
            let query = Query { target: Target::Key(KEY.into()), at: None };
            match world.ask(raw(LODGER), replica, Request::Read { tag: 9, query, full: true })[..] {
                [Reply::Answer { .. }] => Ok(()),
                [Reply::Refused { refusal, .. }] => Err(refusal),
                ref other => panic!("{other:?}"),
            }
        })
    };
    let ends = swap_readers(&mut world);
    world.run_for((ends + ms(100)).since(world.now()));

    let begins = swap_readers(&mut world);
    assert_eq!(answers(&mut world), [Err(Refusal::Denied(Violation::MayNotRead)); 6]);
    world.run_for((begins + ms(100)).since(world.now()));
    assert_eq!(answers(&mut world), [Ok(()); 6]);
    world.settle();
}

#[test]
fn a_key_that_is_about_to_be_rotated_cannot_write_into_its_successors_time() {
    let mut world = World::new(Setup::default());
    let change = proposal(&world, |terms| {
        terms.members[7].key = later_key(Party::Member(LODGER), terms.version).public();
    });
    let begins = enact(&mut world, &change).begins();
    world.run_for(begins.since(world.now()) - ms(100));
    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Default::default() };
    let early = world.build_at(LODGER, &draft, begins + ms(50));
    world.prepare(&early, cast());
    assert!(cast().iter().all(|replica| world.vote(*replica, &early.header).is_none()));
    world.settle();
}

#[test]
fn a_part_that_waits_for_a_permit_does_not_outlive_the_key_that_sent_it() {
    let mut world = World::new(Setup::default());
    let change = expulsion(&world);
    let begins = enact(&mut world, &change).begins();
    // Its permits come back only once these have been decided, which is after the change.
    world.run_for(begins.since(world.now()) - ms(100));
    let votes = world.hold_if(|packet| packet.batch().is_some());
    world.fill_quota(LODGER, world.now());
    let waiting = world.put(LODGER, KEY, "too late");
    world.prepare(&waiting, cast());
    run_until_it_begins(&mut world, &change);
    world.lift(votes);
    world.run_for(ms(1_000));
    assert!(cast().iter().all(|replica| world.vote(*replica, &waiting.header).is_none()));
    world.settle();
}

#[test]
fn a_part_that_came_under_an_old_key_gets_no_reader_and_no_vote_under_the_new_one() {
    let hardware = Hardware { background_read: ms(1), ..Hardware::default() };
    let mut world = World::new(Setup { hardware, ..Setup::default() });
    let change = proposal(&world, |terms| {
        terms.members[7].key = later_key(Party::Member(LODGER), terms.version).public();
    });
    let begins = enact(&mut world, &change).begins();
    world.run_for(begins.since(world.now()) - ms(10));
    let (reads, writes) = ([(KEY.into(), Version::Absent)], [(KEY.into(), Write::Delete)]);
    let draft = Draft { reads: reads.into(), writes: writes.into(), ..Default::default() };
    let early = world.build_at(LODGER, &draft, begins + ms(50));
    let (header, part) = (early.header, early.parts[0].1.clone());

    let [voter, ..] = cast();
    let [parts, fetches] = [Event::PartArrived, Event::ReadAhead].map(|it| world.count(voter, it));
    world.send(raw(LODGER), voter, Request::Prepare { header: header.clone(), part });
    world.run_until(|world| world.count(voter, Event::PartArrived) > parts);
    world.pause(voter);
    run_until_it_begins(&mut world, &change);
    world.resume(voter);
    world.run_for(ms(100));
    assert_eq!((world.vote(voter, &header), world.count(voter, Event::ReadAhead)), (None, fetches));
    world.settle();
}

#[test]
fn attack_09_a_retired_key_and_a_liar_make_no_evidence_for_a_current_timestamp() {
    let mut world = World::new(Setup::default());
    let [liar, retired, honest, ..] = cast();
    let before = Stamp { ts: world.now(), ..Stamp::default() };
    let change = proposal(&world, |terms| World::replace_in(terms, retired));
    enact(&mut world, &change);
    run_until_it_begins(&mut world, &change);
    world.settle();
    world.corrupt(liar);

    let forged = world.put(LODGER, KEY, "never voted on");
    let outcome = |stamp| Statement::Outcome { stamp, decision: Commit };
    let signer = Signer::new(world.charter().consortium(), retired, &world.retired_key(retired));
    let viewpoint = Viewpoint { chain: 1, starts: [StartNumber::new(1, before.ts, 0); 6] };
    // Under one root with a statement from its own time, so that the root is known to be good.
    let [old, new] = signer
        .sign(viewpoint, vec![outcome(before), outcome(forged.header.stamp())])
        .try_into()
        .unwrap();
    let mut verifier = world.verifier();
    verifier.verify(retired, old).expect("it still speaks for its own time");
    let outcomes = [world.sign(liar, new.statement).signature, new.signature].into_iter().collect();
    let evidence = Evidence::Vouched { shard: SHARD, decision: Commit, outcomes };
    assert_eq!(evidence.verify(&forged.header, &mut verifier), Err(Invalid::Signature));

    world.stall(&forged, [honest]);
    world.ask(raw(LODGER), honest, Request::Decide { header: forged.header.clone(), evidence });
    assert_eq!(world.health(honest).undecided, 1);
    world.settle();
    assert_eq!(world.outcome(&forged.header), Some(Abort));
}

#[test]
fn attack_38_a_replacement_takes_no_hand_over_while_the_old_replica_may_still_vote() {
    let mut world = World::new(Setup::default());
    let [seat, peer, ..] = cast();
    let mut terms = world.next_terms(world.now() + ms(10_000));
    World::replace_in(&mut terms, seat);
    let change = world.propose(terms);
    let chain = enact(&mut world, &change);
    world.run_for(ms(1_000));

    world.seat(seat, &chain);
    world.run_until(|world| world.phase(seat) == Some(Phase::Serving));
    assert!(world.health(peer).closed >= chain.epoch_of(chain.begins()));
    world.settle();
    world.crash(peer);
    proof_in(write(&mut world, AUTHOR, KEY));
}

#[test]
fn attack_38_a_signed_charter_that_is_submitted_after_its_epoch_or_just_before_it_does_nothing() {
    let mut world = World::new(Setup::default());
    let change = expulsion(&world);
    world.run_for(change.terms.begins().since(world.now()) - ms(2_500));
    assert_eq!(submit(&mut world, &change), denied(Violation::Notice));
    run_until_it_begins(&mut world, &change);
    assert_eq!(submit(&mut world, &change), denied(Violation::Notice));
    proof_in(write(&mut world, LODGER, KEY));
    world.settle();
}

#[test]
fn too_few_signatures_change_nothing_however_often_they_are_repeated() {
    let mut world = World::new(Setup::default());
    let mut change = expulsion(&world);
    change.signatures.pop();
    // A replica counts the list before it looks at it. All others rely on this check.
    assert!(change.check(world.charter()).is_err());
    assert_eq!(submit(&mut world, &change), denied(Violation::TooFewSignatures));
    change.signatures.push(change.signatures[0].clone());
    assert_eq!(submit(&mut world, &change), denied(Violation::TooFewSignatures));
    run_until_it_begins(&mut world, &change);
    proof_in(write(&mut world, LODGER, KEY));
    world.settle();
}

#[test]
fn a_change_that_leaves_out_a_shard_does_not_commit() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let Submission { header, mut parts } = submission(&world, &expulsion(&world));
    parts.truncate(1);
    let (consortium, named) = (world.charter().consortium(), vec![(SHARD, parts[0].1.digest())]);
    let header =
        Header::new((consortium, header.charter()), AUTHOR, header.ts(), named, header.shared());
    assert_eq!(world.commit(&Submission { header, parts }), denied(Violation::Malformed));
    world.settle();
}

#[test]
fn of_two_rivals_one_takes_effect_and_a_liar_cannot_pass_off_the_other() {
    let mut world = World::new(Setup::default());
    let (winner, loser) = (proposal(&world, |terms| terms.threshold = 6), expulsion(&world));
    let [liar, ..] = cast();
    world.corrupt(liar);
    // The client hears only from the liar that there is a new charter.
    let hidden = world.drop_if(|packet| matches!(packet.reply(), Some(Reply::Amendment(_))));
    let proof = proof_in(submit(&mut world, &winner));
    let lost = submission(&world, &loser);
    assert!(matches!(world.commit(&lost), Done::Aborted { .. }));

    for header in [lost.header, proof.header.clone()] {
        let mut link = Amendment { proposal: loser.clone(), proof: proof.clone() };
        link.proof.header = header;
        world.send(liar, client(AUTHOR), Reply::CharterVersion(2));
        for _ in 0..20 {
            world.run_for(ms(50));
            world.send(liar, client(AUTHOR), Reply::Amendment(Box::new(link.clone())));
        }
        assert_eq!(world.chain_of(AUTHOR).version(), 1);
    }
    world.lift(hidden);
    run_until_it_begins(&mut world, &winner);
    proof_in(write(&mut world, LODGER, KEY));
    proof_in(write(&mut world, AUTHOR, KEY));
    world.settle();
    assert_eq!(*world.chain_of(AUTHOR).terms(), winner.terms);
}

/// Past the change's epoch and after a restart of all, no one votes for or answers the lodger.
fn assert_held_still(world: &mut World, change: &Proposal) {
    proof_in(write(world, LODGER, "rec/r0/g/before"));
    run_until_it_begins(world, change);
    cast().into_iter().for_each(|replica| world.restart(replica));
    world.run_until(|world| cast().iter().all(|it| world.phase(*it) == Some(Phase::Serving)));

    let late = world.put(LODGER, KEY, "too late");
    world.prepare(&late, cast());
    assert!(cast().iter().all(|replica| world.vote(*replica, &late.header).is_none()));
    world.set_deadline(LODGER, ms(500));
    assert!(matches!(read(world, LODGER), Done::Read(Err(_))));
    world.settle();
    assert_eq!(world.charter().version(), 2);
    proof_in(write(world, AUTHOR, KEY));
}

#[test]
fn a_prepared_change_holds_up_its_own_epochs_and_no_others() {
    let mut world = World::new(Setup::default());
    stop_replicas_asking(&mut world);
    let change = expulsion(&world);
    let submission = submission(&world, &change);
    let stamp = submission.header.stamp();
    // All have the certificate, and none the verdict.
    world.withhold(move |_, it| {
        it.stamp() == Some(stamp) && it != Statement::Vote { stamp, round: 0 }
    });
    world.prepare(&submission, cast());
    assert_held_still(&mut world, &change);
}

#[test]
fn a_change_that_is_sealed_but_not_yet_proved_holds_them_up_too() {
    // With one shard, each replica would prove it from its own seal.
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    stop_replicas_asking(&mut world);
    let change = expulsion(&world);
    proof_in(submit(&mut world, &change));
    assert_held_still(&mut world, &change);
}

/// Whether a replica takes a seal of the change's time by the founders' keys, which may all have leaked since. It says
/// that only this has `committed` after the epoch that the replica has applied.
fn takes_old_keys_seal(world: &mut World, change: &Proposal, committed: Option<&Header>) -> bool {
    let [liar, r, ..] = cast();
    world.take_over(liar);
    let applied = world.seal(SHARD, world.health(r).applied).unwrap();
    let mut report = SealedIds::new(committed.map(Header::id)).report_after(&applied);
    while report.epoch < world.charter().epoch_of(change.terms.begins()) + 20 {
        report = SealedIds::new([]).report_after(&report);
    }
    let viewpoint = Viewpoint { chain: 1, starts: [StartNumber::new(1, world.now(), 0); 6] };
    let sign = |by: &ReplicaId| {
        let signer = Signer::new(world.charter().consortium(), *by, &secret_key(*by));
        signer.sign_one(viewpoint, Statement::Report(report)).signature
    };
    let seal = Seal { report, signatures: cast()[2..].iter().map(sign).collect() };
    world.send(liar, r, Peer::Seal(seal));
    world.run_within(world.hop(), |world| world.health(r).closed == report.epoch)
}

#[test]
fn a_replica_in_doubt_takes_no_seal_of_the_new_time_that_leaves_the_change_possible() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    stop_replicas_asking(&mut world);
    let change = expulsion(&world);
    let proof = proof_in(submit(&mut world, &change));
    world.run_until_sealed(proof.header.ts());
    assert!(!takes_old_keys_seal(&mut world, &change, None), "it has applied the change");

    let mut world = World::new(Setup::default());
    world.run_until_sealed(world.now());
    let change = expulsion(&world);
    let held = submission(&world, &change);
    world.stall(&held, cast());
    assert!(!takes_old_keys_seal(&mut world, &change, Some(&held.header)), "it holds the change");
}

#[test]
fn the_history_that_would_prove_a_change_outlasts_the_retention_period() {
    let mut setup = Setup { shards: 2, ..Setup::default() };
    (setup.timing.epoch_ms, setup.timing.retention_epochs) = (100, 2);
    let mut world = World::new(setup);
    let silence = world.drop_if(|packet| matches!(packet.request(), Some(Request::Inquire { .. })));
    let change = expulsion(&world);
    proof_in(submit(&mut world, &change));
    world.run_for(ms(10_000));
    assert_eq!(world.charter().version(), 1);

    world.lift(silence);
    world.run_until(|world| world.charter().version() == change.terms.version);
    world.settle();
}

#[test]
fn a_replica_and_a_client_that_were_away_follow_the_chain_by_themselves() {
    let mut world = World::new(Setup::default());
    let [replaced, away, other, ..] = cast();
    proof_in(write(&mut world, LODGER, KEY));
    world.crash(away);
    for edit in [
        |terms: &mut Terms| terms.threshold = 6,
        |terms: &mut Terms| World::replace_in(terms, cast()[0]),
    ] {
        let change = proposal(&world, edit);
        enact(&mut world, &change);
        run_until_it_begins(&mut world, &change);
    }
    assert_eq!(world.chain_of(LODGER).version(), 1);
    world.settle();
    assert_eq!(world.health(away).charter, 3);
    assert!(world.is_seated(replaced) && world.health(replaced).ready);

    // Now no transaction commits without the two of them.
    world.crash(other);
    proof_in(write(&mut world, LODGER, KEY));
    assert_eq!(world.chain_of(LODGER).version(), 3);
}

#[test]
fn a_stale_replica_takes_no_hand_over_that_its_charter_is_too_old_to_judge() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let [stale, ..] = cast();
    let change = proposal(&world, |terms| {
        terms.tables.push(TableTerms::new("new/{id}", Kind::Record, &["id"]))
    });
    enact(&mut world, &change);
    // A seal from the new charter's time would hold the hand-over up by itself.
    world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    run_until_it_begins(&mut world, &change);
    stop_replicas_asking(&mut world);
    world.wipe(stale);
    world.start(stale);
    world.run_for(ms(8_000));
    assert_eq!(world.phase(stale), Some(Phase::Rejoining));
    world.settle();
}

#[test]
fn a_retired_liars_position_does_not_hide_its_successors_stale_disk() {
    let mut world = World::new(Setup::default());
    let [liar, ..] = cast();
    world.take_over(liar);
    let position =
        Position { start: StartNumber::new(1, world.now() + ms(3_600_000), 0), sequence: 0 };
    let batch =
        Batch { nonce: Some(1), ..Batch::new(world.viewpoint_of(liar, world.now()), position) };
    let signed = world.signer(liar, world.now()).sign_batch(batch);
    liar.peers().for_each(|peer| world.send(liar, peer, Peer::Batch(signed.batch().clone())));
    let change = proposal(&world, |terms| World::replace_in(terms, liar));
    enact(&mut world, &change);
    run_until_it_begins(&mut world, &change);
    world.run_until(|world| world.phase(liar) == Some(Phase::Serving));

    let image = world.disk_image(liar);
    world.run_for(ms(2_000));
    world.roll_back(liar, &image);
    world.start(liar);
    world.run_until(|world| world.phase(liar) == Some(Phase::Serving));
    assert_eq!(world.count(liar, Event::FoundStale), 1);
}

/// On its way back up the chain, it passes a version by which the successor's key is no one's.
#[test]
fn a_witness_that_has_lost_only_its_chain_keeps_a_successors_position() {
    let (mut world, [_, witness, rotated, ..]) = (World::new(Setup::default()), cast());
    for is_rotation in [false, true] {
        let seat = is_rotation.then_some(rotated);
        let change = proposal(&world, |it| seat.into_iter().for_each(|r| World::replace_in(it, r)));
        enact(&mut world, &change);
        run_until_it_begins(&mut world, &change);
    }
    world.run_until(|world| world.is_seated(rotated) && world.health(rotated).ready);
    world.crash(rotated);
    world.roll_back(witness, &world.disk_image(witness));
    world.start(witness);
    world.run_until(|world| world.phase(witness) == Some(Phase::Serving));
    assert_eq!(world.count(witness, Event::FoundStale), 0);

    world.corrupt(rotated);
    world.send(rotated, witness, Peer::Probe { nonce: 1 });
    world.run_for(ms(20));
    let welcome = world.inbox(rotated).iter().find_map(|packet| match packet.peer() {
        Some(Peer::Welcome(welcome)) => Some(welcome),
        _ => None,
    });
    assert!(welcome.unwrap().position.is_some());
}

#[test]
fn a_replica_is_in_doubt_from_the_first_message_after_its_vote() {
    let mut world = World::new(Setup::default());
    let ([slow, ..], founding) = (cast(), world.charter().clone());
    let rotation = proposal(&world, |terms| {
        terms.members[7].key = later_key(Party::Member(LODGER), terms.version).public();
    });
    let begins = rotation.terms.begins();
    let Submission { header, parts } = rotation.submission(AUTHOR, begins - ms(3_001));
    // The change arrives just before its epoch closes, and the tick that votes is the last for long.
    world.run_for(begins.since(world.now()) - ms(1_050));
    for replica in cast() {
        let (header, part) = (header.clone(), parts[0].1.clone());
        world.send(raw(AUTHOR), replica, Request::Prepare { header, part });
    }
    world.run_until(|world| world.count(slow, Event::VotedCommit) == 1);
    world.pause(slow);
    world.run_for(begins.since(world.now()) - ms(400));

    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Default::default() };
    let early = world.build_at(LODGER, &draft, begins + ms(50));
    // This one names the charter that the replica knows, so only the doubt stops it.
    let outdated = draft.build(&founding, LODGER, begins + ms(50), [7; 32]).unwrap();
    world.prepare(&outdated, [slow]);
    world.prepare(&early, [slow]);
    world.resume(slow);
    world.run_for(ms(1_000));
    assert_eq!(world.health(slow).charter, 2);
    assert_eq!(world.vote(slow, &early.header), None);
    assert_eq!(world.vote(slow, &outdated.header), None);
    world.settle();
}

#[test]
fn a_replica_is_not_left_in_doubt_about_a_change_that_its_peers_have_long_forgotten() {
    // Unless something commits before the change is due, empty epochs show that it has aborted.
    for is_busy in [false, true] {
        let mut setup = Setup::default();
        setup.timing.retention_epochs = 2;
        let mut world = World::new(setup);
        let [away, ..] = cast();
        let change = submission(&world, &expulsion(&world));
        stop_replicas_asking(&mut world);
        world.stall(&change, [away]);
        assert_eq!(world.vote(away, &change.header), Some(Commit));
        world.crash(away);
        if is_busy {
            proof_in(write(&mut world, AUTHOR, KEY));
        }
        world.run_for(ms(20_000));
        proof_in(write(&mut world, AUTHOR, KEY));
        world.settle();
        proof_in(write(&mut world, LODGER, KEY));
    }
}

/// A page is cut by the grants of the moment, so a client could take an empty one for true.
#[test]
fn a_client_takes_no_page_of_a_feed_until_it_has_the_charter_that_cut_it() {
    let mut world = World::new(Setup::default());
    let hidden = world.drop_if(|packet| {
        packet.to == client(LODGER) && matches!(packet.reply(), Some(Reply::Amendment(_)))
    });
    proof_in(write(&mut world, LODGER, KEY));
    let change = proposal(&world, |terms| terms.timing.retention_epochs += 1);
    enact(&mut world, &change);
    run_until_it_begins(&mut world, &change);
    let (from, through) = (Place::start_of(Epoch(1)), Epoch(1));
    let query = FeedQuery { shard: SHARD, prefix: "rec".into(), from, through };
    let query = Query { target: Target::Changes(query.into()), at: None };
    let early = world.read(LODGER, query.clone(), Breadth::Narrow);
    assert!(matches!(early, Done::Read(Err(_))), "{early:?}");
    world.lift(hidden);
    assert!(matches!(world.read(LODGER, query, Breadth::Narrow), Done::Read(Ok(_))));
    assert_eq!(world.chain_of(LODGER).version(), 2);
}

/// To a client that has missed the change too, that key's word would count towards a quorum.
#[test]
fn a_retired_replica_that_missed_its_change_speaks_of_nothing_that_can_commit() {
    let mut world = World::new(Setup::default());
    let ([retired, ..], founding) = (cast(), world.charter().clone());
    let ignorance = world.drop_if(move |packet| {
        let is_news =
            matches!(packet.reply(), Some(Reply::CharterVersion(_) | Reply::Amendment(_)));
        let is_change = packet
            .request()
            .and_then(Request::header)
            .is_some_and(|header| header.author() == AUTHOR);
        packet.is_to(retired) && (is_news || is_change)
    });
    let unheard = world.withhold(move |packet, _| packet.is_to(retired));
    let no_seals = world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    let change = proposal(&world, |terms| World::replace_in(terms, retired));
    enact(&mut world, &change);
    run_until_it_begins(&mut world, &change);

    let current = world.put(LODGER, KEY, "current");
    proof_in(world.commit(&current));
    world.run_for(ms(10));
    assert_eq!(world.count(retired, Event::VotedCommit), 0);

    let draft = Draft { writes: [(KEY.into(), Write::Delete)].into(), ..Draft::default() };
    let outdated = draft.build(&founding, LODGER, world.now() + ms(2), [0; 32]).unwrap();
    assert_eq!(world.commit(&outdated), denied(Violation::Outdated));
    world.run_for(ms(10));
    assert_eq!(world.count(retired, Event::VotedCommit), 1, "it has not heard");
    world.lift(ignorance);
    world.lift(unheard);
    world.lift(no_seals);
    world.settle();
}

/// It votes no, and asks about the change once the grace is over.
#[test]
fn a_liar_cannot_veto_its_own_replacement_because_the_author_is_slow() {
    let (mut world, [honest @ .., liar]) = (World::new(Setup::default()), cast());
    world.take_over(liar);
    world.hold_if(|it| it.is_to(client(AUTHOR)));
    let slow = world.withhold(|packet, _| packet.is_between_replicas());
    let change = proposal(&world, |terms| World::replace_in(terms, liar));
    let submission = submission(&world, &change);
    let header = &submission.header;
    world.start_commit(&submission);
    world.run_for((header.ts() + world.charter().timing().grace() + ms(1)).since(world.now()));
    assert_eq!(honest.map(|it| world.vote(it, header)), [Some(Commit); 5]);

    world.back(liar, header, 1, honest);
    honest
        .into_iter()
        .for_each(|to| world.send(liar, to, Request::Inquire { header: header.clone() }));
    world.run_for(ms(100));
    world.lift(slow);
    world.run_until(|world| world.outcome(header).is_some());
    assert_eq!(world.outcome(header), Some(Commit));
}

/// The liar's ack is the only one that the author has when the grace ends.
#[test]
fn nor_because_its_vote_reaches_the_author_long_before_the_others() {
    let (mut world, [.., liar]) = (World::new(Setup::default()), cast());
    world.take_over(liar);
    world.rule(move |it| match it.is_to(client(AUTHOR)) && !it.is_from(liar) {
        true => Fate::Delay(ms(350)),
        false => Fate::Pass,
    });
    let change = proposal(&world, |terms| World::replace_in(terms, liar));
    let submission = submission(&world, &change);
    let ticket = world.start_commit(&submission);
    world.run_for(ms(5));
    let signed = world.sign(liar, Statement::Ack { stamp: submission.header.stamp(), round: 1 });
    let ack = Ack { signed, reasons: Default::default(), macs: Default::default(), is_held: true };
    world.send(liar, client(AUTHOR), Reply::Ack(Box::new(ack)));
    proof_in(world.wait(ticket));
}

/// Holds the record at two replicas with a fresh copy of `change`, and withdraws it at the other three.
fn hold_with_a_copy(world: &mut World, change: &Proposal, member: MemberId) {
    let [honest @ .., _] = cast();
    let Submission { header, mut parts } = change.submission(member, world.now());
    let prepare = Request::Prepare { header: header.clone(), part: parts.remove(0).1 };
    honest[..2].iter().for_each(|to| world.send(raw(member), *to, prepare.clone()));
    world.run_for(ms(10));
    let withdraw = Request::Withdraw { header: header.clone() };
    honest[2..].iter().for_each(|to| world.send(raw(member), *to, withdraw.clone()));
    world.run_until(|world| world.outcome(&header).is_some());
}

/// How many of eight attempts fail, while each of a crowd shows two replicas a copy of the change, or of a
/// signed rival, that is stamped just before it, and deserts that.
fn attempts_lost_to_a_crowd(has_rival: bool) -> usize {
    let mut world = World::new(Setup { members: 110, ..Setup::default() });
    let [honest @ .., liar] = cast();
    world.take_over(liar);
    let mut terms = world.next_terms(world.now() + ms(10_000));
    let rival = world.propose(terms.clone());
    terms.expelled.extend((28..40).map(|it| format!("m{it}")));
    let change = world.propose(terms);
    change.check(world.charter()).unwrap();
    let fails = |_: &usize| {
        let submission = change.submission(AUTHOR, world.aim(AUTHOR, u32::MAX));
        let ticket = world.start_commit(&submission);
        for member in 10..110 {
            let ts = submission.header.ts() - ms(1) * u32::from(110 - member);
            let copied = if has_rival { &rival } else { &change };
            let Submission { header, mut parts } = copied.submission(MemberId(member), ts);
            let prepare = Request::Prepare { header, part: parts.remove(0).1 };
            for to in [honest[0], honest[1]] {
                world.send(raw(MemberId(member)), to, prepare.clone());
            }
        }
        // Peers fetch a part that two have voted for, so a copy may commit in its place.
        let is_enacted = |world: &World| *world.charter().terms() == change.terms;
        !matches!(world.wait(ticket), Done::Committed { .. })
            && !world.run_within(ms(100), is_enacted)
    };
    let lost = (0..8).take_while(fails).count();
    world.settle();
    lost
}

#[test]
fn a_crowd_cannot_keep_a_change_out_with_copies_of_it() {
    assert_eq!(attempts_lost_to_a_crowd(false), 0);
}

#[test]
#[should_panic(expected = "bug 123:")]
fn nor_with_copies_of_a_rival_that_the_threshold_has_signed_too() {
    assert_eq!(attempts_lost_to_a_crowd(true), 0, "bug 123: copies of a rival kept a change out");
}

/// A later copy, which is prepared first, does not turn the change away. Parties may then hold either's proof.
#[test]
fn copies_that_commit_together_make_one_charter_and_keep_a_rival_out() {
    let mut world = World::new(Setup { shards: 2, ..Setup::default() });
    let mut terms = world.next_terms(world.now() + ms(3_000));
    let rival = world.propose(Terms { threshold: 6, ..terms.clone() });
    terms.expelled.push("m7".into());
    let change = world.propose(terms);
    // The two are in different epochs.
    let turn = world.charter().end_of(world.charter().epoch_of(world.now()) + 1);
    world.run_for((turn + ms(10)).since(world.now()));
    let (copy, first) = (change.submission(LODGER, turn), change.submission(AUTHOR, turn - ms(1)));
    let no_finishers = world.leave_undecided();
    world.prepare(&copy, copy.header.replicas());
    let rivals = [turn - ms(2), turn + ms(1)].map(|ts| rival.submission(MemberId(0), ts));
    world.prepare(&rivals[0], copy.header.replicas());
    proof_in(world.commit(&first));
    world.prepare(&rivals[1], copy.header.replicas());
    world.lift(no_finishers);

    world.run_until_sealed(turn);
    assert_eq!(world.outcome(&copy.header), Some(Commit));
    for rival in rivals {
        assert_eq!(cast().map(|it| world.vote(it, &rival.header)), [Some(Abort); 6]);
    }
    world.restart(cast()[0]);
    world.wipe(cast()[1]);
    world.start(cast()[1]);
    run_until_it_begins(&mut world, &change);
    assert!(!matches!(write(&mut world, LODGER, KEY), Done::Committed { .. }));
    proof_in(write(&mut world, AUTHOR, KEY));
    world.settle();
    assert_eq!(*world.charter().terms(), change.terms);
}

/// Its author checks the signatures after it has chosen the timestamp, so it leaves late.
#[test]
fn a_crowd_that_has_a_signed_rival_cannot_overtake_a_change_that_is_stamped_far_ahead() {
    let mut world = World::new(Setup { members: 110, ..Setup::default() });
    world.take_over(cast()[5]);
    // Or it would arrive just as one copy gives way to the next.
    let hop = world.hop();
    world.rule(move |it| if it.is_from(client(AUTHOR)) { Fate::Delay(hop) } else { Fate::Pass });
    let mut terms = world.next_terms(world.now() + ms(10_000));
    let rival = world.propose(terms.clone());
    terms.expelled.extend((28..40).map(|it| format!("m{it}")));
    let (change, mut crowd) = (world.propose(terms), (28..110).map(MemberId).cycle());
    let mut commits = |attempt| {
        let submission = change.submission(AUTHOR, world.aim(AUTHOR, attempt));
        let checked_at = world.now() + ms(15);
        while world.now() < checked_at {
            hold_with_a_copy(&mut world, &rival, crowd.next().unwrap());
        }
        let ticket = world.start_commit(&submission);
        while world.done(ticket).is_none() {
            hold_with_a_copy(&mut world, &rival, crowd.next().unwrap());
        }
        matches!(world.done(ticket), Some(Done::Committed { .. }))
    };
    assert!(!(0..10).any(|_| commits(0)), "the attack stops nothing");
    assert!(commits(u32::MAX));
}

/// It may have missed a change of keys, and would then count a retired key's vote on the new time.
#[test]
fn a_replica_counts_no_vote_from_a_longer_chain_until_it_has_that() {
    let mut world = World::new(Setup::default());
    let [ignorant, others @ ..] = cast();
    let change = proposal(&world, |terms| terms.threshold = 6);
    let seals = world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    let cut = world.isolate(ignorant);
    let links = world.drop_if(move |it| it.is_to(ignorant) && it.reply().is_some());
    enact(&mut world, &change);
    world.run_until(|world| others.iter().all(|it| world.health(*it).charter == 2));
    world.run_for(ms(20));
    world.lift(cut);
    let write = world.put(LODGER, KEY, "of the old time");
    world.prepare(&write, others);
    world.run_for(ms(100));
    assert_eq!(
        (world.health(ignorant).charter, world.acks_of(ignorant, &write.header)),
        (1, vec![])
    );
    [links, seals].into_iter().for_each(|rule| world.lift(rule));
    world.settle();
}

/// Every hand-over has a seal of the time that it is in doubt about.
#[test]
fn a_replica_that_starts_in_doubt_learns_that_the_change_has_aborted() {
    start_in_doubt(|_| {});
}

#[test]
fn so_it_does_where_no_run_of_empty_epochs_shows_that() {
    start_in_doubt(|world| {
        let meanwhile = world.put(AUTHOR, KEY, "meanwhile");
        assert!(matches!(world.commit(&meanwhile), Done::Committed { .. }));
    });
}

fn start_in_doubt(meanwhile: impl FnOnce(&mut World)) {
    let mut world = World::new(Setup::default());
    let [away, ..] = cast();
    let change = submission(&world, &expulsion(&world));
    let stall = world.stall(&change, [away]);
    world.crash(away);
    world.lift(stall);
    meanwhile(&mut world);
    world.run_for(ms(20_000));
    world.start(away);
    assert!(world.run_within(ms(5_000), |world| world.phase(away) == Some(Phase::Serving)));
    world.settle();
}
