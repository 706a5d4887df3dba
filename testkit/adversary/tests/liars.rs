//! Each liar tells the lies that it is named for. The tests play the honest replica inside it.

mod common;

use std::collections::{BTreeSet, HashSet};

use common::*;
use ledgerline_adversary::{Liar, LiarKind};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::*;

type Sent = Vec<(Address, Message)>;

const CLIENT: Address = Address::Member { member: AUTHOR, connection: 0 };

fn me() -> ReplicaId {
    replica(0, 0)
}

fn peer(seat: u64) -> Address {
    Address::Replica(replica(0, seat))
}

fn liar(kind: LiarKind) -> Liar {
    Liar::new(kind, charter(), me(), &key(me()), 7)
}

fn prepare(number: u8) -> Message {
    let Submission { header, mut parts } = transaction(1, number);
    Request::Prepare { header, part: parts.remove(0).1 }.into()
}

fn vote(number: u8, decision: Decision) -> Statement {
    Statement::Vote { stamp: transaction(1, number).header.stamp(), decision }
}

fn reply(statement: Statement) -> (Address, Message) {
    (CLIENT, Reply::Signed { signed: sign(me(), statement), reason: None, macs: Vec::new() }.into())
}

/// One tick in which the honest replica is sent 64 transactions, and votes `decision` on them all.
fn vote_on_many(liar: &mut Liar, now: Timestamp, decision: Decision) -> Sent {
    for number in 0..64 {
        liar.inbound(now, CLIENT, prepare(number));
    }
    let signer = Signer::new(charter().consortium(), me(), &key(me()));
    let votes = signer.sign((0..64).map(|number| vote(number, decision)).collect());
    let reply = |signed| (CLIENT, Reply::Signed { signed, reason: None, macs: Vec::new() }.into());
    liar.outbound(now, votes.into_iter().map(reply).collect())
}

fn signed_replies(sent: &Sent) -> Vec<Signed> {
    let signed = |(_, message): &(Address, Message)| match message {
        Message::Reply(Reply::Signed { signed, .. }) => Some(signed.clone()),
        _ => None,
    };
    sent.iter().filter_map(signed).collect()
}

/// What the replies say, after checking that the liar really signed it.
fn said(sent: &Sent) -> Vec<Statement> {
    let verify = |signed| verifier().verify(me(), signed).unwrap().statement;
    signed_replies(sent).into_iter().map(verify).collect()
}

fn roots(sent: &Sent) -> usize {
    signed_replies(sent).iter().map(|signed| signed.signature.batch).collect::<HashSet<_>>().len()
}

fn record(ts: u64, value: &str) -> Answer {
    let stamp = Stamp { ts: Timestamp(ts), ..Stamp::default() };
    Answer::Entry(Entry::Record { stamp, value: value.into() })
}

/// What a reader is told when the honest replica holds `truth`.
fn read(liar: &mut Liar, truth: &Answer, full: bool) -> Reply {
    let query = Query { target: Target::Key("rec/r0/x".into()), at: None };
    let asked = liar.inbound(NOW, CLIENT, Request::Read { tag: 1, query, full }.into());
    let Some(Message::Request(Request::Read { full, .. })) = asked else { panic!("{asked:?}") };
    let (digest, answer) = (truth.digest(), full.then(|| truth.clone()));
    let honest = Reply::Answer { tag: 1, digest, answer, quiet: Some(Epoch(u64::MAX)) };
    match &liar.outbound(NOW, vec![(CLIENT, honest.into())])[..] {
        [(_, Message::Reply(reply))] => reply.clone(),
        other => panic!("{other:?}"),
    }
}

fn tell_peer(liar: &mut Liar, seat: u64, honest: Peer) -> Vec<Peer> {
    let unwrap = |(_, message)| match message {
        Message::Peer(peer) => *peer,
        other => panic!("{other:?}"),
    };
    liar.outbound(NOW, vec![(peer(seat), honest.into())]).into_iter().map(unwrap).collect()
}

fn position(signer: ReplicaId, sequence: u64) -> Signed {
    sign(signer, Statement::Position(Position { started: NOW, sequence }))
}

fn report() -> Report {
    SealedIds::new([transaction(1, 0).header.id()]).report(ShardId(0), Epoch(11), Digest::default())
}

