//! The version of what a replica writes to its disk.

/// Changes whenever a record of the vote log or a row of the store does. A replica takes what it
/// cannot decode for damage and throws it away, so its driver must check this before opening either.
pub const DISK_FORMAT: u32 = 1;

#[cfg(test)]
mod tests {
    use std::{env, fs};

    use ledgerline_protocol::Decision::{Abort, Commit};
    use ledgerline_protocol::{
        Digest, Epoch, Key, Position, Reason, Selection, ShardId, Statement, Write, encode,
    };
    use ledgerline_samples::{TS, contradiction, payment, receipt, replica, signed};

    use super::DISK_FORMAT;
    use crate::record::{Fact, Name, Record, Standing};
    use crate::rows::{self, History, Mark, Stored};
    use crate::transaction::{Stance, Vote};

    const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/disk.txt");

    fn records() -> Vec<(&'static str, Record)> {
        let (header, part) = (payment().header, payment().parts[0].1.clone());
        let later =
            |fact| Record::Transaction { name: Name::Stamp(header.stamp()), part: None, fact };
        let position = Position { started: TS, sequence: 9 };
        let mut standing = Standing::default();
        (standing.position, standing.fence, standing.stale) = (position, TS, true);
        (standing.closed, standing.sealed) = (Epoch(2), Epoch(1));
        let peer = replica(0, 1);
        standing.witnessed[peer.seat] = Some(signed(peer, Statement::Position(position)));
        let (name, fact) = (Name::Header(header.clone()), Fact::Voted(Vote::Commit));
        let stance = Stance { view: 2, entered_with: Abort, acked: Some(Commit) };
        vec![
            ("commit-vote", Record::Transaction { name, part: Some(part), fact }),
            ("abort-vote", later(Fact::Voted(Vote::Abort(Reason::Throttled)))),
            ("handed-over", later(Fact::HandedOver)),
            ("stance", later(Fact::Stance(stance))),
            ("outcome", later(Fact::Outcome(Commit))),
            ("sealed", Record::Sealed(receipt(&header, ShardId(0), Commit).seal)),
            ("standing", Record::Standing(Box::new(standing))),
        ]
    }

    /// All but the spilled ones, which no start reads.
    fn rows() -> Vec<(&'static str, Vec<u8>, Vec<u8>)> {
        let (header, key) = (payment().header, Key::from("note/r0/m0/1"));
        let seal = receipt(&header, ShardId(0), Commit).seal;
        let data = |write| encode(&Stored::after(None, header.stamp(), &write).unwrap());
        let slice = History::Slice { keys: vec![key.clone()], headers: vec![header.clone()] };
        let mut mark = Mark::default();
        (mark.seal, mark.base, mark.frontier) = (Some(seal.clone()), Epoch(3), Epoch(4));
        (mark.oldest, mark.copying) =
            (Epoch(2), Some(Selection::Data { after: Some(key.clone()) }));
        mark.scrubbing = Some(Selection::History { epoch: Epoch(2), row: 1 });
        let data_row = rows::keyed(rows::DATA, key.as_str());
        vec![
            ("record", data_row.clone(), data(Write::Put(Digest([1; 32]).0.into()))),
            ("counter", data_row, data(Write::Add(-5))),
            ("seal", rows::history(Epoch(3), 0), encode(&History::Seal(seal))),
            ("slice", rows::history(Epoch(3), 1), encode(&slice)),
            ("mark", rows::start(rows::MARK), encode(&mark)),
            ("contradiction", rows::contradiction(replica(1, 3)), encode(&contradiction())),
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
            "see \"Formats\" in docs/operating.md, then UPDATE_FIXTURES=1"
        );
    }
}
