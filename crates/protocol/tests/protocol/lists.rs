//! Every list in every message has a limit, and every kind of message has its senders.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::BorshDeserialize;
use ledgerline_protocol::limits::{PART_KEYS, PART_SCANS, SHARDS};
use ledgerline_protocol::lists::{ALL_REPLICAS, CHARTER_ENTRIES, EVENTS, PATH_SIBLINGS};
use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Check, Contents, Digest, Evidence, Header, Health, Key, KeyRange, Message, Part, Party, Peer,
    Reply, Request, Scan, ShardId, Shared, Signatures, Stranded, Submission, Verdict, Version,
    Violation, decode, encode, limits,
};
use ledgerline_samples::{INSURER, TS, charter, contradiction, messages, payment, replica};

/// More than any list may have.
const TOO_MANY: u32 = 2 * CHARTER_ENTRIES as u32;

/// Gives a decoder some bytes, and then zeros: first variants, no options and empty lists.
struct Probe<'a> {
    bytes: &'a [u8],
    /// The length of each read so far.
    reads: Vec<usize>,
}

impl Read for Probe<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reads.push(buffer.len());
        if self.reads.len() > 1_000 || buffer.len() == TOO_MANY as usize {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        let given = self.bytes.read(buffer)?;
        buffer[given..].fill(0);
        Ok(buffer.len())
    }
}

/// Finds every shape that a type can have by asking its decoder, so it needs no list of them.
#[derive(Default)]
struct Walk {
    limited: usize,
    /// The bytes that lead up to each count that has no limit.
    unlimited: Vec<String>,
}

fn probe<T: BorshDeserialize>(bytes: &[u8]) -> (Vec<usize>, Result<(), io::ErrorKind>) {
    let mut probe = Probe { bytes, reads: Vec::new() };
    let decoded = T::deserialize_reader(&mut probe).map(drop).map_err(|error| error.kind());
    (probe.reads, decoded)
}

impl Walk {
    /// Varies each field after `start`, but for the last `done`, which the caller sees to.
    fn explore<T: BorshDeserialize>(&mut self, start: &[u8], done: usize) {
        let ((reads, _), mut offset) = (probe::<T>(start), 0);
        for (place, length) in reads.iter().enumerate().take(reads.len() - done) {
            let with = |field: &[u8]| [start, &vec![0; offset - start.len()], field].concat();
            match length {
                _ if offset < start.len() => {}
                // A byte that can be anything is a number. Any other says which variant follows.
                1 if probe::<T>(&with(&[u8::MAX])).1.is_err() => {
                    let tags = (1..u8::MAX).map(|tag| with(&[tag]));
                    let variants = tags.take_while(|it| probe::<T>(it).1.is_ok());
                    variants.for_each(|variant| self.explore::<T>(&variant, done));
                }
                4 => match probe::<T>(&with(&TOO_MANY.to_le_bytes())) {
                    // A number, or a text, which is read in one piece and takes only its own bytes.
                    (_, Ok(())) => {}
                    (reads, _) if reads[place + 1..] == [TOO_MANY as usize] => {}
                    (refused, _) if refused.len() == place + 1 => {
                        self.limited += 1;
                        self.explore::<T>(&with(&1_u32.to_le_bytes()), reads.len() - place - 1);
                    }
                    _ => self.unlimited.push(hex::encode(with(&[]))),
                },
                _ => {}
            }
            offset += length;
        }
    }

    fn of<T: BorshDeserialize>() -> Walk {
        let mut walk = Walk::default();
        walk.explore::<T>(&[], 0);
        walk
    }
}

#[test]
fn every_list_in_every_message_is_refused_by_its_count() {
    let Walk { limited, unlimited } = Walk::of::<Message>();
    assert_eq!(unlimited.first(), None, "a list that comes after these bytes needs `at_most`");
    assert!(limited > 100, "the walk found only {limited} lists");
}

#[test]
fn the_walk_finds_a_list_that_has_no_limit_however_deep_it_lies() {
    type Deep = (u32, String, Result<Option<(Signatures, Vec<u16>)>, u32>, Vec<u8>);
    assert_eq!(Walk::of::<Deep>().unlimited.len(), 1);
}

fn decodes(message: impl Into<Message>) -> bool {
    let bytes = encode(&message.into());
    bytes.len() < limits::FRAME_BYTES && decode::<Message>(&bytes).is_ok()
}

