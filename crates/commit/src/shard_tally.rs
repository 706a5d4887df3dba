//! What one shard has signed about one transaction.
//!
//! A signature is kept unverified until a certificate needs it, and [`ShardTally::certify`] is its
//! only way out. Each replica has room for a first vote, a late vote, a confirmation, an outcome and
//! a receipt.

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Contradiction, Decision, Header, Mac, Party, Poll, Receipt, ReplicaId, Seat, ShardId,
    Signature, Signed, Stamp, Statement, Strength, Tally, Verifier, View, VoteKind, Votes,
};

/// A statement about the transaction at hand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Word {
    Vote(VoteKind),
    Confirm(View, Decision),
    Outcome(Decision),
}

const SLOW_VOTE: Word = Word::Vote(VoteKind::Slow);

impl Word {
    pub fn of(statement: Statement, about: Stamp) -> Option<Word> {
        let word = match statement {
            Statement::Confirm { view, decision, .. } => Word::Confirm(view, decision),
            Statement::Outcome { decision, .. } => Word::Outcome(decision),
            _ => Word::Vote(statement.vote_kind()?),
        };
        (statement.stamp() == Some(about)).then_some(word)
    }

    pub fn statement(self, stamp: Stamp) -> Statement {
        match self {
            Word::Vote(kind) => kind.statement(stamp),
            Word::Confirm(view, decision) => Statement::Confirm { stamp, view, decision },
            Word::Outcome(decision) => Statement::Outcome { stamp, decision },
        }
    }

    /// Whether the two take the same room. Only a late vote has room beside an abort.
    fn is_of_a_kind_with(self, other: Word) -> bool {
        let is_late =
            [[self, other], [other, self]].contains(&[Word::Vote(VoteKind::Abort), SLOW_VOTE]);
        std::mem::discriminant(&self) == std::mem::discriminant(&other) && !is_late
    }
}

/// A set of signatures that a shard may be able to supply.
#[derive(Clone, Copy)]
pub(crate) enum Quorum {
    /// Just enough votes to give a decision the shard's support.
    Votes(Decision, Strength),
    /// Every commit vote that there is.
    Commits,
    /// This many on one word.
    Of(Word, usize),
}

struct Said {
    word: Word,
    signature: Signature,
    /// For a vote or a confirmation, one for each replica that the transaction touches.
    macs: Vec<Mac>,
    /// Its sender has lately passed on a bad signature, or made bad MACs.
    suspect: bool,
}

impl Said {
    fn vote(&self) -> Option<(Seat, VoteKind)> {
        match self.word {
            Word::Vote(kind) => Some((self.signature.seat, kind)),
            _ => None,
        }
    }
}

pub(crate) struct ShardTally {
    pub shard: ShardId,
    header: Header,
    said: Vec<Said>,
    /// Seats that sent something bad, and are not heard until they are asked again.
    spoiled: [bool; REPLICAS],
    /// Suspects cost a verification each, so they count only once the others have had their time.
    counts_suspects: bool,
    offered: Vec<(Seat, Box<Receipt>)>,
    receipt: Option<(Decision, Box<Receipt>)>,
}

