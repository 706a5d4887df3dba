//! What one shard has signed about one transaction.
//!
//! A signature is kept unverified until a certificate needs it, and [`ShardTally::certify`] is its only
//! way out. Each replica has room for one vote, one ack, one outcome and one receipt.

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Certificate, Contradiction, Decision, Header, Mac, Party, Receipt, ReplicaId, Seat, ShardId,
    Signature, Signed, Stamp, Statement, Verifier, View,
};

/// No tree is deeper, since its leaves are counted in 32 bits.
const PATH_MOST: usize = u32::BITS as usize;

/// A statement about the transaction at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Word {
    Vote(Decision),
    Ack(View, Decision),
    Outcome(Decision),
}

impl Word {
    pub fn of(statement: Statement, about: Stamp) -> Option<Word> {
        let word = match statement {
            Statement::Vote { decision, .. } => Word::Vote(decision),
            Statement::Ack { view, decision, .. } => Word::Ack(view, decision),
            Statement::Outcome { decision, .. } => Word::Outcome(decision),
            _ => return None,
        };
        (word.statement(about) == statement).then_some(word)
    }

    pub fn statement(self, stamp: Stamp) -> Statement {
        match self {
            Word::Vote(decision) => Statement::Vote { stamp, decision },
            Word::Ack(view, decision) => Statement::Ack { stamp, view, decision },
            Word::Outcome(decision) => Statement::Outcome { stamp, decision },
        }
    }

    fn is_of_a_kind_with(self, other: Word) -> bool {
        std::mem::discriminant(&self) == std::mem::discriminant(&other)
    }
}

struct Said {
    word: Word,
    signature: Signature,
    /// For a vote or an ack, one for each replica that the transaction touches.
    macs: Vec<Mac>,
    /// Its sender has lately passed on a bad signature, or made bad MACs.
    suspect: bool,
}

pub(crate) struct ShardTally {
    pub shard: ShardId,
    stamp: Stamp,
    said: Vec<Said>,
    /// Seats that sent something bad, and are not heard until they are asked again.
    spoiled: [bool; REPLICAS],
    /// Suspects cost a verification each, so they count only once the others have had their time.
    counts_suspects: bool,
    offered: Vec<(Seat, Box<Receipt>)>,
    receipt: Option<(Decision, Box<Receipt>)>,
}

impl ShardTally {
    pub fn new(shard: ShardId, stamp: Stamp) -> ShardTally {
        let said = Vec::with_capacity(REPLICAS);
        let (spoiled, counts_suspects, offered, receipt) = Default::default();
        ShardTally { shard, stamp, said, spoiled, counts_suspects, offered, receipt }
    }

    fn sender(&self, seat: Seat) -> Party {
        Party::Replica(self.shard.replica(seat))
    }

    /// Keeps a signature that came from its own signer. Returns what it contradicts, unverified.
    pub fn add(
        &mut self,
        word: Word,
        signature: Signature,
        macs: Vec<Mac>,
        suspect: bool,
    ) -> Option<Contradiction> {
        let seat = signature.seat;
        if self.spoiled[seat.index()] || signature.path.siblings.len() > PATH_MOST {
            return None;
        }
        let it = Said { word, signature, macs, suspect };
        let is_rival =
            |old: &&mut Said| old.signature.seat == seat && old.word.is_of_a_kind_with(word);
        let Some(old) = self.said.iter_mut().find(is_rival) else {
            self.said.push(it);
            return None;
        };
        match (old.word, word) {
            (Word::Ack(old_view, _), Word::Ack(view, _)) if view > old_view => *old = it,
            _ if old.word == word => {}
            _ => {
                let [first, second] = [&*old, &it].map(|it| Signed {
                    statement: it.word.statement(self.stamp),
                    signature: it.signature.clone(),
                });
                return Contradiction::between(self.shard, &first, &second);
            }
        }
        None
    }

    /// Keeps a receipt for [`check_receipts`](Self::check_receipts), and queues its signatures.
    pub fn offer(&mut self, seat: Seat, receipt: Box<Receipt>, verifier: &mut Verifier) {
        let sender = self.sender(seat);
        let wanted = self.receipt.is_none()
            && receipt.seal.report.shard == self.shard
            && !self.spoiled[seat.index()]
            && (self.counts_suspects || !verifier.distrusts(sender))
            && self.offered.iter().all(|(other, _)| *other != seat);
        if wanted {
            for signature in receipt.seal.signatures.signatures() {
                verifier.expect(sender, self.shard, self.stamp.ts, signature);
            }
            self.offered.push((seat, receipt));
        }
    }

