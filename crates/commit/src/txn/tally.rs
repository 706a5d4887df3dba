//! What one shard has signed about one transaction.
//!
//! Signatures are kept unverified until something rests on them. Each seat has room for its newest
//! ack, an outcome, a verdict and a receipt, so a liar displaces only its own words.

use std::sync::Arc;

use ledgerline_protocol::quorum::{OVERLAP, VOUCH};
use ledgerline_protocol::{
    Contradiction, Decision, Header, Macs, Party, Quorum, Receipt, Relayed, RelayedAck, ReplicaId,
    Round, Seat, ShardId, Signature, Signatures, Signed, Statement, Tally, Verdict, Verifier,
    Viewpoint,
};

/// A replica's signature, from that replica.
pub(super) struct Signing<T> {
    pub word: T,
    pub signature: Signature,
    /// Its sender has lately passed on a bad signature, or made bad MACs.
    pub is_suspect: bool,
}

/// Where a verdict seems to be. Nothing of it is verified.
#[derive(Clone, Copy)]
enum Source {
    Acks(Quorum),
    OfferOf(Seat),
}

pub(super) struct ShardTally {
    pub shard: ShardId,
    header: Header,
    /// Those that are out of step are kept too, since later ones may fit them.
    acks: Tally<Box<Signing<(Round, Macs)>>>,
    outcomes: Tally<Box<Signing<Decision>>>,
    offered_verdicts: Tally<Verdict>,
    offered_receipts: Tally<Box<Receipt>>,
    /// Seats that sent something bad, and are not heard until they are asked again.
    spoiled: Tally<()>,
    /// Whether it makes do with suspects, and with a verdict that only one replica has offered.
    /// Those cost verifications, here or in the other shards, so the rest are given time first.
    is_lenient: bool,
    candidate: Option<(Round, Source)>,
    /// These three are verified.
    verdict: Option<Arc<Verdict>>,
    vouched: Option<(Decision, Signatures)>,
    receipt: Option<(Decision, Box<Receipt>)>,
}

impl ShardTally {
    pub fn new(shard: ShardId, header: Header) -> ShardTally {
        let (acks, outcomes, offered_verdicts, offered_receipts, spoiled) = Default::default();
        let (is_lenient, candidate, verdict, vouched, receipt) = Default::default();
        ShardTally {
            shard,
            header,
            acks,
            outcomes,
            offered_verdicts,
            offered_receipts,
            spoiled,
            is_lenient,
            candidate,
            verdict,
            vouched,
            receipt,
        }
    }

    fn sender(&self, seat: Seat) -> Party {
        Party::Replica(self.shard.replica(seat))
    }

    fn hears(&self, seat: Seat) -> bool {
        self.spoiled.get(seat).is_none()
    }

    /// Of two acks of one round the first is kept, since the second can only know of more starts.
    pub fn add_ack(&mut self, ack: Signing<(Round, Macs)>) {
        let seat = ack.signature.seat;
        if self.hears(seat) && self.acks.get(seat).is_none_or(|old| old.word.0 < ack.word.0) {
            self.acks.insert(seat, Box::new(ack));
        }
    }

    /// Returns what it contradicts, unverified.
    pub fn add_outcome(&mut self, outcome: Signing<Decision>) -> Option<Contradiction> {
        let (seat, stamp) = (outcome.signature.seat, self.header.stamp());
        match self.outcomes.get(seat) {
            Some(old) if old.word != outcome.word => {
                let [first, second] = [&**old, &outcome].map(|it| Signed {
                    statement: Statement::Outcome { stamp, decision: it.word },
                    signature: it.signature.clone(),
                });
                return Contradiction::between(self.shard, &first, &second);
            }
            // It may have started again, and only its later word can then be in step.
            _ if self.hears(seat) => drop(self.outcomes.insert(seat, Box::new(outcome))),
            _ => {}
        }
        None
    }

    pub fn offer_verdict(&mut self, seat: Seat, verdict: Verdict) {
        if self.hears(seat) && self.verdict.is_none() {
            self.offered_verdicts.insert(seat, verdict);
        }
    }

    /// Keeps a receipt for [`check_receipts`](Self::check_receipts), and queues its signatures.
    pub fn offer_receipt(&mut self, seat: Seat, receipt: Box<Receipt>, verifier: &mut Verifier) {
        let is_wanted = self.receipt.is_none()
            && receipt.seal.report.shard == self.shard
            && self.hears(seat)
            && (self.is_lenient || !verifier.distrusts(self.sender(seat)))
            && self.offered_receipts.get(seat).is_none();
        if is_wanted {
            self.expect_from(seat, &receipt.seal.signatures, verifier);
            self.offered_receipts.insert(seat, receipt);
        }
    }