#[test]
fn names_parse_back_and_a_wrong_one_lists_the_right_ones() {
    for kind in LiarKind::ALL {
        assert_eq!(kind.to_string().parse(), Ok(kind));
    }
    assert!("honest".parse::<LiarKind>().unwrap_err().to_string().contains("bad-signatures"));
}

#[test]
fn every_liar_keeps_its_replica_alive() {
    let needs: Sent =
        vec![(peer(1), Peer::Position(position(me(), 1)).into()), (peer(0), prepare(0))];
    for kind in LiarKind::ALL {
        let mut liar = liar(kind);
        assert_eq!(liar.outbound(NOW + ms(500), needs.clone()), needs, "{kind}");
        let witnessed = Message::from(Peer::Witnessed(Position::default()));
        assert_eq!(liar.inbound(NOW, peer(1), witnessed.clone()), Some(witnessed), "{kind}");
    }
}

#[test]
fn every_liar_repeats_itself_for_a_seed() {
    for kind in LiarKind::ALL {
        let run = || {
            let mut liar = liar(kind);
            [0, 500, 2_000].map(|later| vote_on_many(&mut liar, NOW + ms(later), Commit))
        };
        assert_eq!(run(), run(), "{kind}");
    }
}

#[test]
fn silent_says_nothing() {
    let mut liar = liar(LiarKind::Silent);
    assert_eq!(vote_on_many(&mut liar, NOW, Commit), []);
    assert_eq!(liar.next_wake(), Timestamp::NEVER);
}

#[test]
fn slow_is_prompt_for_a_while_and_then_late_without_losing_anything() {
    let mut liar = liar(LiarKind::Slow);
    assert_eq!(vote_on_many(&mut liar, NOW, Commit).len(), 64);
    let asked = NOW + ms(500);
    assert_eq!(vote_on_many(&mut liar, asked, Commit), []);

    let mut delays = Vec::new();
    while liar.next_wake() != Timestamp::NEVER {
        let now = liar.next_wake();
        delays.extend(liar.outbound(now, Vec::new()).iter().map(|_| now.since(asked)));
    }
    assert_eq!(delays.len(), 64);
    assert!(delays[0] < ms(4) && delays[63] > charter().timing().grace(), "{delays:?}");
}

#[test]
fn abort_votes_abort_on_everything_under_one_root() {
    let sent = vote_on_many(&mut liar(LiarKind::Abort), NOW, Commit);
    assert_eq!(said(&sent), Vec::from_iter((0..64).map(|number| vote(number, Abort))));
    assert_eq!(roots(&sent), 1);
}

#[test]
fn abort_denies_outcomes_epochs_and_reads() {
    let mut liar = liar(LiarKind::Abort);
    let outcome = |decision| Statement::Outcome { stamp: Stamp::default(), decision };
    assert_eq!(said(&liar.outbound(NOW, vec![reply(outcome(Commit))])), [outcome(Abort)]);

    let told = tell_peer(&mut liar, 1, Peer::Report(sign(me(), Statement::Report(report()))));
    let [Peer::Report(signed)] = &told[..] else { panic!("{told:?}") };
    let signed = verifier().verify(me(), signed.clone()).unwrap();
    assert!(matches!(signed.statement, Statement::Report(Report { count: 0, .. })));

    let mut replies = (0..16).map(|_| read(&mut liar, &record(1, "true"), true));
    assert!(replies.any(|reply| matches!(reply, Reply::Refused { .. })));
}

#[test]
fn equivocate_contradicts_itself_when_asked_twice() {
    let mut liar = liar(LiarKind::Equivocate);
    let stamp = Stamp::default();
    for statement in [vote(0, Commit), Statement::Ack { stamp, view: 0, decision: Abort }] {
        let twice = signed_replies(&liar.outbound(NOW, vec![reply(statement), reply(statement)]));
        let contradiction = Contradiction::between(ShardId(0), &twice[0], &twice[1]).unwrap();
        assert_eq!(contradiction.verify(&mut verifier()), Ok(me()));
    }
}

