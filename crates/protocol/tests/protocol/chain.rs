//! What may succeed a charter, and the chain as a file that is verified offline.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Charter, CharterError, Epoch, Header, Kind, MacKeys, Proposal, Relayed, RelayedAck, Signer,
    StartNumber, Statement, TableTerms, Terms, Timestamp, Verifier,
};
use ledgerline_samples::{
    INSURER, TS, amendment, charter, contradiction, key, mac_keys, next_terms, proofs, proposal,
    relayed, replica, viewpoint,
};

type Edit = fn(&mut Terms);

fn amended() -> Arc<Charter> {
    Arc::new(charter().amended(amendment(proposal(next_terms()))).unwrap())
}

#[test]
fn a_successor_may_change_members_keys_and_grants_but_nothing_that_data_depends_on() {
    let admits = |edit: Edit| {
        let mut terms = next_terms();
        edit(&mut terms);
        charter().admits(&terms)
    };
    assert_eq!(admits(|it| it.members[0].key = key("new").public()), Ok(()));
    let weak = |name: &str| Err(CharterError::WeakKey(name.into()));
    assert_eq!(admits(|it| it.members[2].key.0 = [0; 32]), weak("m2"));
    assert_eq!(admits(|it| it.shards[1].replicas[3].key.0 = [0; 32]), weak("s1-3"));
    assert_eq!(admits(|it| it.tables[0].read = vec!["anyone".into()]), Ok(()));
    assert_eq!(admits(|it| it.tables.push(TableTerms::new("t/{a}", Kind::Record, &["a"]))), Ok(()));

    let refusals: [(Edit, &str); 16] = [
        (|it| it.version += 1, "predecessor"),
        (|it| it.succeeds.as_mut().unwrap().digest.0[0] ^= 1, "predecessor"),
        (|it| it.timing.epoch_ms += 1, "its timing"),
        (|it| it.members.swap(0, 1), "every earlier member"),
        (|it| it.tables[0].kind = Kind::WriteOnce, "cannot change `kind`"),
        (|it| it.tables[0].group = vec!["id".into()], "cannot change `group`"),
        (|it| drop(it.shards.pop()), "keep the shards"),
        (|it| it.shards[1].replicas[4].rekey(&key("new")), "at most one seat"),
        (|it| it.shards[0].replicas[0].operator = "m1".into(), "a new key"),
        (|it| it.shards[0].replicas[0].key = key("s1-3").public(), "retired or moved"),
        (|it| it.shards[0].replicas[0].key = key("new").public(), "a new exchange key"),
        (|it| it.shards[0].replicas[0].exchange_key = key("new").exchange_key(), "only then"),
        (
            |it| {
                it.shards[0].replicas[0].key = key("new").public();
                it.shards[0].replicas[0].exchange_key = key("s1-3").exchange_key();
            },
            "a new exchange key",
        ),
        (|it| it.expelled.push("m0".into()), "who is not a member"),
        (|it| it.threshold = 7, "threshold"),
        (|it| it.threshold = 0, "threshold"),
    ];
    for (edit, words) in refusals {
        let said = admits(edit).expect_err(words).to_string();
        assert!(said.contains(words), "expected \"{words}\" in: {said}");
    }
}

#[test]
fn a_link_needs_notice_signatures_and_a_proof_of_its_own() {
    let link = |edit: fn(&mut Proposal)| {
        let mut proposal = proposal(next_terms());
        edit(&mut proposal);
        charter().amended(amendment(proposal)).map(drop)
    };
    let too_few = CharterError::TooFewSignatures { signed: 3, needed: 4 };
    assert_eq!(link(|it| _ = it.signatures.pop()), Err(too_few));
    assert!(matches!(link(|it| it.terms.threshold = 1), Err(CharterError::Endorsement(_))));
    assert!(matches!(link(|it| it.sign(&key("s0-0"))), Err(CharterError::Endorsement(_))));
    for epoch in [6, 8 * 24 * 3_600, u64::MAX] {
        let link = amendment(proposal(charter().successor(Epoch(epoch))));
        assert_eq!(charter().amended(link).err(), Some(CharterError::Notice));
    }
    let mut rival = amendment(proposal(next_terms()));
    rival.proposal = proposal(charter().successor(Epoch(7)));
    assert_eq!(charter().amended(rival).err(), Some(CharterError::Uncommitted));
    assert_eq!(Charter::new(next_terms()).err(), Some(CharterError::NotFounding));
}

