//! Each liar tells the lies that it is named for. The tests play the honest replica inside it.

use std::collections::{BTreeSet, HashSet};

use ledgerline_adversary::{Liar, LiarKind};
use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::*;

use crate::common::*;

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

fn stamp(number: u8) -> Stamp {
    transaction(1, number).header.stamp()
}

fn votes(round: Round) -> Vec<Statement> {
    (0..64).map(|number| Statement::Vote { stamp: stamp(number), round }).collect()
}

fn acks(round: Round) -> Vec<Statement> {
    (0..64).map(|number| Statement::Ack { stamp: stamp(number), round }).collect()
}

fn reply(signed: Signed) -> (Address, Message) {
    let reply = match signed.statement {
        Statement::Ack { .. } => Reply::Ack(Box::new(Ack {
            signed,
            macs: Macs::default(),
            reasons: Reasons::default(),
            is_held: true,
        })),
        _ => Reply::Outcome(Box::new(signed)),
    };
    (CLIENT, reply.into())
}

/// An honest batch of votes.
fn batch(
    by: ReplicaId,
    sequence: u64,
    stamps: impl IntoIterator<Item = Stamp>,
    round: Round,
) -> SignedBatch {
    let vote = |stamp| Said {
        stamp,
        round,
        step: Step::Vote,
        reason: None,
        is_held: true,
        is_repeat: false,
    };
    let position = Position { start: viewpoint().start_of(by.seat), sequence };
    let batch =
        Batch { said: stamps.into_iter().map(vote).collect(), ..Batch::new(viewpoint(), position) };
    Signer::new(charter().consortium(), by, &key(by)).sign_batch(batch)
}

fn told(batch: &SignedBatch) -> Message {
    Peer::Batch(batch.batch().clone()).into()
}

/// One tick in which the honest replica is sent 64 transactions, and tells a peer its votes in `round`.
fn vote_on_many(liar: &mut Liar, now: Timestamp, round: Round) -> Sent {
    for number in 0..64 {
        liar.inbound(now, CLIENT, prepare(number));
    }
    liar.outbound(now, vec![(peer(1), told(&batch(me(), 1, (0..64).map(stamp), round)))])
}

/// One tick in which it tells their author that it acks them all.
fn ack_many(liar: &mut Liar, now: Timestamp, round: Round) -> Sent {
    let signer = Signer::new(charter().consortium(), me(), &key(me()));
    liar.outbound(now, signer.sign(viewpoint(), acks(round)).into_iter().map(reply).collect())
}

fn signed_replies(sent: &Sent) -> Vec<Signed> {
    let signed = |(_, message): &(Address, Message)| match message {
        Message::Reply(Reply::Ack(ack)) => Some(ack.signed.clone()),
        Message::Reply(Reply::Outcome(signed)) => Some(Signed::clone(signed)),
        _ => None,
    };
    sent.iter().filter_map(signed).collect()
}

/// What the replies say, after checking that the liar really signed it.
fn said(sent: &Sent) -> Vec<Statement> {
    let verify = |signed| verifier().verify(me(), signed).unwrap().statement;
    signed_replies(sent).into_iter().map(verify).collect()
}

fn batches(sent: &Sent, seat: u64) -> Vec<SignedBatch> {
    let batch = |(to, message): &(Address, Message)| match message {
        Message::Peer(told) if let (true, Peer::Batch(batch)) = (*to == peer(seat), &**told) => {
            Some(SignedBatch::new(me().seat, batch.clone()))
        }
        _ => None,
    };
    sent.iter().filter_map(batch).collect()
}

/// The votes and acks that a peer gets, after checking that the liar really signed them.
fn batched(sent: &Sent, seat: u64) -> Vec<Signed> {
    let words = |batch: SignedBatch| {
        let batch = batch.verify(me(), &mut verifier()).unwrap();
        Vec::from_iter(batch.batch().said.iter().map(|it| batch.signed(it.statement()).unwrap()))
    };
    batches(sent, seat).into_iter().flat_map(words).collect()
}

