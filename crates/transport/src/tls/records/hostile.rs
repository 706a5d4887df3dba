//! A stream against a peer that holds all its own keys, and seals whatever it likes under any of them.
//!
//! Mutating bytes on the wire would stop at the first tag. So plain rustls plays the handshake, and
//! its records are opened, tampered with and sealed again. The tampering is the same on every run.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};

use aws_lc_rs::hkdf::{HKDF_SHA384, KeyType, Prk};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustls::{ClientConnection, Connection, KeyLog, ServerConnection};

use super::*;
use crate::stream::{SCRATCH_BYTES, Stream};
use crate::tls::tests::{credentials, first_replica};
use crate::tls::{Credentials, name_of};

/// Which key a record is under: none, the handshake's, and then each traffic key in turn.
type Level = usize;
const CLEAR: Level = 0;
const HANDSHAKING: Level = 1;
const TRAFFIC: Level = 2;

/// A record before it is sealed.
#[derive(Clone)]
struct Piece {
    level: Level,
    kind: u8,
    content: Vec<u8>,
}

#[derive(Debug, Default)]
struct Secrets(Mutex<BTreeMap<String, Vec<u8>>>);

impl KeyLog for Secrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        self.0.lock().unwrap().insert(label.into(), secret.into());
    }
}

/// RFC 8446, section 7.1.
fn expand<const BYTES: usize>(secret: &[u8], label: &str) -> [u8; BYTES] {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let label = format!("tls13 {label}");
    let info = [&[0, BYTES as u8, label.len() as u8], label.as_bytes(), &[0]];
    let (secret, mut bytes) = (Prk::new_less_safe(HKDF_SHA384, secret), [0; BYTES]);
    secret.expand(&info, Length(BYTES)).unwrap().fill(&mut bytes).unwrap();
    bytes
}

struct Peer {
    tls: Connection,
    socket: UnixStream,
    secrets: Arc<Secrets>,
    keys: BTreeMap<Level, Direction>,
}

impl Peer {
    /// Returns our end too.
    fn new(member: &Credentials, replica: &Credentials, dials: bool) -> (Peer, Stream) {
        let secrets = Arc::new(Secrets::default());
        let (tls, handshake) = if dials {
            let mut config = (*member.dialling).clone();
            config.key_log = secrets.clone();
            let tls = ClientConnection::new(config.into(), name_of(first_replica()));
            (tls.unwrap().into(), replica.answer())
        } else {
            let mut config = (*replica.listening).clone();
            config.key_log = secrets.clone();
            (ServerConnection::new(config.into()).unwrap().into(), member.call(first_replica()))
        };
        // Unlike over TCP, what is written is there to be read at once.
        let (socket, ours) = UnixStream::pair().unwrap();
        [&socket, &ours].iter().for_each(|end| end.set_nonblocking(true).unwrap());
        let ours = mio::net::TcpStream::from_std(OwnedFd::from(ours).into());
        let peer = Peer { tls, socket, secrets, keys: BTreeMap::new() };
        (peer, Stream::new(ours, handshake.unwrap()).unwrap())
    }

    /// Its key at `level`, if the handshake has got that far.
    fn key(&self, level: Level) -> Option<Direction> {
        let side = if matches!(self.tls, Connection::Client(_)) { "CLIENT" } else { "SERVER" };
        let label = match level {
            CLEAR => return None,
            HANDSHAKING => format!("{side}_HANDSHAKE_TRAFFIC_SECRET"),
            _ => format!("{side}_TRAFFIC_SECRET_0"),
        };
        let first = self.secrets.0.lock().unwrap().get(&label)?.clone();
        let secret =
            (TRAFFIC..level).fold(first, |old, _| expand::<48>(&old, "traffic upd").into());
        let key = UnboundKey::new(&AES_256_GCM, &expand::<32>(&secret, "key")).unwrap();
        let iv = expand::<12>(&secret, "iv").into();
        Some(Direction { key: LessSafeKey::new(key), iv, sequence: 0 })
    }

