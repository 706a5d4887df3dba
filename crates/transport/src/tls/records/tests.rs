//! Our records against those of plain rustls, with it at either end.

use std::io::{Read, Write};

use rustls::{Connection, ServerConnection};

use super::*;
use crate::tls::tests::{credentials, first_replica, pass};

struct Pair {
    ours: Records,
    theirs: Connection,
}

impl Pair {
    fn new(we_dial: bool) -> Pair {
        let (member, replica) = (credentials((3, 3)), credentials((10, 10)));
        let (mut ours, mut theirs): (_, Connection) = if we_dial {
            let theirs = ServerConnection::new(replica.listening.clone()).unwrap();
            (member.call(first_replica()).unwrap(), theirs.into())
        } else {
            (replica.answer().unwrap(), member.dial(first_replica()).unwrap().into())
        };
        while !ours.is_over() {
            let answer = pass(&mut output_of(&mut theirs), &mut ours).unwrap();
            give(&mut theirs, &answer).unwrap();
        }
        Pair { ours: ours.into_records().unwrap(), theirs }
    }

    fn either_way() -> [Pair; 2] {
        [true, false].map(Pair::new)
    }

    /// What rustls makes of `data` that we have sealed.
    fn send(&mut self, data: &[u8]) -> Vec<u8> {
        let mut space = [0; RECORD_BYTES];
        let filled = self.ours.seal(data, &mut space).unwrap();
        give(&mut self.theirs, &space[..filled]).unwrap()
    }

    /// What we make of `data` that rustls has sealed, and of what it had queued before.
    fn receive(&mut self, data: &[u8]) -> Result<Vec<u8>, Fault> {
        self.theirs.writer().write_all(data).unwrap();
        open_all(&mut self.ours, &mut output_of(&mut self.theirs))
    }

    /// Opens records of any content under rustls's key, each given as its type and what precedes
    /// that, with `padding` zeros behind.
    fn receive_crafted(
        mut self,
        records: &[(u8, &[u8])],
        padding: usize,
    ) -> Result<Vec<u8>, Fault> {
        let mut forger =
            Direction::new(self.theirs.dangerous_extract_secrets().unwrap().tx).unwrap();
        let mut bytes = Vec::new();
        for (kind, content) in records {
            let inner = [content, &[*kind][..], &vec![0; padding]].concat();
            let (last, inner) = inner.split_last().unwrap();
            let mut space = [0; 2 * RECORD_BYTES];
            let filled = forger.seal(*last, inner, &mut space).unwrap();
            bytes.extend(&space[..filled]);
        }
        open_all(&mut self.ours, &mut bytes)
    }
}

fn output_of(tls: &mut Connection) -> Vec<u8> {
    let mut bytes = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut bytes).unwrap();
    }
    bytes
}

fn give(tls: &mut Connection, mut bytes: &[u8]) -> Result<Vec<u8>, Error> {
    let mut data = Vec::new();
    while !bytes.is_empty() {
        tls.read_tls(&mut bytes).unwrap();
        tls.process_new_packets()?;
        let _drained = tls.reader().read_to_end(&mut data);
    }
    Ok(data)
}

fn open_all(records: &mut Records, mut bytes: &mut [u8]) -> Result<Vec<u8>, Fault> {
    let mut data = Vec::new();
    while let Some(record) = next_record(&mut bytes)? {
        data.extend(records.open(record)?);
    }
    Ok(data)
}

#[test]
fn data_of_every_size_passes_both_ways() {
    for mut pair in Pair::either_way() {
        for bytes in (0..300).chain([CONTENT_BYTES - 1, CONTENT_BYTES]) {
            // Zeros at the end must not be taken for padding.
            let data = Vec::from_iter((0..bytes).map(|index| (index % 3) as u8));
            assert_eq!(pair.send(&data), data);
            assert_eq!(pair.receive(&data).unwrap(), data);
        }
    }
}

#[test]
fn any_number_of_requests_for_a_new_key_get_one_before_the_next_data() {
    for mut pair in Pair::either_way() {
        for requests in 1..4 {
            assert_eq!(pair.send(b"before"), b"before");
            (0..requests).for_each(|_| pair.theirs.refresh_traffic_keys().unwrap());
            assert_eq!(pair.receive(b"asked").unwrap(), b"asked");
            assert_eq!(pair.send(&[7; CONTENT_BYTES]), [7; CONTENT_BYTES]);
            assert_eq!(pair.send(b"after"), b"after");
            assert_eq!(pair.ours.sealing.sequence, 2);
        }
    }
}