#[test]
fn the_file_holds_the_whole_chain_and_old_proofs_verify_against_it() {
    let text = amended().to_toml();
    let chain = Arc::new(Charter::from_toml(&text).unwrap());
    assert!(chain.extends(&amended()) && chain.extends(charter()) && !charter().extends(&chain));
    assert_eq!(chain.at(chain.begins() - Duration::from_micros(1)).version(), 1);
    assert_eq!(chain.at(chain.begins()).version(), 2);
    for (name, proof) in proofs() {
        proof.verify(&mut Verifier::new(chain.clone(), [1; 32])).expect(name);
    }
    let altered = text.replace("from = 7", "from = 8");
    assert_eq!(Charter::from_toml(&altered).err(), Some(CharterError::Uncommitted));
    let signed = proposal(next_terms());
    assert_eq!(Proposal::from_toml(&signed.to_toml()), Ok(signed));
}

#[test]
fn the_time_of_a_statement_says_whose_signature_and_mac_count() {
    let (chain, seat, recipient) = (amended(), replica(1, 3), replica(0, 0));
    let counts = |name: &str, ts: Timestamp| {
        let parts = [recipient, seat].map(|it| (it.shard, Default::default())).into();
        let header = Header::new(chain.name_at(ts), INSURER, ts, parts, Default::default());
        // It claims the number that the seat's rightful key would have.
        let mut viewpoint = viewpoint();
        viewpoint.starts[3] = StartNumber::new(chain.at(ts).version(), TS, 0);
        let statement = Statement::Ack { stamp: header.stamp(), round: 1 };
        let signed =
            Signer::new(chain.consortium(), seat, &key(name)).sign_one(viewpoint, statement);
        let macs = MacKeys::new(chain.clone(), seat, &key(name)).macs(&header, 1, &viewpoint);
        let mut acks = relayed(&header, (seat.shard, 1), 3, recipient);
        acks.acks.push(RelayedAck { seat: seat.seat, viewpoint, mac: macs.0[0] });
        let keys = mac_keys(recipient).following(chain.clone());
        [
            Verifier::new(chain.clone(), [1; 32]).verify(seat, signed).is_ok(),
            Relayed::verify(&[acks], &header, &keys).is_ok(),
        ]
    };
    assert_eq!([counts("s1-3", TS), counts("heir", chain.begins())], [[true; 2]; 2]);
    assert_eq!([counts("heir", TS), counts("s1-3", chain.begins())], [[false; 2]; 2]);
}

#[test]
fn a_successor_does_not_inherit_the_blame() {
    let (chain, lie) = (amended(), contradiction());
    assert!(lie.stands(&chain, TS) && !lie.stands(&chain, chain.begins()));
}

#[test]
fn a_stores_record_of_a_change_needs_all_that_a_link_does_but_the_proof() {
    let recorded = |proposal: &Proposal, stamped_for: &Proposal, ts| {
        let record = ledgerline_protocol::encode(&(INSURER, proposal)).into();
        charter().with_record(&record, stamped_for.submission(INSURER, ts).header.stamp())
    };
    let (sound, rival) = (proposal(next_terms()), proposal(charter().successor(Epoch(7))));
    let chain = recorded(&sound, &sound, TS).unwrap();
    assert!(chain.extends(&amended()) && chain.amendment().is_none());
    assert_eq!(chain.seated(replica(1, 3)), amended().seated(replica(1, 3)));
    assert_eq!(recorded(&rival, &sound, TS).err(), Some(CharterError::Uncommitted));
    assert_eq!(recorded(&sound, &sound, chain.begins()).err(), Some(CharterError::Notice));
    let unsigned = Proposal::new(next_terms());
    let too_few = CharterError::TooFewSignatures { signed: 0, needed: 4 };
    assert_eq!(recorded(&unsigned, &unsigned, TS).err(), Some(too_few));
}