    /// What rustls answers to all that has come, unless it refuses that.
    fn next_flight(&mut self) -> Vec<Piece> {
        let (mut input, mut output) = (Vec::new(), Vec::new());
        let _drained = self.socket.read_to_end(&mut input);
        let mut input = &input[..];
        while !input.is_empty() {
            if self.tls.read_tls(&mut input).is_err() || self.tls.process_new_packets().is_err() {
                return Vec::new();
            }
        }
        while self.tls.wants_write() {
            self.tls.write_tls(&mut output).unwrap();
        }
        let (mut pieces, mut output, mut key) =
            (Vec::new(), &mut output[..], self.key(HANDSHAKING));
        while let Some(record) = next_record(&mut output).unwrap() {
            let (level, (kind, content)) = match record[0] {
                DATA => (HANDSHAKING, key.as_mut().unwrap().open(record).unwrap()),
                kind => (CLEAR, (kind, &record[HEADER_BYTES..])),
            };
            pieces.push(Piece { level, kind, content: content.into() });
        }
        pieces
    }

    /// A piece for which there is no key yet goes in the clear.
    fn seal(&mut self, piece: &mut Piece, padding: usize) -> Vec<u8> {
        let Some(fresh) = self.key(piece.level) else {
            piece.level = CLEAR;
            let [high, low] = (piece.content.len() as u16).to_be_bytes();
            return [&[piece.kind, 3, 3, high, low][..], &piece.content].concat();
        };
        let padding = padding.min(CONTENT_BYTES.saturating_sub(piece.content.len()));
        let inner = [&piece.content, &[piece.kind][..], &vec![0; padding]].concat();
        let mut record = vec![0; HEADER_BYTES + inner.len() + TAG_BYTES];
        let (last, inner) = inner.split_last().unwrap();
        self.keys.entry(piece.level).or_insert(fresh).seal(*last, inner, &mut record).unwrap();
        record
    }
}

/// Lawful records for after the handshake: data of any size, and new keys.
fn traffic(random: &mut ChaCha8Rng) -> Vec<Piece> {
    let (mut pieces, mut level) = (Vec::new(), TRAFFIC);
    for _ in 0..6 {
        if random.random_ratio(1, 3) {
            let content = vec![KEY_UPDATE, 0, 0, 1, random.random_range(0..2)];
            pieces.push(Piece { level, kind: HANDSHAKE, content });
            level += 1;
        }
        let mut content = vec![0; *[0, 1, 30, 900, CONTENT_BYTES].choose(random).unwrap()];
        random.fill(&mut content[..]);
        pieces.push(Piece { level, kind: DATA, content });
    }
    pieces
}

/// Cuts a record in two, which is lawful.
fn split(pieces: &mut Vec<Piece>, random: &mut ChaCha8Rng) {
    let place = random.random_range(0..pieces.len());
    let Piece { level, kind, ref mut content } = pieces[place];
    if content.len() > 1 {
        let longest = content.len().min(*[6, CONTENT_BYTES].choose(random).unwrap());
        let content = content.split_off(random.random_range(1..longest));
        pieces.insert(place + 1, Piece { level, kind, content });
    }
}

fn tamper(pieces: &mut Vec<Piece>, random: &mut ChaCha8Rng) {
    let [place, other] = [(); 2].map(|()| random.random_range(0..pieces.len()));
    let (donor, next) = (pieces[other].clone(), (place + 1) % pieces.len());
    let (piece, level) = (&mut pieces[place], random.random_range(CLEAR..=TRAFFIC + 1));
    let reach = piece.content.len().min(*[8, CONTENT_BYTES].choose(random).unwrap());
    let (byte, flip) = (random.random_range(0..=reach), 1 << random.random_range(0..8));
    let kind = *[CHANGE_CIPHER_SPEC, ALERT, HANDSHAKE, DATA].choose(random).unwrap();
    let strays: [&[u8]; 5] = [b"", &[1], &[1, 0], &[1, 90], &[NEW_SESSION_TICKET, 0, 0, 1, 9]];
    let content = strays.choose(random).unwrap().to_vec();
    match random.random_range(0..10) {
        0 => piece.content.iter_mut().skip(byte).take(1).for_each(|byte| *byte ^= flip),
        1 => piece.content.truncate(byte),
        2 => piece.content.extend(donor.content.iter().take(byte)),
        3 => piece.level = level,
        4 => piece.kind = kind,
        5 => pieces.swap(place, other),
        6 => pieces.insert(place, Piece { level, ..donor }),
        7 => pieces.insert(place, Piece { level, kind, content }),
        8 => piece.content.clear(),
        _ if next > place => {
            let next = pieces.remove(next);
            pieces[place].content.extend(next.content);
        }
        _ => {}
    }
}