    pub fn check_receipts(&mut self, verifier: &mut Verifier) {
        for seat in Seat::all() {
            if let Some(receipt) = self.offered_receipts.remove(seat)
                && self.receipt.is_none()
            {
                match receipt.verify(&self.header, verifier) {
                    Ok(outcome) => self.receipt = Some((outcome.decision(), receipt)),
                    Err(_) => self.spoil(seat),
                }
            }
        }
    }

    /// A verified receipt, and what it shows.
    pub fn receipt(&self) -> Option<(Decision, &Receipt)> {
        self.receipt.as_ref().map(|(decision, receipt)| (*decision, &**receipt))
    }

    /// Forgets all that a seat has said.
    fn spoil(&mut self, seat: Seat) {
        self.acks.remove(seat);
        self.outcomes.remove(seat);
        self.offered_verdicts.remove(seat);
        self.spoiled.insert(seat, ());
        self.candidate = None;
    }

    /// Gives every seat a fresh hearing.
    pub fn forgive(&mut self) {
        self.spoiled = Tally::default();
        self.relent();
    }

    pub fn relent(&mut self) {
        self.is_lenient = true;
    }

    pub fn is_lenient(&self) -> bool {
        self.is_lenient
    }

    pub fn has_acked(&self, seat: Seat) -> bool {
        self.acks.get(seat).is_some()
    }

    /// What `seat` knew when it acked.
    pub fn viewpoint(&self, seat: Seat) -> Option<&Viewpoint> {
        self.acks.get(seat)?.signature.viewpoint()
    }

    /// Looks for a verdict in what has been said. Says whether only leniency would find one.
    pub fn review(&mut self, verifier: &Verifier) -> bool {
        if self.verdict.is_some() || self.acks.len() < OVERLAP && self.offered_verdicts.is_empty() {
            return false;
        }
        self.candidate = self.find(false, verifier);
        let second_best = self.candidate.is_none().then(|| self.find(true, verifier)).flatten();
        if self.is_lenient {
            self.candidate = self.candidate.or(second_best);
        }
        !self.is_lenient && second_best.is_some()
    }

    fn find(&self, is_lenient: bool, verifier: &Verifier) -> Option<(Round, Source)> {
        let rounds = self.acks.by(|ack| Some(ack.word.0));
        let by_acks = rounds.agreed_by(OVERLAP).and_then(|round| {
            Some((*round, Source::Acks(self.quorum_of_acks(*round, is_lenient)?)))
        });
        by_acks.or_else(|| {
            let is_vouched = self.offered_verdicts.len() >= VOUCH;
            let offers = self.offered_verdicts.iter().filter(|_| is_vouched || is_lenient);
            let (seat, verdict) =
                offers.min_by_key(|(seat, _)| verifier.distrusts(self.sender(*seat)))?;
            Some((verdict.round, Source::OfferOf(seat)))
        })
    }

    fn quorum_of_acks(&self, round: Round, is_lenient: bool) -> Option<Quorum> {
        self.acks.quorum(|ack| {
            let counts = ack.word.0 == round && (is_lenient || !ack.is_suspect);
            ack.signature.viewpoint().filter(|_| counts)
        })
    }

    /// What the shard seemed to have said, at the last [`review`](Self::review).
    pub fn seeming_verdict(&self) -> Option<Decision> {
        let round = self.verdict.as_ref().map(|it| it.round).or(self.candidate.map(|it| it.0));
        round.map(Decision::of_round)
    }

    /// It is verified.
    pub fn verdict(&self) -> Option<&Arc<Verdict>> {
        self.verdict.as_ref()
    }

    fn expect_from(&self, sender: Seat, signatures: &Signatures, verifier: &mut Verifier) {
        for signature in signatures.signatures() {
            verifier.expect(self.sender(sender), self.shard, self.header.ts(), signature);
        }
    }

    fn expect<T>(&self, signing: &Signing<T>, verifier: &mut Verifier) {
        let signature = &signing.signature;
        verifier.expect(self.sender(signature.seat), self.shard, self.header.ts(), signature);
    }

    /// Queues for the verifier's next batch what [`verify_verdict`](Self::verify_verdict) will check.
    pub fn expect_verdict(&self, verifier: &mut Verifier) {
        match self.candidate {
            Some((_, Source::Acks(quorum))) => {
                self.acks.of(quorum).for_each(|ack| self.expect(ack, verifier));
            }
            Some((_, Source::OfferOf(seat))) => {
                let offer = self.offered_verdicts.get(seat).expect("it was found");
                self.expect_from(seat, &offer.acks, verifier);
            }
            None => {}
        }
    }

