//! What the stopped replicas of one shard have logged since their stores' seals, taken together.
//!
//! While a shard cannot seal, a replica that missed a commit does not learn of it. So no one log need be whole. But
//! three honest replicas hold each saved transaction, so any five logs have it twice.
//!
//! An author may hold a proof of which no replica has logged the outcome. Each that acked has logged the certificate,
//! though, and no later round with the other answer can have one. So the newest certificates give the verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::quorum::{RESPONSIVE, VOUCH};
use ledgerline_protocol::{
    Charter, Decision, Digest, Epoch, Header, Part, ReplicaId, Report, Round, Seal, SealedIds,
    Seat, ShardId, Stamp, Timestamp, Verifier, decode_stored,
};

use super::{Flaw, SealedCopy};
use crate::io::{Name, Store, WalRecord};

/// One replica's. It is a file, and never a message. Only its claims take trust.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Tail {
    replica: ReplicaId,
    /// Its store has all that committed before this.
    from: Timestamp,
    newest_seal: Option<Seal>,
    /// Of every seal that it has, so that a peer whose store is older can tell whether it lacks anything.
    reports: Vec<Report>,
    /// A replica may ack a part that it has never seen.
    headless: BTreeMap<Stamp, Claims>,
    logged: BTreeMap<Stamp, Logged<Claims>>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Logged<Said> {
    header: Header,
    part: Option<Arc<Part>>,
    said: Said,
}

/// What one replica says that it has logged of a transaction.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Claims {
    /// The round of its newest certificate.
    certified: Option<Round>,
    outcome: Option<Decision>,
}

impl Tail {
    pub fn new(replica: ReplicaId, copy: &SealedCopy<impl Store>) -> Result<Tail, Flaw> {
        let (newest_seal, reports, headless, logged) = Default::default();
        let mut tail = Tail { replica, from: copy.as_of(), newest_seal, reports, headless, logged };
        copy.seals().try_for_each(|seal| seal.map(|seal| tail.keep_seal(seal)))?;
        Ok(tail)
    }

    /// Takes the log's next record.
    pub fn replay(&mut self, record: &[u8]) -> Result<(), Flaw> {
        match decode_stored(record).map_err(|_| Flaw::Undecodable)? {
            WalRecord::Sealed(seal) => self.keep_seal(seal),
            WalRecord::Transaction { name, part, fact, .. } if name.stamp().ts >= self.from => {
                let stamp = name.stamp();
                if let Name::Header(header) = name {
                    let said = self.headless.remove(&stamp).unwrap_or_default();
                    self.logged.entry(stamp).or_insert(Logged { header, part: None, said });
                }
                let said = match self.logged.get_mut(&stamp) {
                    Some(logged) => {
                        logged.part = part.or(logged.part.take());
                        &mut logged.said
                    }
                    None => self.headless.entry(stamp).or_default(),
                };
                said.certified = said.certified.max(fact.certified());
                said.outcome = fact.decision().or(said.outcome);
            }
            _ => {}
        }
        Ok(())
    }

    fn keep_seal(&mut self, seal: Seal) {
        self.reports.push(seal.report);
        if self.newest_seal.as_ref().is_none_or(|it| it.report.epoch < seal.report.epoch) {
            self.newest_seal = Some(seal);
        }
    }
}

/// A transaction, with the outcomes that seats say they have logged. Tails are not signed, so one in another's name
/// adds a word, and takes none away.
type Merged = Logged<Vec<(Seat, Decision)>>;

pub struct Tails {
    pub(super) shard: ShardId,
    seats: BTreeSet<Seat>,
    /// Of the newest seal.
    newest: Option<Report>,
    /// By their digests. Only those that `newest` leads back to are believed.
    reports: BTreeMap<Digest, Report>,
    logged: BTreeMap<Stamp, Merged>,
    /// The rounds that seats say have had a certificate.
    certified: BTreeMap<Stamp, Vec<(Seat, Round)>>,
}

/// The transactions after a store's seal, in serial order.
#[derive(Default)]
pub(super) struct Unsealed {
    pub committed: Vec<(Header, Arc<Part>)>,
    /// The author may hold a proof.
    pub undecided: Vec<(Header, Arc<Part>)>,
    /// Those of the undecided to which this shard has said yes, if it has said anything.
    pub accepted: Vec<Header>,
}

impl Tails {
    pub fn new(shard: ShardId) -> Tails {
        let (seats, newest, reports, logged, certified) = Default::default();
        Tails { shard, seats, newest, reports, logged, certified }
    }

