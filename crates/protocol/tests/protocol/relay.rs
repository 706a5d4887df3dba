//! Votes and confirmations under MACs, and the proof in which confirmations stand for the log shard.

use std::sync::Arc;

use ledgerline_protocol::Decision::{self, Abort, Commit};
use ledgerline_protocol::{
    Charter, ConsortiumId, Garbled, Header, Invalid, MacKeys, Proof, Relayed, ReplicaId, SecretKey,
    ShardId, ShardProof, Statement, decode, encode,
};
use ledgerline_samples::{
    confirmations, mac_keys, outcomes, payment, proofs, relayed, replica, terms, verifier,
};

use crate::evidence::check_every_byte;

fn header() -> Header {
    payment().header
}

fn me() -> ReplicaId {
    replica(0, 2)
}

fn vote(decision: Decision) -> Statement {
    Statement::Vote { stamp: header().stamp(), decision }
}

fn confirmation(decision: Decision) -> Statement {
    Statement::Confirm { stamp: header().stamp(), view: 1, decision }
}

/// The MACs of so many seats of each of the two shards.
fn from(statement: Statement, counts: [usize; 2]) -> Relayed {
    let header = header();
    let signers = header.shards().zip(counts).flat_map(|(shard, n)| shard.replicas().take(n));
    relayed(&header, statement, signers, me())
}

/// What it justifies, and what it decides.
fn shows(relayed: &Relayed) -> (Option<Decision>, Option<Decision>) {
    let (header, keys) = (header(), mac_keys(me()));
    let justified = relayed.justifies(&header, keys).ok().map(|it| it.decision());
    (justified, relayed.decides(&header, keys).ok().map(|it| it.decision()))
}

const NOTHING: (Option<Decision>, Option<Decision>) = (None, None);

#[test]
fn macs_need_exactly_the_quorums_that_signatures_do() {
    let log_side = usize::from(header().log_shard().0);
    for counts in (0..=6).flat_map(|first| (0..=6).map(move |second| [first, second])) {
        let (least, most) = (counts[0].min(counts[1]), counts[0].max(counts[1]));
        let commit = ((least >= 4).then_some(Commit), (least >= 6).then_some(Commit));
        assert_eq!(shows(&from(vote(Commit), counts)), commit, "{counts:?}");
        let abort = ((most >= 2).then_some(Abort), (most >= 5).then_some(Abort));
        assert_eq!(shows(&from(vote(Abort), counts)), abort, "{counts:?}");
        for decision in [Commit, Abort] {
            let confirmed = (None, (counts[log_side] >= 4).then_some(decision));
            assert_eq!(shows(&from(confirmation(decision), counts)), confirmed, "{counts:?}");
        }
    }
}

#[test]
fn slow_votes_count_under_macs_as_they_do_in_signatures() {
    let slow = from(Statement::SlowVote { stamp: header().stamp() }, [6, 6]).macs;
    let with = |decision, first: [usize; 2], slow: &[_]| {
        shows(&Relayed { slow: slow.to_vec(), ..from(vote(decision), first) })
    };
    assert_eq!(with(Commit, [3, 5], &slow[3..6]), (Some(Commit), None));
    assert_eq!(with(Commit, [3, 5], &slow[..3]), NOTHING);
    assert_eq!(with(Commit, [5, 6], &slow[5..6]), (Some(Commit), None));
    assert_eq!(with(Abort, [1, 1], &slow), NOTHING);
}

#[test]
fn only_votes_and_confirmations_about_this_transaction_count() {
    let (stamp, decision) = (header().stamp(), Commit);
    let mut other = stamp;
    other.ts.0 += 1;
    for statement in [
        Statement::Outcome { stamp, decision },
        Statement::Ack { stamp, view: 1, decision },
        Statement::SlowVote { stamp },
        Statement::Vote { stamp: other, decision },
        Statement::Confirm { stamp: other, view: 0, decision },
    ] {
        assert_eq!(shows(&from(statement, [6, 6])), NOTHING, "{statement:?}");
    }
}