    /// Says whether the seeming verdict is good. If not, whoever sent the bad piece is spoiled.
    pub fn verify_verdict(&mut self, verifier: &mut Verifier) -> bool {
        let stamp = self.header.stamp();
        let checked = match self.candidate.take() {
            Some((round, Source::Acks(quorum))) => self
                .check(Statement::Ack { stamp, round }, self.acks.of(quorum), verifier)
                .map(|acks| Verdict { round, acks }),
            Some((_, Source::OfferOf(seat))) => {
                let offer = self.offered_verdicts.remove(seat).expect("it was found");
                offer.check(self.shard, stamp, verifier).map(|()| offer).or(Err(seat))
            }
            None => return self.verdict.is_some(),
        };
        self.verdict = checked.map_err(|seat| self.spoil(seat)).ok().map(Arc::new);
        self.verdict.is_some()
    }

    /// The signatures if all are good, and otherwise the seat of one that is not.
    fn check<'a, T: 'a>(
        &self,
        statement: Statement,
        signings: impl Iterator<Item = &'a Box<Signing<T>>>,
        verifier: &mut Verifier,
    ) -> Result<Signatures, Seat> {
        let digest = statement.digest();
        let checked = signings.map(|it| &it.signature).map(|signature| {
            let result = verifier.check(self.shard, self.header.ts(), digest, signature);
            result.map(|()| signature.clone()).or(Err(signature.seat))
        });
        checked.collect()
    }

    fn outcomes_for(&self, decision: Decision) -> impl Iterator<Item = &Box<Signing<Decision>>> {
        self.outcomes.words().filter(move |it| self.counts_for(it, decision))
    }

    fn counts_for(&self, outcome: &Signing<Decision>, decision: Decision) -> bool {
        outcome.word == decision && (self.is_lenient || !outcome.is_suspect)
    }

    /// The outcome that enough replicas seem to have signed to include an honest one.
    pub fn seeming_outcome(&self) -> Option<Decision> {
        Decision::BOTH.into_iter().find(|it| self.outcomes_for(*it).count() >= VOUCH)
    }

    pub fn expect_outcome(&self, decision: Decision, verifier: &mut Verifier) {
        self.outcomes_for(decision).take(VOUCH).for_each(|it| self.expect(it, verifier));
    }

    /// Says whether the seeming outcome is good.
    pub fn verify_outcome(&mut self, decision: Decision, verifier: &mut Verifier) -> bool {
        let statement = Statement::Outcome { stamp: self.header.stamp(), decision };
        let checked = self.check(statement, self.outcomes_for(decision).take(VOUCH), verifier);
        self.vouched = checked.map_err(|seat| self.spoil(seat)).ok().map(|it| (decision, it));
        self.vouched.is_some()
    }

    /// The outcomes that [`verify_outcome`](Self::verify_outcome) found good.
    pub fn vouched(&self) -> Option<&(Decision, Signatures)> {
        self.vouched.as_ref()
    }

    /// A quorum that seems to have signed the commit.
    pub fn quorum_of_commits(&self) -> Option<Quorum> {
        let counts = |it| self.counts_for(it, Decision::Commit);
        self.outcomes.quorum(|it| it.signature.viewpoint().filter(|_| counts(it)))
    }

    pub fn expect_commits(&self, quorum: Quorum, verifier: &mut Verifier) {
        self.outcomes.of(quorum).for_each(|it| self.expect(it, verifier));
    }

    pub fn verify_commits(
        &mut self,
        quorum: Quorum,
        verifier: &mut Verifier,
    ) -> Option<Signatures> {
        let statement =
            Statement::Outcome { stamp: self.header.stamp(), decision: Decision::Commit };
        let checked = self.check(statement, self.outcomes.of(quorum), verifier);
        checked.map_err(|seat| self.spoil(seat)).ok()
    }

    /// Whether the verdict can be passed on under MACs that there is no cause to doubt.
    pub fn can_relay(&self) -> bool {
        self.verdict.as_ref().is_some_and(|it| self.quorum_of_acks(it.round, false).is_some())
    }

    /// Every such MAC for `recipient`, which alone can tell the good ones.
    pub fn relayed(&self, recipient: ReplicaId) -> Option<Relayed> {
        let round = self.verdict.as_ref()?.round;
        let acks = self.acks.iter().filter(|(_, ack)| ack.word.0 == round && !ack.is_suspect);
        let acks = acks.filter_map(|(seat, ack)| {
            let mac = ack.word.1.get(&self.header, self.shard, recipient)?;
            Some(RelayedAck { seat, viewpoint: *ack.signature.viewpoint()?, mac })
        });
        Some(Relayed { shard: self.shard, round, acks: acks.collect() })
    }
}
