//! Peers' signatures on votes and acks, kept and logged as the batches that they came in.
//!
//! A batch takes about 50 bytes for each statement, where a signature that stands alone takes hundreds. So
//! a batch is logged once, before the first record that cites it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::lists::{BATCH_LEAVES, BATCH_STATEMENTS};
use ledgerline_protocol::quorum::OVERLAP;
use ledgerline_protocol::{
    Batch, Epoch, Seat, Signature, Signatures, SignedBatch, Tally, Viewpoint,
};

use super::Table;
use crate::context::{Context, batch_bytes, bytes_of};
use crate::io::{Citation, Cited, WalRecord};

/// About what a signature takes, with its path.
pub(crate) const PATH_BYTES: usize = 400;

/// A record cites only batches within so many bytes of the last, which are all that replay has to keep.
const CITED_BYTES: u64 = 16 << 20;

/// A batch that has been verified, now or before it was logged.
pub(crate) struct KeptBatch {
    batch: SignedBatch,
    /// No record of a later epoch cites it.
    needed_through: Epoch,
    /// Its number in the log, or 0.
    number: AtomicU64,
}

impl KeptBatch {
    pub fn new(batch: SignedBatch, needed_through: Epoch) -> Arc<KeptBatch> {
        Arc::new(KeptBatch { batch, needed_through, number: AtomicU64::new(0) })
    }

    pub fn batch(&self) -> &Batch {
        self.batch.batch()
    }
}

/// One replica's signature on one vote or ack.
#[derive(Clone)]
pub(crate) enum Proof {
    /// With the statement's place in the batch.
    InBatch(Arc<KeptBatch>, u32),
    Alone(Box<Signature>),
}

impl Proof {
    pub fn viewpoint(&self) -> Option<&Viewpoint> {
        match self {
            Proof::InBatch(kept, _) => Some(&kept.batch().viewpoint),
            Proof::Alone(signature) => signature.viewpoint(),
        }
    }

    pub fn signature(&self) -> Signature {
        match self {
            Proof::InBatch(kept, place) => {
                let digest = kept.batch().said[*place as usize].statement().digest();
                kept.batch.signature(&digest).expect("every statement is a leaf")
            }
            Proof::Alone(signature) => (**signature).clone(),
        }
    }

    /// The same signature, which does not keep its batch in memory.
    pub fn alone(self) -> Proof {
        match self {
            Proof::InBatch(..) => Proof::Alone(Box::new(self.signature())),
            Proof::Alone(_) => self,
        }
    }
}

impl BorshSerialize for Proof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.signature().serialize(writer)
    }
}

impl BorshDeserialize for Proof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Box::deserialize_reader(reader).map(Proof::Alone)
    }
}

/// The signatures of one quorum in step, in the order of their seats.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Proofs([Proof; OVERLAP]);

impl Proofs {
    pub(super) fn new(mut proofs: impl Iterator<Item = Proof>) -> Proofs {
        Proofs(std::array::from_fn(|_| proofs.next().expect("a quorum has so many")))
    }

    /// A quorum among `signatures` that have been verified to hold one.
    pub(super) fn among(signatures: &Signatures) -> Proofs {
        let by_seat = Tally::from_iter(signatures.0.iter().map(|it| (it.seat, it)));
        let quorum = by_seat.quorum(|it| it.viewpoint()).expect("they hold a quorum");
        Proofs::new(by_seat.of(quorum).map(|it| Proof::Alone(Box::new((*it).clone()))))
    }

    pub(super) fn signatures(&self) -> Signatures {
        self.0.iter().map(Proof::signature).collect()
    }
}

/// A batch's number is the bytes of all batches up to its end.
#[derive(Default)]
pub(super) struct LoggedBatches {
    last_number: u64,
    /// In replay, those that a record may yet cite.
    replayed: VecDeque<(u64, Arc<KeptBatch>)>,
}

impl LoggedBatches {
    /// Logs whichever batches it has to, so that a record can cite these `proofs`.
    pub fn cite(&mut self, cx: &mut Context, proofs: &Proofs) -> Cited {
        let is_near = |number, last| number > 0 && last - number < CITED_BYTES / 2;
        proofs.0.each_ref().map(|proof| match proof {
            Proof::Alone(signature) => Citation::Alone(signature.clone()),
            Proof::InBatch(kept, place) => {
                if !is_near(kept.number.load(Ordering::Relaxed), self.last_number) {
                    self.last_number += batch_bytes(kept.batch()) as u64;
                    let (number, seat) = (self.last_number, kept.batch.seat());
                    kept.number.store(number, Ordering::Relaxed);
                    let batch = kept.batch.batch().clone();
                    cx.effects.log(kept.needed_through, WalRecord::Batch { number, seat, batch });
                }
                Citation::InBatch { number: kept.number.load(Ordering::Relaxed), place: *place }
            }
        })
    }

    pub fn end_replay(&mut self) {
        self.replayed = VecDeque::new();
    }

    /// `None` if the log lacks a batch that it cites.
    pub fn look_up(&self, cited: Cited) -> Option<Proofs> {
        let proofs = cited.map(|citation| match citation {
            Citation::Alone(signature) => Some(Proof::Alone(signature)),
            Citation::InBatch { number, place } => {
                let found = self.replayed.binary_search_by_key(&number, |(number, _)| *number);
                let kept = &self.replayed[found.ok()?].1;
                kept.batch().said.get(place as usize).map(|_| Proof::InBatch(kept.clone(), place))
            }
        });
        proofs.iter().all(Option::is_some).then(|| Proofs::new(proofs.into_iter().flatten()))
    }
}

impl Table {
    /// Takes a batch from our own log.
    pub fn replay_batch(&mut self, number: u64, seat: Seat, batch: Arc<Batch>) {
        let LoggedBatches { last_number, replayed } = &mut self.logged;
        // Numbers begin again once all batches have been pruned.
        if number <= *last_number {
            replayed.clear();
        }
        *last_number = number;
        while replayed.pop_front_if(|(old, _)| number - *old >= CITED_BYTES).is_some() {}
        replayed.push_back((number, KeptBatch::new(SignedBatch::new(seat, batch), Epoch(0))));
    }
}

// The batches that one record has to log cannot put another that it cites out of reach.
const _: () =
    assert!(OVERLAP * bytes_of(BATCH_STATEMENTS, BATCH_LEAVES) < CITED_BYTES as usize / 2);
