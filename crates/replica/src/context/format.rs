//! The version of what a replica writes to its disk.

/// It no longer rises: records and rows grow by the charter's level. A replica takes what it
/// cannot decode for damage and throws it away, so its driver must check this before opening either.
pub const DISK_FORMAT: u32 = 7;

/// Its rows and backups are the same. `upgrade` converts its log.
pub const PREVIOUS_DISK_FORMAT: u32 = 6;

#[cfg(test)]
mod tests {
    use std::{env, fs};

    use ledgerline_protocol::Decision::Commit;
    use ledgerline_protocol::{
        Digest, Epoch, Key, MemberId, Position, Revocation, Seat, Selection, ShardId, Statement,
        Watermark, Write, encode,
    };
    use ledgerline_samples::{
        TS, batch, contradiction, payment, receipt, replica, signed, viewpoint,
    };

    use super::DISK_FORMAT;
    use crate::io::{Citation, Name, WalRecord};
    use crate::safety::finality::Decided;
    use crate::safety::rounds::Rounds;
    use crate::safety::sign_gate::HardState;
    use crate::safety::txn_state::Fact;
    use crate::state::schema::{self, History, Metadata, Slice, Stored, Written};

    const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disk.txt");

    fn revocation() -> Revocation {
        Revocation::of(&ledgerline_samples::key("m1"))
    }

    fn records() -> Vec<(&'static str, WalRecord)> {
        let (header, part) = (payment().header, payment().parts[0].1.clone());
        let (stamp, peer) = (header.stamp(), replica(0, 1));
        let later = |fact, cited| WalRecord::Transaction {
            name: Name::Stamp(stamp),
            part: None,
            fact,
            cited,
        };
        let start = viewpoint().start_of(peer.seat);
        let position = Position { start, sequence: 9 };
        let mut hard = HardState { start, position, fence: TS, ..HardState::default() };
        (hard.closed, hard.sealed) = (Epoch(2), Epoch(1));
        (hard.marked_through, hard.seats_from) = (TS, TS);
        (hard.has_past, hard.stale, hard.has_been_echoed) = (true, false, true);
        hard.hellos.insert(peer.seat, signed(peer, Statement::Hello(start)));
        hard.positions.insert(peer.seat, signed(peer, Statement::Position(position)));
        let outcomes = Seat::all().map(|seat| (seat, Commit)).collect();
        let committed = Decided::by_vouching(stamp, &outcomes).unwrap();
        let cited = |statement| {
            Some(std::array::from_fn(|place| match place {
                0 => Citation::Alone(Box::new(signed(replica(0, 0), statement).signature)),
                _ => Citation::InBatch { number: 400 * place as u64, place: place as u32 },
            }))
        };
        let mut rounds = Rounds::default();
        rounds.certify(2);
        rounds.give_up();
        let name = Name::Header(header.clone());
        vec![
            (
                "held",
                WalRecord::Transaction { name, part: Some(part), fact: Fact::HELD, cited: None },
            ),
            ("batch", WalRecord::Batch { number: 400, seat: peer.seat, batch: batch() }),
            ("rounds", later(Fact::rounds(rounds), cited(Statement::Vote { stamp, round: 2 }))),
            ("verdict", later(Fact::verdict(4), cited(Statement::Ack { stamp, round: 4 }))),
            ("outcome", later(Fact::outcome(committed), None)),
            ("sealed", WalRecord::Sealed(receipt(&header, ShardId(0), Commit).seal)),
            ("hard-state", WalRecord::HardState(Box::new(hard))),
            ("frozen", WalRecord::Frozen(MemberId(1), revocation())),
        ]
    }

    /// All but the spilled ones, which no start reads.
    fn rows() -> Vec<(&'static str, Vec<u8>, Vec<u8>)> {
        let (header, key) = (payment().header, Key::from("note/r0/m0/1"));
        let seal = receipt(&header, ShardId(0), Commit).seal;
        let data = |write| encode(&Stored::after(None, header.stamp(), &write).unwrap());
        let slice = Slice {
            keys: &[key.as_str(), "note/r0/m0/2", "total/r0/m0"],
            headers: &[&header],
            written: &[
                Written::Put { by: 0, digest: Some(Digest([1; 32])) },
                Written::Deleted,
                Written::Added(vec![(0, -5)]),
            ],
            salt: Digest([2; 32]),
            next: Digest([3; 32]),
        };
        let mut metadata = Metadata::default();
        (metadata.seal, metadata.base, metadata.frontier) =
            (Some(seal.clone()), Epoch(3), Epoch(4));
        (metadata.oldest, metadata.copying) =
            (Epoch(2), Some(Selection::Data { after: Some(key.clone()) }));
        metadata.scrubbing = Some(Selection::History { epoch: Epoch(2), row: 1 });
        metadata.watermarks.in_memory = Watermark { time: TS, epoch: Epoch(1) };
        let data_row = schema::keyed(schema::DATA, key.as_str());
        vec![
            ("record", data_row.clone(), data(Write::Put(Digest([1; 32]).0.into()))),
            ("document", data_row.clone(), data(Write::Put([1; 257].into()))),
            ("counter", data_row, data(Write::Add(-5))),
            ("seal", schema::history(Epoch(3), 0), encode(&History::Seal(seal))),
            ("slice", schema::history(Epoch(3), 1), encode(&slice)),
            ("metadata", schema::start(schema::METADATA), encode(&metadata)),
            (
                "contradiction",
                schema::contradiction(replica(1, 3)),
                encode(&(contradiction(), Some(ledgerline_samples::key("s1-3").public()))),
            ),
            (
                "revocation",
                schema::revocation(&revocation().key),
                encode(&(MemberId(1), revocation())),
            ),
        ]
    }

    #[test]
    fn the_format_is_the_one_in_the_fixtures() {
        let mut actual = format!("format {DISK_FORMAT}\n");
        for (name, record) in records() {
            actual += &format!("record-{name} {}\n", hex::encode(encode(&record)));
        }
        for (name, key, value) in rows() {
            actual += &format!("row-{name} {} {}\n", hex::encode(key), hex::encode(value));
        }
        if env::var_os("UPDATE_FIXTURES").is_some() {
            fs::write(FIXTURES, &actual).unwrap();
        }
        let expected = fs::read_to_string(FIXTURES).unwrap();
        assert_eq!(
            actual, expected,
            "see \"Changing a format\" in CONTRIBUTING.md, then UPDATE_FIXTURES=1"
        );
    }
}