#[test]
fn a_signer_counts_once_and_only_from_a_touched_shard() {
    let objections =
        |signers: &[ReplicaId]| relayed(&header(), vote(Abort), signers.to_vec(), me());
    let (liar, other) = (replica(0, 0), replica(1, 0));
    assert_eq!(shows(&objections(&[liar; 4])), NOTHING);
    assert_eq!(shows(&objections(&[liar, other, liar])), NOTHING);
    assert_eq!(shows(&objections(&Vec::from_iter(ShardId(2).replicas()))), NOTHING);

    let mut stranger = objections(&[liar, other]);
    stranger.macs[1].0 = replica(u16::MAX, 0);
    assert_eq!(shows(&stranger), NOTHING);
}

#[test]
fn a_mac_convinces_only_its_recipient_and_cannot_be_reflected() {
    let header = header();
    assert_eq!(shows(&relayed(&header, vote(Commit), header.replicas(), replica(0, 3))), NOTHING);

    let own = mac_keys(me()).macs(&header, &vote(Commit));
    let reflected = Relayed {
        statement: vote(Commit),
        macs: header.replicas().zip(own).collect(),
        slow: vec![],
    };
    let others = Garbled(header.replicas().filter(|signer| *signer != me()).collect());
    assert_eq!(reflected.justifies(&header, mac_keys(me())), Err(others));
}

#[test]
fn a_bad_mac_is_named_and_does_not_spoil_the_good_ones() {
    let mut votes = from(vote(Commit), [6, 5]);
    votes.macs[7].1 = from(vote(Abort), [6, 6]).macs[7].1;
    assert_eq!(shows(&votes), (Some(Commit), None));
    let complaint = votes.decides(&header(), mac_keys(me())).err();
    assert_eq!(complaint, Some(Garbled(vec![replica(1, 1)])));
}

#[test]
fn relayed_votes_with_any_byte_changed_fail() {
    let header = header();
    check_every_byte("the votes", encode(&from(vote(Commit), [4, 4])), |bytes| {
        decode::<Relayed>(bytes).is_ok_and(|it| it.justifies(&header, mac_keys(me())).is_ok())
    });
}

#[test]
fn keys_take_the_secret_and_are_bound_to_the_consortium() {
    let key = SecretKey::from_seed([9; 32]);
    let macs = |consortium, key: &SecretKey| {
        let mut terms = terms();
        terms.consortium = ConsortiumId([consortium; 16]);
        let charter = Arc::new(Charter::new(terms).unwrap());
        MacKeys::new(charter, me(), key).macs(&header(), &vote(Commit))
    };
    let usual = macs(1, &key);
    for other in [macs(2, &key), macs(1, &SecretKey::from_seed([8; 32]))] {
        assert!(usual.iter().zip(&other).all(|(usual, other)| usual != other));
    }
}

#[test]
fn keys_come_from_the_exchange_secret_and_not_from_the_signing_key() {
    let macs = |signing: &str, exchange: &str| {
        let key = SecretKey::from_hex(&(signing.repeat(32) + &exchange.repeat(32))).unwrap();
        let charter = Arc::new(Charter::new(terms()).unwrap());
        MacKeys::new(charter, me(), &key).macs(&header(), &vote(Commit))
    };
    assert_eq!(macs("01", "02"), macs("03", "02"));
    assert!(macs("01", "02").iter().zip(macs("01", "03")).all(|(one, other)| *one != other));
}

#[test]
fn confirmations_stand_only_for_the_log_shard_and_only_if_they_commit() {
    let (_, confirmed) = proofs().into_iter().find(|(name, _)| *name == "confirmed").unwrap();
    let verify = |proof: Proof| proof.verify(&mut verifier()).err();
    let with = |finality| verify(Proof { finality, ..confirmed.clone() });
    let header = header();
    assert_eq!(with(Some(confirmations(&header, 3, Commit, 4))), None);
    assert_eq!(with(Some(confirmations(&header, 0, Commit, 3))), Some(Invalid::Quorum));
    assert_eq!(with(Some(confirmations(&header, 0, Abort, 5))), Some(Invalid::NotFinal));
    assert_eq!(
        with(Some(outcomes(&header, header.log_shard(), Commit, 6))),
        Some(Invalid::Mismatch)
    );
    assert_eq!(with(None), Some(Invalid::Mismatch));
    let everywhere = Proof { shards: vec![ShardProof::Confirmed; 2], ..confirmed.clone() };
    assert_eq!(verify(everywhere), Some(Invalid::Mismatch));
}