#[test]
fn equivocate_as_leader_makes_two_valid_proposals_of_opposite_decisions() {
    let mut liar = liar(LiarKind::Equivocate);
    let (header, view) = (transaction(1, 0).header, 1);
    let holding = |decision| {
        let past = Past { acked: LastViews::default().with(0, decision), ..Past::default() };
        Statement::ViewChange { stamp: header.stamp(), view, past }
    };
    let held = [Commit, Commit, Commit, Commit, Abort, Abort];
    let all =
        Vec::from_iter((0..6).map(|seat| sign(replica(0, seat), holding(held[seat as usize]))));
    liar.inbound(
        NOW,
        peer(5),
        Peer::Fallback { header: header.clone(), signed: all[5].clone() }.into(),
    );

    for (seat, decision) in [(2, Commit), (3, Abort)] {
        let honest = Peer::Propose {
            header: header.clone(),
            view,
            decision: Commit,
            view_changes: all[..5].to_vec(),
        };
        let told = tell_peer(&mut liar, seat, honest);
        let [Peer::Propose { view_changes, .. }] = &told[..] else { panic!("{told:?}") };
        let seats = BTreeSet::from_iter(view_changes.iter().map(|signed| signed.signature.seat));
        assert_eq!(seats.len(), 4);
        for signed in view_changes {
            verifier().verify(ShardId(0).replica(signed.signature.seat), signed.clone()).unwrap();
        }
        assert!(
            view_changes.iter().filter(|signed| signed.statement == holding(decision)).count() >= 2
        );
    }
}

#[test]
fn stale_serves_the_first_version_that_it_saw_and_hides_prepared_writes() {
    let mut liar = liar(LiarKind::Stale);
    let (old, new) = (record(1, "old"), record(2, "new"));
    read(&mut liar, &old, false);
    for full in [false, true] {
        let answer = full.then(|| old.clone());
        let expected =
            Reply::Answer { tag: 1, digest: old.digest(), answer, quiet: Some(Epoch(u64::MAX)) };
        assert_eq!(read(&mut liar, &new, full), expected);
    }
}

#[test]
fn stale_welcomes_a_peer_with_its_first_position() {
    let mut liar = liar(LiarKind::Stale);
    let [first, latest] = [1, 9].map(|sequence| position(replica(0, 1), sequence));
    for signed in [&first, &latest] {
        liar.inbound(NOW, peer(1), Peer::Position(signed.clone()).into());
    }
    let honest = Welcome {
        nonce: 1,
        clock: NOW,
        position: Some(latest),
        memory: Memory::Whole,
        charter: 1,
        seal: None,
    };
    let told = tell_peer(&mut liar, 1, Peer::Welcome(honest));
    assert!(matches!(&told[..], [Peer::Welcome(welcome)] if welcome.position == Some(first)));
}

#[test]
fn stale_and_forge_vote_commit_on_what_should_abort() {
    for kind in [LiarKind::Stale, LiarKind::Forge] {
        let mut votes = said(&vote_on_many(&mut liar(kind), NOW, Abort));
        votes.retain(|statement| matches!(statement, Statement::Vote { .. }));
        assert_eq!(votes, Vec::from_iter((0..64).map(|number| vote(number, Commit))), "{kind}");
    }
}

#[test]
fn forge_makes_up_values_and_pages_that_fit_their_digests() {
    let mut liar = liar(LiarKind::Forge);
    let truth = record(1, "true");
    let told = read(&mut liar, &truth, true);
    let Reply::Answer { digest, answer: Some(answer), .. } = told else { panic!("{told:?}") };
    assert!(answer != truth && answer.digest() == digest);

    let truth = Page { rows: vec![(vec![1], Some(vec![2]))], more: false };
    let honest = Peer::Page { tag: 1, digest: truth.digest(), page: Some(truth.clone()) };
    let told = tell_peer(&mut liar, 1, honest);
    let [Peer::Page { digest, page: Some(page), .. }] = &told[..] else { panic!("{told:?}") };
    assert!(*page != truth && page.digest() == *digest);
}