    /// A seat counts once, however many tails bear its name.
    pub fn add(&mut self, tail: Tail, verifier: &mut Verifier) -> Result<(), Flaw> {
        let (charter, ReplicaId { shard, seat }) = (verifier.charter().clone(), tail.replica);
        let seal = tail.newest_seal.and_then(|seal| seal.verify(verifier).ok());
        let report = seal.ok_or(Flaw::FalseTail)?.report;
        let is_named = |it: &Logged<_>| it.part.iter().all(|part| it.header.names(shard, part));
        if shard != self.shard
            || report.shard != charter.sealer(shard, report.epoch)
            || !tail.logged.values().all(is_named)
        {
            return Err(Flaw::FalseTail);
        }
        self.seats.insert(seat);
        self.newest = self.newest.into_iter().chain([report]).max_by_key(|it| it.epoch);
        self.reports.extend(tail.reports.into_iter().map(|it| (it.digest(), it)));
        let with_headers = tail.logged.values().map(|it| (it.header.stamp(), it.said));
        for (stamp, said) in with_headers.chain(tail.headless) {
            let seats = self.certified.entry(stamp).or_default();
            seats.extend(said.certified.map(|round| (seat, round)));
        }
        for Logged { header, part, said: Claims { outcome, .. } } in tail.logged.into_values() {
            let blank = || Logged { header: header.clone(), part: None, said: Vec::new() };
            let merged = self.logged.entry(header.stamp()).or_insert_with(blank);
            merged.part = merged.part.take().or(part);
            let word = outcome.map(|it| (seat, it)).filter(|it| !merged.said.contains(it));
            merged.said.extend(word);
        }
        Ok(())
    }

    /// How many replicas' logs it has.
    pub fn count(&self) -> usize {
        self.seats.len()
    }

    pub(super) fn sealed(&self) -> Epoch {
        self.newest.map(|it| it.epoch).unwrap_or_default()
    }

    /// A seal decides what it covers, and two replicas' word the rest.
    pub(super) fn after(&self, applied: Epoch, charter: &Charter) -> Result<Unsealed, Flaw> {
        let (under_seals, mut unsealed) =
            (self.under_seals(applied, charter)?, Unsealed::default());
        for (stamp, logged) in self.logged.range(first_after(applied, charter)..) {
            let is_sealed = charter.epoch_of(stamp.ts) <= self.sealed();
            let whole = logged.part.clone().map(|part| (logged.header.clone(), part));
            if under_seals.contains(stamp) || !is_sealed && self.vouch(logged, Decision::Commit) {
                unsealed.committed.push(whole.ok_or(Flaw::PartMissing)?);
            } else if !is_sealed && !self.vouch(logged, Decision::Abort) {
                let is_accepted = self.is_accepted(stamp);
                if is_accepted && logged.header.shards().len() == 1 {
                    unsealed.committed.push(whole.ok_or(Flaw::PartMissing)?);
                } else {
                    unsealed.accepted.extend(is_accepted.then(|| logged.header.clone()));
                    unsealed.undecided.extend(whole);
                }
            }
        }
        Ok(unsealed)
    }

    /// True if the shard's verdict was yes, and false if it was no. If it had none, this is true only of a part that has
    /// had four yes votes, and so may still commit. Fewer logs than five could miss a verdict.
    fn is_accepted(&self, stamp: &Stamp) -> bool {
        let claims = self.certified.get(stamp).map_or(&[][..], Vec::as_slice);
        let newest_vouched = |decision| {
            let alike =
                claims.iter().filter(move |(_, round)| Decision::of_round(*round) == decision);
            let is_vouched = |round: &Round| {
                let seats = alike.clone().filter(|it| it.1 >= *round).map(|(seat, _)| seat);
                BTreeSet::from_iter(seats).len() >= VOUCH
            };
            alike.clone().map(|(_, round)| *round).filter(is_vouched).max()
        };
        self.count() >= RESPONSIVE
            && newest_vouched(Decision::Commit) > newest_vouched(Decision::Abort)
    }

    /// An operator believes its own log, if that is all that it has.
    fn vouch(&self, logged: &Merged, decision: Decision) -> bool {
        logged.said.iter().filter(|(_, it)| *it == decision).count() >= VOUCH.min(self.count())
    }