/// Its first peer's, on the 64 real transactions, each once.
fn votes_told(sent: &Sent) -> Vec<Statement> {
    let said = Vec::from_iter(batched(sent, 1).iter().map(|it| it.statement));
    votes(0).into_iter().chain(votes(1)).filter(|vote| said.contains(vote)).collect()
}

fn roots(words: &[Signed]) -> usize {
    words.iter().map(|signed| signed.signature.batch).collect::<HashSet<_>>().len()
}

/// The last page of an honest hand-over, which lists one held part.
fn hand_over() -> HandOver {
    let [sender, asker, ..] = viewpoint().starts;
    let heading = Heading { asker, sender, footing: Footing::Started, chain: 1, seal: None };
    let listed =
        vec![Listed { stamp: stamp(0), holding: Holding::Held, reached: Reached::Certificate(0) }];
    let rest =
        Rest::End { hellos: vec![sign(me(), Statement::Hello(sender))], positions: Vec::new() };
    HandOver { heading, from: Stamp::default(), until: Timestamp::NEVER, listed, rest }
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
    let honest = Reply::Answer { tag: 1, digest, answer, quiet: None };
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

fn report() -> Report {
    SealedIds::new([transaction(1, 0).header.id()]).report(ShardId(0), Epoch(11), Digest::default())
}

#[test]
fn names_parse_back_and_a_wrong_one_lists_the_right_ones() {
    for kind in LiarKind::ALL.into_iter().chain([LiarKind::Mixed]).chain(LiarKind::ABOUT_LOAD) {
        assert_eq!(kind.to_string().parse(), Ok(kind));
    }
    assert!("honest".parse::<LiarKind>().unwrap_err().to_string().contains("bad-signatures"));
}

#[test]
fn every_liar_keeps_its_replica_alive() {
    let hello = sign(me(), Statement::Hello(viewpoint().start_of(me().seat)));
    let asking = [
        Peer::Probe { nonce: 1 },
        Peer::Hello(hello.clone()),
        Peer::WantHandOver { hello, from: Stamp::default(), until: None },
    ];
    let needs = Vec::from_iter(
        asking.map(|it| (peer(1), it.into())).into_iter().chain([(peer(0), prepare(0))]),
    );
    for kind in LiarKind::ALL {
        let mut liar = liar(kind);
        assert_eq!(liar.outbound(NOW + ms(500), needs.clone()), needs, "{kind}");
        let heartbeat = told(&batch(replica(0, 1), 1, [], 0));
        assert_eq!(liar.inbound(NOW, peer(1), heartbeat.clone()), Some(heartbeat), "{kind}");
    }
}

#[test]
fn every_liar_repeats_itself_for_a_seed() {
    for kind in LiarKind::ALL {
        let run = || {
            let mut liar = liar(kind);
            [0, 500, 2_000].map(|later| vote_on_many(&mut liar, NOW + ms(later), 0))
        };
        assert_eq!(run(), run(), "{kind}");
    }
}

#[test]
fn silent_says_nothing() {
    let mut liar = liar(LiarKind::Silent);
    assert_eq!([vote_on_many(&mut liar, NOW, 0), ack_many(&mut liar, NOW, 0)], [[], []]);
    assert_eq!(liar.next_wake(), Timestamp::NEVER);
}

#[test]
fn slow_is_prompt_for_a_while_and_then_late_without_losing_anything() {
    let mut liar = liar(LiarKind::Slow);
    assert_eq!(ack_many(&mut liar, NOW, 0).len(), 64);
    let asked = NOW + ms(500);
    assert_eq!(ack_many(&mut liar, asked, 0), []);

    let mut delays = Vec::new();
    while liar.next_wake() != Timestamp::NEVER {
        let now = liar.next_wake();
        delays.extend(liar.outbound(now, Vec::new()).iter().map(|_| now.since(asked)));
    }
    assert_eq!(delays.len(), 64);
    assert!(delays[0] < ms(4) && delays[63] > charter().timing().grace(), "{delays:?}");
}

#[test]
fn abort_votes_no_on_everything_and_acks_that_under_one_root() {
    let sent = vote_on_many(&mut liar(LiarKind::Abort), NOW, 0);
    assert_eq!((votes_told(&sent), said(&sent)), (votes(1), acks(1)));
    assert_eq!(roots(&signed_replies(&sent)), 1);
}

#[test]
fn abort_and_stale_hand_over_nothing() {
    for kind in [LiarKind::Abort, LiarKind::Stale] {
        let told = tell_peer(&mut liar(kind), 1, Peer::HandOver(hand_over()));
        let [Peer::HandOver(page)] = &told[..] else { panic!("{told:?}") };
        assert_eq!(page.listed, []);
        assert!(matches!(&page.rest, Rest::End { hellos, .. } if hellos.is_empty()));
    }
}

#[test]
fn abort_denies_outcomes_epochs_and_reads() {
    let mut liar = liar(LiarKind::Abort);
    let outcome = |decision| Statement::Outcome { stamp: Stamp::default(), decision };
    assert_eq!(
        said(&liar.outbound(NOW, vec![reply(sign(me(), outcome(Commit)))])),
        [outcome(Abort)]
    );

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
    let outcome = reply(sign(me(), Statement::Outcome { stamp: stamp(0), decision: Commit }));
    let twice = signed_replies(&liar.outbound(NOW, vec![outcome; 2]));
    let contradiction = Contradiction::between(ShardId(0), &twice[0], &twice[1]).unwrap();
    assert_eq!(contradiction.verify(&mut verifier()), Ok(me()));

    let ack = reply(sign(me(), acks(0)[0]));
    let decisions = said(&liar.outbound(NOW, vec![ack; 2])).into_iter().map(|it| it.decision());
    assert_eq!(BTreeSet::from_iter(decisions), [Some(Commit), Some(Abort)].into());
}

#[test]
fn equivocate_acks_each_round_to_some_peers_and_gives_it_up_to_the_others() {
    let mut liar = liar(LiarKind::Equivocate);
    for (round, helped, hindered) in [(0, 2, 1), (1, 1, 2), (4, 4, 3)] {
        let now = Timestamp(NOW.0 + u64::from(round));
        liar.inbound(now, peer(5), told(&batch(replica(0, 5), 1, [stamp(0)], round)));
        let sent = liar.outbound(now, Vec::new());
        let (help, hindrance) = (batched(&sent, helped), batched(&sent, hindered));
        let ([vote, ack], [giving_up, ..]) = (&help[..], &hindrance[..]) else {
            panic!("{sent:?}")
        };
        assert_eq!(vote.statement, votes(round)[0]);
        let contradiction = Contradiction::between(ShardId(0), ack, giving_up).unwrap();
        assert_eq!(contradiction.verify(&mut verifier()), Ok(me()));
    }
}

#[test]
fn stale_serves_the_first_version_that_it_saw_and_hides_prepared_writes() {
    let mut liar = liar(LiarKind::Stale);
    let (old, new) = (record(1, "old"), record(2, "new"));
    read(&mut liar, &old, false);
    for full in [false, true] {
        let told = read(&mut liar, &new, full);
        let Reply::Answer { digest, answer, quiet: Some(quiet), .. } = told else {
            panic!("{told:?}")
        };
        assert_eq!((digest, answer), (old.digest(), full.then(|| old.clone())));
        assert_eq!(quiet.sealed, Epoch(u64::MAX));
    }
}

#[test]
fn stale_welcomes_a_peer_with_its_first_position() {
    let mut liar = liar(LiarKind::Stale);
    let [first, latest] = [1, 9].map(|sequence| {
        let batch = batch(replica(0, 1), sequence, [], 0);
        liar.inbound(NOW, peer(1), told(&batch));
        batch.signed(Statement::Position(batch.batch().position))
    });
    let honest =
        Welcome { nonce: 1, clock: NOW, footing: Footing::Started, position: latest, seal: None };
    let told = tell_peer(&mut liar, 1, Peer::Welcome(honest));
    assert!(matches!(&told[..], [Peer::Welcome(welcome)] if welcome.position == first));
}

#[test]
fn stale_and_forge_vote_yes_on_what_should_abort_under_a_viewpoint_that_fits_any_quorum() {
    for kind in [LiarKind::Stale, LiarKind::Forge] {
        let sent = vote_on_many(&mut liar(kind), NOW, 1);
        let mut yes = votes_told(&sent);
        let no = yes.split_off(64);
        assert_eq!(yes, votes(0), "{kind}");
        // The forger also tries to derail one in sixteen.
        assert!(no.len() <= if kind == LiarKind::Forge { 16 } else { 0 }, "{kind}: {no:?}");
        for batch in batches(&sent, 1) {
            assert_eq!(batch.batch().viewpoint.starts[1..], [StartNumber::default(); 5], "{kind}");
        }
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
    let (mut forwarded, mut forged, mut evidence, mut relayed) = (0, 0, 0, 0);
    for (_, message) in vote_on_many(&mut liar(LiarKind::Forge), NOW, 0) {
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
            Message::Request(Request::DecideRelayed { header, verdicts }) => {
                let recipient = replica(0, 1);
                let keys = MacKeys::new(charter(), recipient, &key(recipient));
                assert!(Relayed::verify(&verdicts, &header, &keys).is_err());
                relayed += 1;
            }
            _ => {}
        }
    }
    assert!(forwarded > 0 && forged > 0 && evidence > 0 && relayed > 0);
}

#[test]
fn forge_seals_alone_and_hands_over_a_writer_dated_next_year() {
    let mut liar = liar(LiarKind::Forge);
    let told = tell_peer(&mut liar, 1, Peer::Report(sign(me(), Statement::Report(report()))));
    let [Peer::Report(signed), Peer::Seal(seal)] = &told[..] else { panic!("{told:?}") };
    assert!(seal.report != report() && signed.statement == Statement::Report(seal.report));
    assert!(seal.clone().verify(&mut verifier()).is_err());

    vote_on_many(&mut liar, NOW, 0);
    let honest = HandOver { listed: Vec::new(), ..hand_over() };
    let told = tell_peer(&mut liar, 1, Peer::HandOver(honest));
    let [Peer::HandOver(page)] = &told[..] else { panic!("{told:?}") };
    let days_ahead = |listed: &Listed| listed.stamp.ts.since(NOW).as_secs() / 86_400;
    assert_eq!(Vec::from_iter(page.listed.iter().map(days_ahead)), [0, 365]);

    let handed = Vec::from_iter(page.listed.iter().map(|it| Handed {
        stamp: it.stamp,
        part: None,
        quorum: None,
    }));
    let told =
        tell_peer(&mut liar, 1, Peer::Entries(Entries { heading: page.heading.clone(), handed }));
    let [Peer::Entries(entries)] = &told[..] else { panic!("{told:?}") };
    for Handed { stamp, part, .. } in &entries.handed {
        let (header, part) = part.as_ref().unwrap();
        assert!(header.stamp() == *stamp && header.names(ShardId(0), part));
    }
}

#[test]
fn forge_pads_its_batches_with_stamps_that_never_were() {
    let mut liar = liar(LiarKind::Forge);
    let heartbeat = (peer(1), told(&batch(me(), 1, [], 0)));
    assert!(batched(&liar.outbound(NOW, vec![heartbeat; 64]), 1).len() >= 16);
}

#[test]
fn bad_signatures_spoils_a_verification_batch_and_still_sends_good_acks() {
    let acks = signed_replies(&ack_many(&mut liar(LiarKind::BadSignatures), NOW, 0));
    let mut verifier = verifier();
    acks.iter().for_each(|ack| {
        verifier.expect(Party::Replica(me()), ShardId(0), Timestamp(0), &ack.signature)
    });
    verifier.verify_expected();
    assert!(verifier.distrusts(Party::Replica(me())));
    let good = acks.into_iter().filter_map(|ack| verifier.verify(me(), ack).ok()).count();
    assert!((16..48).contains(&good), "{good}");
}

#[test]
fn bad_signatures_spoils_half_of_its_batches() {
    let honest = (peer(1), told(&batch(me(), 1, [stamp(0)], 0)));
    let sent = batches(&liar(LiarKind::BadSignatures).outbound(NOW, vec![honest; 64]), 1);
    let good = sent.into_iter().filter_map(|it| it.verify(me(), &mut verifier()).ok()).count();
    assert!((16..48).contains(&good), "{good}");
}

#[test]
fn bad_macs_signs_the_truth_and_spoils_the_macs_of_one_seat_or_of_many() {
    let header = transaction(2, 0).header;
    let signed = sign(me(), Statement::Ack { stamp: header.stamp(), round: 0 });
    let good = MacKeys::new(charter(), me(), &key(me())).macs(&header, 0, &viewpoint());
    let honest = Ack {
        signed: signed.clone(),
        macs: good.clone(),
        reasons: Reasons::default(),
        is_held: true,
    };
    let sent =
        liar(LiarKind::BadMacs).outbound(NOW, vec![(CLIENT, Reply::Ack(honest.into()).into()); 64]);
    assert_eq!(signed_replies(&sent), vec![signed; 64]);
    let spoiled = |(_, message): &(Address, Message)| match message {
        Message::Reply(Reply::Ack(ack)) => {
            ack.macs.0.iter().zip(&good.0).filter(|(a, b)| a != b).count()
        }
        other => panic!("{other:?}"),
    };
    let counts = BTreeSet::from_iter(sent.iter().map(spoiled));
    assert!(counts.contains(&1) && counts.contains(&6), "{counts:?}");
}

#[test]
fn root_per_vote_tells_the_truth_under_a_root_for_each_vote_and_ack() {
    let mut liar = liar(LiarKind::RootPerVote);
    let (voted, acked) = (vote_on_many(&mut liar, NOW, 0), ack_many(&mut liar, NOW, 0));
    assert_eq!((votes_told(&voted), said(&acked)), (votes(0), acks(0)));
    assert_eq!([batched(&voted, 1), signed_replies(&acked)].map(|it| roots(&it)), [64; 2]);
}

#[test]
fn out_of_step_tells_the_truth_under_viewpoints_that_fit_and_that_do_not() {
    let acks = signed_replies(&ack_many(&mut liar(LiarKind::OutOfStep), NOW, 0));
    assert_eq!(Vec::from_iter(acks.iter().map(|it| it.statement)), self::acks(0));
    let outdates_a_peer =
        |it: &Signed| it.signature.viewpoint().unwrap().starts[1] > viewpoint().starts[1];
    assert_eq!(BTreeSet::from_iter(acks.iter().map(outdates_a_peer)), [false, true].into());
}

#[test]
fn out_of_step_keeps_announcing_later_starts() {
    let heartbeat = (peer(1), told(&batch(me(), 1, [], 0)));
    let sent = liar(LiarKind::OutOfStep).outbound(NOW, vec![heartbeat; 256]);
    let number = |(_, message): &(Address, Message)| match message {
        Message::Peer(peer) if let Peer::Hello(hello) = &**peer => Some(hello.statement.digest()),
        _ => None,
    };
    assert!(BTreeSet::from_iter(sent.iter().filter_map(number)).len() > 2);
}

#[test]
fn mixed_announces_no_start_and_restless_does() {
    let announces = |kind| {
        let (mut liar, heartbeat) = (liar(kind), (peer(1), told(&batch(me(), 1, [], 0))));
        let mut sent = (0..64).flat_map(|second| {
            liar.outbound(NOW + ms(1_000 * second), vec![heartbeat.clone(); 64])
        });
        sent.any(|(_, it)| matches!(it, Message::Peer(peer) if matches!(*peer, Peer::Hello(_))))
    };
    assert_eq!([LiarKind::Mixed, LiarKind::Restless].map(announces), [false, true]);
}

#[test]
fn mixed_is_by_turns_silent_false_and_wasteful() {
    let mut liar = liar(LiarKind::Mixed);
    let ticks =
        Vec::from_iter((0..64).map(|second| vote_on_many(&mut liar, NOW + ms(1_000 * second), 0)));
    assert!(ticks.iter().any(Vec::is_empty));
    assert!(ticks.iter().any(|sent| said(sent) == acks(1)));
    assert!(ticks.iter().any(|sent| batches(sent, 1).len() == 64));
}