    pub fn check_receipts(&mut self, header: &Header, verifier: &mut Verifier) {
        for (seat, receipt) in std::mem::take(&mut self.offered) {
            match receipt.verify(header, verifier) {
                Ok(outcome) => return self.receipt = Some((outcome.decision(), receipt)),
                Err(_) => self.spoiled[seat.index()] = true,
            }
        }
    }

    /// A verified receipt, and what it shows.
    pub fn receipt(&self) -> Option<(Decision, &Receipt)> {
        self.receipt.as_ref().map(|(decision, receipt)| (*decision, &**receipt))
    }

    /// Gives every seat a fresh hearing.
    pub fn forgive(&mut self) {
        self.spoiled = [false; REPLICAS];
        self.counts_suspects = true;
    }

    fn counted(&self) -> impl Iterator<Item = &Said> {
        self.said.iter().filter(|it| self.counts_suspects || !it.suspect)
    }

    /// How many seats claim to have signed `word`.
    pub fn count(&self, word: Word) -> usize {
        self.counted().filter(|it| it.word == word).count()
    }

    pub fn says(&self, seat: Seat, word: Word) -> bool {
        self.counted().any(|it| it.signature.seat == seat && it.word == word)
    }

    pub fn acks(&self) -> impl Iterator<Item = (Seat, View, Decision)> {
        self.counted().filter_map(|it| match it.word {
            Word::Ack(view, decision) => Some((it.signature.seat, view, decision)),
            _ => None,
        })
    }

    /// Whether a vote may still come from `seat`.
    pub fn lacks_vote(&self, seat: Seat) -> bool {
        let is_its_vote = |it: &Said| it.signature.seat == seat && matches!(it.word, Word::Vote(_));
        !self.spoiled[seat.index()] && !self.said.iter().any(is_its_vote)
    }

    /// Every MAC on `word` for the recipient at this place among the transaction's replicas. Only
    /// the recipient can tell which are good.
    pub fn macs(&self, word: Word, recipient: usize) -> impl Iterator<Item = (ReplicaId, Mac)> {
        let said = self.counted().filter(move |it| it.word == word);
        said.map(move |it| (self.shard.replica(it.signature.seat), it.macs[recipient]))
    }

    /// The `size` signatures on `word` that are cheapest to verify.
    fn pick(&self, word: Word, size: usize, verifier: &Verifier) -> Vec<&Signature> {
        let mut picked = Vec::with_capacity(REPLICAS);
        picked.extend(self.counted().filter(|it| it.word == word).map(|it| &it.signature));
        if picked.len() > size {
            picked.sort_by_cached_key(|signature| {
                let distrusted = verifier.distrusts(self.sender(signature.seat));
                (!verifier.knows(self.shard, self.stamp.ts, signature), distrusted)
            });
        }
        picked.truncate(size);
        picked
    }

    /// Queues for the verifier's next batch what [`certify`](Self::certify) will check.
    pub fn expect(&self, word: Word, size: usize, verifier: &mut Verifier) {
        for signature in self.pick(word, size, verifier) {
            verifier.expect(self.sender(signature.seat), self.shard, self.stamp.ts, signature);
        }
    }

    /// Exactly `size` verified signatures on `word`. If it meets a bad one it returns nothing, and
    /// forgets all that the sender has said.
    pub fn certify(
        &mut self,
        word: Word,
        size: usize,
        verifier: &mut Verifier,
    ) -> Option<Certificate> {
        let digest = word.statement(self.stamp).digest();
        let picked = self.pick(word, size, verifier);
        let bad = picked
            .iter()
            .find(|picked| verifier.check(self.shard, self.stamp.ts, digest, picked).is_err());
        let Some(seat) = bad.map(|signature| signature.seat) else {
            return (picked.len() == size).then(|| picked.into_iter().cloned().collect());
        };
        self.said.retain(|it| it.signature.seat != seat);
        self.spoiled[seat.index()] = true;
        None
    }
}