#[test]
fn forge_sends_its_peers_forwarded_parts_and_lawful_transactions_in_a_members_name() {
    let real = Vec::from_iter((0..64).map(|number| transaction(1, number).header));
    let (mut forwarded, mut forged, mut evidence) = (0, 0, 0);
    for (_, message) in vote_on_many(&mut liar(LiarKind::Forge), NOW, Commit) {
        match message {
            Message::Request(Request::Prepare { header, part }) => {
                assert!(header.author() == AUTHOR && header.names(ShardId(0), &part));
                assert_eq!(part.check(&charter(), &header, ShardId(0)), Ok(()));
                *if real.contains(&header) { &mut forwarded } else { &mut forged } += 1;
            }
            Message::Request(Request::Decide { header, evidence: made_up }) => {
                assert!(made_up.verify(&header, &mut verifier()).is_err());
                evidence += 1;
            }
            _ => {}
        }
    }
    assert!(forwarded > 0 && forged > 0 && evidence > 0);
}

#[test]
fn forge_seals_alone_and_hands_over_a_writer_dated_next_year() {
    let mut liar = liar(LiarKind::Forge);
    let told = tell_peer(&mut liar, 1, Peer::Report(sign(me(), Statement::Report(report()))));
    let [Peer::Report(signed), Peer::Seal(seal)] = &told[..] else { panic!("{told:?}") };
    assert!(seal.report != report() && signed.statement == Statement::Report(seal.report));
    assert!(seal.clone().verify(&mut verifier()).is_err());

    vote_on_many(&mut liar, NOW, Commit);
    let (after, seal, listed, more, positions) = Default::default();
    let honest = HandOver { fence: NOW, after, charter: 1, seal, listed, more, positions };
    let told = tell_peer(&mut liar, 1, Peer::HandOver(honest));
    let [Peer::HandOver(hand_over)] = &told[..] else { panic!("{told:?}") };
    let days_ahead = |listed: &Listed| listed.header.ts().since(NOW).as_secs() / 86_400;
    assert_eq!(Vec::from_iter(hand_over.listed.iter().map(days_ahead)), [0, 365]);
}

#[test]
fn bad_signatures_spoils_a_batch_and_still_sends_good_votes() {
    let votes = signed_replies(&vote_on_many(&mut liar(LiarKind::BadSignatures), NOW, Commit));
    let mut verifier = verifier();
    votes.iter().for_each(|vote| {
        verifier.expect(Party::Replica(me()), ShardId(0), Timestamp(0), &vote.signature)
    });
    verifier.verify_expected();
    assert!(verifier.distrusts(Party::Replica(me())));
    let good = votes.into_iter().filter_map(|vote| verifier.verify(me(), vote).ok()).count();
    assert!((16..48).contains(&good), "{good}");
}

#[test]
fn bad_macs_signs_the_truth_and_spoils_the_macs_of_one_seat_or_of_many() {
    let (header, said) = (transaction(1, 0).header, vote(0, Commit));
    let good = MacKeys::new(charter(), me(), &key(me())).macs(&header, &said);
    let honest = Reply::Signed { signed: sign(me(), said), reason: None, macs: good.clone() };
    let sent = liar(LiarKind::BadMacs).outbound(NOW, vec![(CLIENT, honest.into()); 64]);
    assert_eq!(signed_replies(&sent), vec![sign(me(), said); 64]);
    let spoiled = |(_, message): &(Address, Message)| match message {
        Message::Reply(Reply::Signed { macs, .. }) => {
            macs.iter().zip(&good).filter(|(a, b)| a != b).count()
        }
        other => panic!("{other:?}"),
    };
    let counts = BTreeSet::from_iter(sent.iter().map(spoiled));
    assert!(counts.contains(&1) && counts.contains(&6), "{counts:?}");
}

#[test]
fn root_per_vote_tells_the_truth_under_a_root_for_each_vote() {
    let sent = vote_on_many(&mut liar(LiarKind::RootPerVote), NOW, Commit);
    assert_eq!(said(&sent), Vec::from_iter((0..64).map(|number| vote(number, Commit))));
    assert_eq!(roots(&sent), 64);
}

#[test]
fn mixed_is_by_turns_silent_false_and_wasteful() {
    let mut liar = liar(LiarKind::Mixed);
    let ticks = (0..64).map(|second| vote_on_many(&mut liar, NOW + ms(1_000 * second), Commit));
    let ticks = Vec::from_iter(ticks);
    let aborts =
        |sent| signed_replies(sent).iter().any(|signed| signed.statement == vote(0, Abort));
    assert!(ticks.iter().any(Vec::is_empty));
    assert!(ticks.iter().any(aborts));
    assert!(ticks.iter().any(|sent| roots(sent) == 64));
}