fn header_of_all_shards() -> Header {
    let parts = (0..).map(|it| (ShardId(it), Digest::default())).take(SHARDS).collect();
    Header::new(charter().name_at(TS), INSURER, TS, parts, Digest::default())
}

#[test]
fn the_largest_evidence_and_health_that_can_be_true_are_decoded() {
    let (header, mut lie) = (header_of_all_shards(), contradiction());
    for signed in [&mut lie.first, &mut lie.second] {
        signed.signature.path.siblings = vec![Digest::default(); PATH_SIBLINGS];
    }
    let verdict =
        Verdict { round: 0, acks: Signatures(vec![lie.first.signature.clone(); REPLICAS]) };
    let evidence = Evidence::Verdicts(header.shards().map(|it| (it, verdict.clone())).collect());
    assert!(decodes(Request::Decide { header: header.clone(), evidence }));

    let stranded = Stranded { awaited: header.replicas().collect(), header };
    let health = Box::new(Health {
        stranded: vec![stranded; Stranded::NAMED],
        events: vec![("an_event".into(), 1); EVENTS],
        contradictions: vec![lie; ALL_REPLICAS],
        ..sample_health()
    });
    assert!(decodes(Reply::Health { tag: 1, health }));
}

fn sample_health() -> Health {
    let health = |(_, message)| match message {
        Message::Reply(Reply::Health { health, .. }) => Some(*health),
        _ => None,
    };
    messages().into_iter().find_map(health).unwrap()
}

#[test]
fn a_liars_long_path_or_long_list_of_awaited_replicas_is_not_decoded() {
    let (header, mut signed) = (payment().header, contradiction().first);
    signed.signature.path.siblings = vec![Digest::default(); PATH_SIBLINGS + 1];
    assert!(!decodes(Peer::Outcome { header: header.clone(), outcome: signed }));

    let stranded = vec![Stranded { header, awaited: vec![replica(0, 0); ALL_REPLICAS + 1] }];
    let health = Box::new(Health { stranded, ..sample_health() });
    assert!(!decodes(Reply::Health { tag: 1, health }));
}

#[test]
fn a_part_is_sent_exactly_if_its_lists_would_be_decoded() {
    let scan = Scan { range: KeyRange::prefix(""), version: Digest::default() };
    for over in [0, 1] {
        let copies = vec![(Key::from(""), None); PART_KEYS + over];
        for contents in [
            Contents { scans: vec![scan.clone(); PART_SCANS + over], ..Contents::default() },
            Contents { shared: Shared { copies, ..Shared::default() }, ..Contents::default() },
        ] {
            assert_eq!(decode::<Part>(&encode(&contents)).is_ok(), over == 0);
            let parts = vec![(ShardId(0), Arc::new(Part::new(contents)))];
            assert_eq!(Submission { parts, ..payment() }.check_sendable().is_ok(), over == 0);
        }
    }
}

#[test]
fn a_check_that_would_not_be_decoded_is_not_sent() {
    let split = |count| {
        let read = |number| (Key::from(format!("note/r0/m0/{number}")), Version::Absent);
        Check::new(TS, (0..count).map(read).collect(), Vec::new()).split(charter()).map(drop)
    };
    assert_eq!([split(PART_KEYS), split(PART_KEYS + 1)], [Ok(()), Err(Violation::TooLarge)]);
}

#[test]
fn each_kind_of_message_passes_only_between_those_who_use_it() {
    let member = Party::Member(INSURER);
    let [one, peer, foreigner] =
        [(0, 0), (0, 1), (1, 0)].map(|(shard, seat)| Party::Replica(replica(shard, seat)));
    let families = |from, to| {
        let passing = messages().into_iter().filter(|(_, message)| message.may_pass(from, to));
        BTreeSet::from_iter(passing.map(|(name, _)| name.split('-').next().unwrap().to_owned()))
    };
    assert!(families(member, one).iter().eq(["request"]));
    assert!(families(one, member).iter().eq(["reply"]));
    assert!(families(foreigner, one).iter().eq(["reply", "request"]));
    assert!(families(peer, one).iter().eq(["peer", "reply", "request"]));
    assert!(families(member, member).is_empty());
    for (name, message) in messages() {
        let is_of_members =
            ["-read-", "-check", "-prepare", "-audit-"].iter().any(|it| name.contains(it));
        assert!(!is_of_members || !message.may_pass(peer, one), "{name}");
    }
}