impl ShardTally {
    pub fn new(shard: ShardId, header: Header) -> ShardTally {
        let said = Vec::with_capacity(REPLICAS);
        let (spoiled, counts_suspects, offered, receipt) = Default::default();
        ShardTally { shard, header, said, spoiled, counts_suspects, offered, receipt }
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
        if self.spoiled[seat.index()] {
            return None;
        }
        let new = Said { word, signature, macs, suspect };
        let is_rival =
            |old: &&mut Said| old.signature.seat == seat && old.word.is_of_a_kind_with(word);
        let Some(old) = self.said.iter_mut().find(is_rival) else {
            self.said.push(new);
            return None;
        };
        match (old.word, word) {
            (Word::Confirm(old_view, _), Word::Confirm(view, _)) if view > old_view => *old = new,
            _ if old.word == word => {}
            _ => {
                let [first, second] = [&*old, &new].map(|said| Signed {
                    statement: said.word.statement(self.header.stamp()),
                    signature: said.signature.clone(),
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
                verifier.expect(sender, self.shard, self.header.ts(), signature);
            }
            self.offered.push((seat, receipt));
        }
    }

    pub fn check_receipts(&mut self, verifier: &mut Verifier) {
        for (seat, receipt) in std::mem::take(&mut self.offered) {
            match receipt.verify(&self.header, verifier) {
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
        self.said.iter().filter(|said| self.counts_suspects || !said.suspect)
    }

    /// How many seats seem to have signed `word`.
    pub fn count(&self, word: Word) -> usize {
        self.counted().filter(|said| said.word == word).count()
    }

    /// The votes that seats seem to have cast.
    pub fn poll(&self) -> Poll {
        Poll::new(&self.header, self.counted().filter_map(Said::vote))
    }

    /// Whether the first vote of `seat` was to commit.
    pub fn voted_commit(&self, seat: Seat) -> bool {
        self.counted().any(|said| said.vote() == Some((seat, VoteKind::Fast)))
    }

    pub fn confirmations(&self) -> Tally<(View, Decision)> {
        let confirmation = |said: &Said| match said.word {
            Word::Confirm(view, decision) => Some((said.signature.seat, (view, decision))),
            _ => None,
        };
        self.counted().filter_map(confirmation).collect()
    }

    /// Whether a first vote may still come from `seat`.
    pub fn lacks_vote(&self, seat: Seat) -> bool {
        !self.spoiled[seat.index()]
            && !self.said.iter().filter_map(Said::vote).any(|(by, _)| by == seat)
    }

    /// Every MAC on `word` for the recipient at this place among the transaction's replicas. Only
    /// the recipient can tell which are good.
    pub fn macs(&self, word: Word, recipient: usize) -> impl Iterator<Item = (ReplicaId, Mac)> {
        let said = self.counted().filter(move |said| said.word == word);
        said.map(move |said| (self.shard.replica(said.signature.seat), said.macs[recipient]))
    }

    /// The signatures for `quorum` that are cheapest to verify, if there are enough.
    fn pick(&self, quorum: Quorum, verifier: &Verifier) -> Option<Vec<&Said>> {
        let (first, slow) = match quorum {
            Quorum::Votes(Decision::Abort, _) => (Word::Vote(VoteKind::Abort), None),
            Quorum::Votes(Decision::Commit, _) | Quorum::Commits => {
                (Word::Vote(VoteKind::Fast), Some(SLOW_VOTE))
            }
            Quorum::Of(word, _) => (word, None),
        };
        let mut picked = Vec::with_capacity(REPLICAS);
        picked.extend(self.counted().filter(|it| it.word == first || Some(it.word) == slow));
        let suffice = |some: &[&Said]| match quorum {
            Quorum::Votes(decision, strength) => {
                let kinds = some.iter().filter_map(|said| said.vote());
                Poll::new(&self.header, kinds).supports(decision, strength)
            }
            Quorum::Commits => some.len() == picked.len(),
            Quorum::Of(_, size) => some.len() >= size,
        };
        let mut chosen = picked.clone();
        if !chosen.is_empty() && (slow.is_some() || suffice(&chosen[1..])) {
            chosen.sort_by_cached_key(|Said { word, signature, .. }| {
                let is_known = verifier.knows(self.shard, self.header.ts(), signature);
                (*word != first, !is_known, verifier.distrusts(self.sender(signature.seat)))
            });
        }
        let size = (1..=chosen.len()).find(|size| suffice(&chosen[..*size]))?;
        chosen.truncate(size);
        Some(chosen)
    }

    /// Queues for the verifier's next batch what [`certify`](Self::certify) will check.
    pub fn expect(&self, quorum: Quorum, verifier: &mut Verifier) {
        for Said { signature, .. } in self.pick(quorum, verifier).into_iter().flatten() {
            verifier.expect(self.sender(signature.seat), self.shard, self.header.ts(), signature);
        }
    }

    /// Verified signatures for `quorum`, with any late votes apart. If it meets a bad one it returns
    /// nothing, and forgets all that the sender has said.
    pub fn certify(&mut self, quorum: Quorum, verifier: &mut Verifier) -> Option<Votes> {
        let (picked, stamp) = (self.pick(quorum, verifier)?, self.header.stamp());
        let bad = picked.chunk_by(|a, b| a.word == b.word).find_map(|alike| {
            let digest = alike[0].word.statement(stamp).digest();
            alike
                .iter()
                .find(|it| verifier.check(self.shard, stamp.ts, digest, &it.signature).is_err())
        });
        let Some(seat) = bad.map(|said| said.signature.seat) else {
            let [first, slow] = [false, true].map(|is_slow| {
                let alike = picked.iter().filter(|said| (said.word == SLOW_VOTE) == is_slow);
                alike.map(|said| said.signature.clone()).collect()
            });
            return Some(Votes { first, slow });
        };
        self.said.retain(|said| said.signature.seat != seat);
        self.spoiled[seat.index()] = true;
        None
    }
}