fn joined(pieces: &[Piece], kind: u8, is_wanted: impl Fn(Level) -> bool) -> Vec<u8> {
    let wanted = pieces.iter().filter(|piece| piece.kind == kind && is_wanted(piece.level));
    wanted.flat_map(|piece| piece.content.iter().copied()).collect()
}

/// Has `ours` read `wire`, in portions of any size, and adds the data that it finds to `data`.
fn deliver(
    mut wire: &[u8],
    (peer, ours): (&mut Peer, &mut Stream),
    data: &mut Vec<u8>,
    random: &mut ChaCha8Rng,
) -> Result<(), Fault> {
    let mut scratch = vec![0; SCRATCH_BYTES];
    while !wire.is_empty() {
        let longest = *[5, 500, SCRATCH_BYTES].choose(random).unwrap();
        let portion = random.random_range(1..=longest.min(wire.len()));
        wire = &wire[peer.socket.write(&wire[..portion]).unwrap()..];
        while ours.read(&mut scratch, |more| Ok(data.write_all(more)?))?.is_some() {}
    }
    Ok(ours.write(&mut scratch, &mut &[][..])?)
}

/// One connection, with so many `tamperings`. Says whether it lasted to the end.
fn converse(mut peer: Peer, mut ours: Stream, tamperings: usize, random: &mut ChaCha8Rng) -> bool {
    let (mut genuine, mut sent, mut data) = (Vec::new(), Vec::new(), Vec::new());
    let mut result = deliver(&[], (&mut peer, &mut ours), &mut data, random);
    while result.is_ok() && ours.is_handshaking() {
        let mut pieces = peer.next_flight();
        if pieces.is_empty() {
            break;
        }
        genuine.extend(pieces.clone());
        let is_last = peer.key(TRAFFIC).is_some();
        if is_last {
            pieces.extend(traffic(random));
        }
        (0..random.random_range(0..6)).for_each(|_| split(&mut pieces, random));
        if is_last || random.random_ratio(1, 3) {
            (0..tamperings).for_each(|_| tamper(&mut pieces, random));
        }
        let seal = |piece: &mut Piece| peer.seal(piece, random.random_range(0..3));
        let wire = Vec::from_iter(pieces.iter_mut().flat_map(seal));
        sent.extend(pieces);
        result = deliver(&wire, (&mut peer, &mut ours), &mut data, random);
        if is_last {
            break;
        }
    }

    let offered = joined(&sent, DATA, |level| level >= TRAFFIC);
    assert!(offered.starts_with(&data), "it took data that was not under a traffic key");
    if ours.peer().is_ok() {
        for level in [CLEAR, HANDSHAKING] {
            let [sent, genuine] =
                [&sent, &genuine].map(|it| joined(it, HANDSHAKE, |at| at == level));
            assert!(sent.starts_with(&genuine), "it finished a handshake that was tampered with");
        }
    } else {
        assert!(data.is_empty(), "it took data from a stranger");
    }
    let lasted = result.is_ok() && !ours.is_handshaking();
    assert!(!lasted || data == offered, "it lost data and carried on");
    assert!(lasted || tamperings > 0, "it refused a lawful peer: {result:?}");
    lasted
}

#[test]
fn no_peer_breaks_a_stream_or_gets_data_in_under_the_wrong_key() {
    let (member, replica) = (credentials((3, 3)), credentials((10, 10)));
    let mut ended = [0; 2];
    for seed in 0..4_000 {
        let (peer, ours) = Peer::new(&member, &replica, seed % 2 == 0);
        let (tamperings, mut random) = (seed as usize / 2 % 4, ChaCha8Rng::seed_from_u64(seed));
        let lasted = converse(peer, ours, tamperings, &mut random);
        ended[usize::from(lasted)] += tamperings;
    }
    assert!(!ended.contains(&0), "the tampering must reach both verdicts");
}