#[test]
fn a_key_is_replaced_within_the_limit_that_rustls_sets_for_the_cipher() {
    let mut pair = Pair::new(true);
    let suite = pair.theirs.negotiated_cipher_suite().unwrap().tls13().unwrap();
    let limit = suite.common.confidentiality_limit;
    let mut their_key =
        Direction::new(pair.theirs.dangerous_extract_secrets().unwrap().rx).unwrap();
    (pair.ours.sealing.sequence, their_key.sequence) = (limit - 2, limit - 2);

    let mut space = [0; RECORD_BYTES];
    let first = pair.ours.seal(b"old", &mut space).unwrap();
    pair.ours.seal(b"new", &mut space[first..]).unwrap();
    let mut bytes = &mut space[..];
    let mut open_next = || their_key.open(next_record(&mut bytes).unwrap().unwrap());
    assert_eq!(open_next(), Ok((DATA, &b"old"[..])));
    assert_eq!(open_next(), Ok((HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0][..])));
    assert_eq!(open_next(), Err(AlertDescription::BadRecordMac));
}

#[test]
fn a_record_that_is_altered_repeated_or_left_out_is_refused() {
    let mut pair = Pair::new(false);
    let [first, second] = [b"first", b"again"].map(|data| {
        pair.theirs.writer().write_all(data).unwrap();
        output_of(&mut pair.theirs)
    });
    let mut open = |mut bytes: Vec<u8>| {
        pair.ours.opening.sequence = 0;
        open_all(&mut pair.ours, &mut bytes).ok()
    };
    assert_eq!(open([&first[..], &second].concat()).unwrap(), b"firstagain");
    assert_eq!(open(first.repeat(2)), None);
    assert_eq!(open(second), None);
    for bit in 0..8 * first.len() {
        let mut altered = [&first[..], &[0; RECORD_BYTES]].concat();
        altered[bit / 8] ^= 1 << (bit % 8);
        let length = HEADER_BYTES + usize::from(u16::from_be_bytes([altered[3], altered[4]]));
        altered.truncate(length);
        assert_eq!(open(altered), None, "bit {bit}");
    }
    for length in 0..=TAG_BYTES as u8 {
        assert_eq!(open([&[DATA, 3, 3, 0, length][..], &vec![0; length.into()]].concat()), None);
    }
}

#[test]
fn padding_and_tickets_are_passed_over() {
    let ticket = [NEW_SESSION_TICKET, 0, 0, 2, 9, 9].repeat(2);
    let records =
        [(HANDSHAKE, &ticket[..7]), (HANDSHAKE, &ticket[7..]), (DATA, b""), (DATA, b"a\0")];
    assert_eq!(Pair::new(true).receive_crafted(&records, 100).unwrap(), b"a\0");
}

#[test]
fn a_record_that_breaks_the_rules_gets_the_alert_that_says_which() {
    use AlertDescription::{BadRecordMac, DecodeError, RecordOverflow, UnexpectedMessage};
    let check = |records: &[(u8, &[u8])], expected| {
        let result = Pair::new(false).receive_crafted(records, 0);
        assert!(matches!(result, Err(Fault::BadRecord(alert)) if alert == expected), "{result:?}");
    };
    let update = [KEY_UPDATE, 0, 0, 1, 0];
    check(&[(0, &[0; 9])], UnexpectedMessage);
    check(&[(CHANGE_CIPHER_SPEC, &[1])], UnexpectedMessage);
    check(&[(ALERT, &[FATAL])], UnexpectedMessage);
    check(&[(HANDSHAKE, &[])], UnexpectedMessage);
    check(&[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 2])], UnexpectedMessage);
    check(&[(HANDSHAKE, &update.repeat(2))], UnexpectedMessage);
    check(&[(HANDSHAKE, &update[..2]), (DATA, b"between")], UnexpectedMessage);
    check(&[(HANDSHAKE, &[NEW_SESSION_TICKET, 0, 0, 0])], UnexpectedMessage);
    check(&[(HANDSHAKE, &[KEY_UPDATE, 1, 0, 0])], DecodeError);
    check(&[(DATA, &[1; CONTENT_BYTES + 1])], RecordOverflow);
    check(&[(DATA, &[1; RECORD_BYTES])], RecordOverflow);
    // The update counts although it came in pieces, so the old key is no good any more.
    check(&[(HANDSHAKE, &update[..2]), (HANDSHAKE, &update[2..]), (DATA, b"old")], BadRecordMac);
}

#[test]
fn alerts_are_understood_both_ways() {
    for mut pair in Pair::either_way() {
        pair.theirs.send_close_notify();
        assert!(matches!(pair.receive(b""), Err(Fault::Closed)));

        let (alert, mut space) = (AlertDescription::BadRecordMac, [0; RECORD_BYTES]);
        let filled = pair.ours.seal_alert(alert, &mut space).unwrap();
        assert_eq!(give(&mut pair.theirs, &space[..filled]), Err(Error::AlertReceived(alert)));
    }
}