    /// What has committed in the sealed epochs after `applied`.
    fn under_seals(&self, applied: Epoch, charter: &Charter) -> Result<BTreeSet<Stamp>, Flaw> {
        let (mut stamps, mut next) = (BTreeSet::new(), self.newest.as_ref());
        for epoch in (applied.0 + 1..=self.sealed().0).rev().map(Epoch) {
            let report = next.ok_or(Flaw::Behind(epoch))?;
            let by_word_of = |seat: Option<&Seat>| {
                let all =
                    self.logged.range(first_after(epoch - 1, charter)..first_after(epoch, charter));
                let commits = all.filter(|(_, logged)| match seat {
                    Some(seat) => logged.said.contains(&(*seat, Decision::Commit)),
                    None => self.vouch(logged, Decision::Commit),
                });
                Vec::from_iter(commits.map(|(stamp, _)| *stamp))
            };
            let mut lists = [None].into_iter().chain(self.seats.iter().map(Some)).map(by_word_of);
            let sealed =
                lists.find(|list| SealedIds::new(list.iter().map(|it| it.id)).matches(report));
            stamps.extend(sealed.ok_or(Flaw::Behind(epoch))?);
            next = self.reports.get(&report.previous);
        }
        Ok(stamps)
    }
}

fn first_after(epoch: Epoch, charter: &Charter) -> Stamp {
    Stamp { ts: charter.end_of(epoch), ..Stamp::default() }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Draft, Submission, Write, encode};
    use ledgerline_samples::{INSURER, build, charter, receipt, replica, verifier};

    use super::*;
    use crate::safety::rounds::Rounds;
    use crate::safety::txn_state::Fact;

    fn writing_in(regions: &[&str]) -> Submission {
        let mut draft = Draft::default();
        for region in regions {
            draft.writes.insert(format!("note/{region}/m0/1").into(), Write::Put("saved".into()));
        }
        build(INSURER, &draft)
    }

    /// Each seat has logged the certificate of its round, if it has one, and no outcome. Only the last holds the part.
    fn after_logs(submission: &Submission, rounds: &[Option<Round>]) -> Unsealed {
        let (header, shard) = (&submission.header, ShardId(0));
        let seal = receipt(header, shard, Decision::Abort).seal;
        let mut tails = Tails::new(shard);
        for (seat, round) in (0..).zip(rounds) {
            let (from, reports, headless, logged) = Default::default();
            let (replica, newest_seal) = (replica(0, seat), Some(seal.clone()));
            let mut tail = Tail { replica, from, newest_seal, reports, headless, logged };
            let mut log = |name, part, fact| {
                let record = WalRecord::Transaction { name, part, fact, cited: None };
                tail.replay(&encode(&record)).unwrap();
            };
            let mut state = Rounds::default();
            if round.is_some_and(|it| state.certify(it)) {
                log(Name::Stamp(header.stamp()), None, Fact::rounds(state));
            }
            if seat as usize == rounds.len() - 1 {
                let part = submission.parts.first().map(|(_, part)| part.clone());
                log(Name::Header(header.clone()), part, Fact::HELD);
            }
            tails.add(tail, &mut verifier()).unwrap();
        }
        // As if that seal were of an earlier epoch.
        tails.newest = None;
        tails.after(Epoch(0), charter()).unwrap()
    }

    /// Four have acked the round of the verdict, and no later round with the other answer has a certificate. Of those
    /// four, one may have given no tail, and one may lie.
    #[test]
    fn five_logs_give_the_verdict_that_none_of_them_has_learned() {
        let submission = writing_in(&["r0"]);
        let any = || [None].into_iter().chain((0..6).map(Some));
        for (verdict, liar) in (0..3).flat_map(|verdict| any().map(move |liar| (verdict, liar))) {
            let is_possible =
                |it: &Option<Round>| it.is_none_or(|it| it <= verdict || it % 2 == verdict % 2);
            for other in any().filter(is_possible) {
                for later in [verdict, verdict + 2] {
                    let logs = [liar, other, other, Some(later), Some(verdict)];
                    let Unsealed { committed, accepted, .. } = after_logs(&submission, &logs);
                    assert_eq!(committed.len(), usize::from(verdict % 2 == 0), "{logs:?}");
                    assert!(accepted.is_empty());
                }
            }
        }
    }

    #[test]
    fn a_liar_or_too_few_logs_commit_nothing() {
        for logs in [&[Some(0), None, None, None, None][..], &[Some(0); 4]] {
            let Unsealed { committed, undecided, .. } = after_logs(&writing_in(&["r0"]), logs);
            assert_eq!((committed.len(), undecided.len()), (0, 1));
        }
    }

    #[test]
    fn one_shards_yes_does_not_decide_a_transaction_of_two() {
        let Unsealed { committed, undecided, accepted } =
            after_logs(&writing_in(&["r0", "r1"]), &[Some(0); 5]);
        assert_eq!([committed.len(), undecided.len(), accepted.len()], [0, 1, 1]);
    }
}
