//! Acks under MACs.

use std::sync::Arc;

use ledgerline_protocol::Decision::{Abort, Commit};
use ledgerline_protocol::{
    Charter, ConsortiumId, Digest, Garbled, Header, MacKeys, Relayed, RelayedAck, ReplicaId, Round,
    SecretKey, ShardId, Shown, StartNumber, Viewpoint, decode, encode,
};
use ledgerline_samples::{
    HOSPITAL, TS, charter, mac_keys, payment, relayed, replica, terms, viewpoint,
    viewpoint_after_restart,
};

use crate::evidence::check_every_byte;

const OTHER: ShardId = ShardId(1);

fn header() -> Header {
    payment().header
}

fn me() -> ReplicaId {
    replica(0, 2)
}

/// The MACs of so many seats of the other shard.
fn from(round: Round, signers: usize) -> Relayed {
    relayed(&header(), (OTHER, round), signers, me())
}

/// Three acks of round 0, and a fourth that was made from this `viewpoint`.
fn three_and(viewpoint: Viewpoint) -> Relayed {
    let (header, sender) = (header(), replica(1, 3));
    let mac = mac_keys(sender).macs(&header, 0, &viewpoint).get(&header, OTHER, me()).unwrap();
    let mut acks = from(0, 3);
    acks.acks.push(RelayedAck { seat: sender.seat, viewpoint, mac });
    acks
}

fn shows(relayed: Relayed) -> Result<Shown, Garbled> {
    Relayed::verify(&[relayed], &header(), mac_keys(me()))
}

#[test]
fn macs_need_exactly_the_quorum_that_signatures_do() {
    for (round, signers) in (0..4).flat_map(|round| (0..=6).map(move |it| (round, it))) {
        match shows(from(round, signers)) {
            Err(_) => assert!(signers < 4),
            Ok(Shown::Approvals(approvals)) => {
                assert!(signers >= 4 && round % 2 == 0 && approvals.shards().eq([OTHER]));
            }
            Ok(Shown::Outcome(outcome)) => {
                assert!(signers >= 4 && round % 2 == 1);
                assert_ne!(outcome.decision(), Commit);
            }
        }
    }
}

#[test]
fn macs_count_only_in_step() {
    assert!(shows(three_and(viewpoint_after_restart(3))).is_ok());
    assert_eq!(shows(three_and(viewpoint_after_restart(0))), Err(Garbled::default()));

    let mut disguised = three_and(viewpoint_after_restart(0));
    disguised.acks[3].viewpoint = viewpoint();
    assert_eq!(shows(disguised), Err(Garbled(vec![replica(1, 3)])));
}

#[test]
fn a_mac_does_not_count_with_a_longer_chain_or_a_number_of_another_version() {
    assert_eq!(shows(three_and(Viewpoint { chain: 2, ..viewpoint() })), Err(Garbled::default()));
    let mut inflated = viewpoint();
    inflated.starts[3] = StartNumber::new(2, TS, 0);
    assert_eq!(shows(three_and(inflated)), Err(Garbled(vec![replica(1, 3)])));
}

#[test]
fn only_acks_of_this_round_and_transaction_count() {
    assert!(shows(Relayed { round: 1, ..from(0, 6) }).is_err());
    let parts = header().shards().map(|shard| (shard, Digest::default())).collect();
    let other = Header::new(charter().name_at(TS), HOSPITAL, TS, parts, Digest::default());
    assert!(shows(relayed(&other, (OTHER, 1), 6, me())).is_err());
    assert_eq!(shows(from(1, 6)).unwrap().outcome().unwrap().decision(), Abort);
}

#[test]
fn a_signer_counts_once_and_only_from_a_touched_shard() {
    let mut repeated = from(1, 3);
    repeated.acks.extend_from_within(..);
    assert!(shows(repeated).is_err());
    for shard in [2, u16::MAX].map(ShardId) {
        assert!(shows(Relayed { shard, ..from(1, 6) }).is_err());
    }
}

#[test]
fn a_mac_convinces_only_its_recipient_and_cannot_be_reflected() {
    let header = header();
    assert!(shows(relayed(&header, (OTHER, 0), 6, replica(0, 3))).is_err());

    let (own, mut reflected) = (mac_keys(me()).macs(&header, 0, &viewpoint()), from(0, 6));
    reflected.acks.iter_mut().zip(own.0).for_each(|(ack, mac)| ack.mac = mac);
    assert_eq!(shows(reflected), Err(Garbled(OTHER.replicas().collect())));
}

#[test]
fn a_bad_mac_is_named_and_does_not_spoil_the_good_ones() {
    let spoiled = |signers| {
        let mut acks = from(0, signers);
        acks.acks[1].mac = from(1, 6).acks[1].mac;
        shows(acks)
    };
    assert!(spoiled(5).is_ok());
    assert_eq!(spoiled(4), Err(Garbled(vec![replica(1, 1)])));
}

#[test]
fn relayed_acks_with_any_byte_changed_fail() {
    for acks in [from(0, 4), three_and(viewpoint_after_restart(3))] {
        check_every_byte("the acks", encode(&acks), |bytes| {
            decode::<Relayed>(bytes).is_ok_and(|it| shows(it).is_ok())
        });
    }
}

#[test]
fn keys_take_the_secret_and_are_bound_to_the_consortium() {
    let key = SecretKey::from_seed([9; 32]);
    let macs = |consortium, key: &SecretKey| {
        let mut terms = terms();
        terms.consortium = ConsortiumId([consortium; 16]);
        let charter = Arc::new(Charter::new(terms).unwrap());
        MacKeys::new(charter, me(), key).macs(&header(), 0, &viewpoint()).0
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
        MacKeys::new(charter, me(), &key).macs(&header(), 0, &viewpoint()).0
    };
    assert_eq!(macs("01", "02"), macs("03", "02"));
    assert!(macs("01", "02").iter().zip(macs("01", "03")).all(|(one, other)| *one != other));
}
