//! Sees every statement as it is signed, and panics the moment that safety is lost.
//!
//! It does not wait for anyone to assemble evidence. Faulty replicas are taken to have signed
//! everything, so an outcome or a seal counts from the instant that it *could* be shown.

mod charters;
mod feed;
mod locality;
mod replay;
mod trade;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Contradiction, Decision, Digest, Epoch, Header, Part, Past, ReplicaId, Report,
    SealedIds, ShardId, Signed, Stamp, Statement, Timestamp, View, VoteKind,
};

use crate::trace;
pub use locality::check_locality;
use replay::Observations;
pub use replay::covered;

// The quorums of `docs/protocol.md`, written out again so that a wrong one in the code shows.
const FAST_COMMIT: u32 = 6;
const FAST_ABORT: u32 = 5;
const JUSTIFIES_COMMIT: u32 = 4;
const JUSTIFIES_ABORT: u32 = 2;
const CONFIRMING_ACKS: u32 = 4;
const DECIDING_CONFIRMATIONS: u32 = 4;
const SEALING_REPORTS: u32 = 4;

/// A bit for each seat of a shard.
type Seats = u8;

fn seat_of(replica: ReplicaId) -> Seats {
    1 << replica.seat.index()
}

/// All that is known of one transaction.
pub struct Case {
    pub header: Header,
    pub parts: BTreeMap<ShardId, Arc<Part>>,
    /// When anyone first sent it.
    pub began: Timestamp,
    /// The outcome that its votes or confirmations make final, and since when.
    pub decided: Option<(Decision, Timestamp)>,
    said: Vec<(ReplicaId, Signed)>,
}

#[derive(Default)]
struct Shard {
    faulty: Seats,
    reports: BTreeMap<Epoch, Vec<(Report, Seats)>>,
    /// From epoch 1 on.
    seals: Vec<Report>,
}

pub struct Auditor {
    charter: Arc<Charter>,
    shards: Vec<Shard>,
    cases: BTreeMap<Stamp, Case>,
    statements: BTreeMap<ReplicaId, Vec<Signed>>,
    observations: Observations,
}

impl Auditor {
    pub fn new(charter: Arc<Charter>) -> Auditor {
        let shards = charter.shards().map(|_| Shard::default()).collect();
        let (cases, statements, observations) = Default::default();
        Auditor { charter, shards, cases, statements, observations }
    }

    fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[usize::from(shard.0)]
    }

    fn shard_mut(&mut self, shard: ShardId) -> &mut Shard {
        &mut self.shards[usize::from(shard.0)]
    }

    pub fn is_faulty(&self, replica: ReplicaId) -> bool {
        self.shard(replica.shard).faulty & seat_of(replica) != 0
    }

    pub fn count_as_faulty(&mut self, replica: ReplicaId, now: Timestamp) {
        let shard = self.shard_mut(replica.shard);
        shard.faulty |= seat_of(replica);
        assert_eq!(shard.faulty.count_ones(), 1, "a shard tolerates one faulty replica");
        let epochs: Vec<Epoch> = shard.reports.keys().copied().collect();
        for stamp in self.cases.keys().copied().collect::<Vec<_>>() {
            self.judge(stamp, now);
        }
        epochs.into_iter().for_each(|epoch| self.judge_reports(replica.shard, epoch));
    }

    pub fn learn_header(&mut self, header: &Header, now: Timestamp) {
        self.cases.entry(header.stamp()).or_insert_with(|| {
            let (parts, decided, said) = Default::default();
            Case { header: header.clone(), parts, began: now, decided, said }
        });
    }

    pub fn learn_part(
        &mut self,
        header: &Header,
        shard: ShardId,
        part: &Arc<Part>,
        now: Timestamp,
    ) {
        self.learn_header(header, now);
        let parts = &mut self.cases.get_mut(&header.stamp()).expect("just learned").parts;
        if !parts.contains_key(&shard) && header.names(shard, part) {
            parts.insert(shard, part.clone());
        }
    }

    /// Takes note of what a replica's honest instance has signed. Returns whether it is news.
    pub fn signed(&mut self, signer: ReplicaId, signed: &Signed, now: Timestamp) -> bool {
        let is_news = match signed.statement {
            Statement::Report(report) => self.reported(signer, report),
            Statement::Position(_) => {
                let mut earlier = self.statements(signer).iter().rev();
                let last = earlier.find(|said| matches!(said.statement, Statement::Position(_)));
                last.is_none_or(|last| last.statement != signed.statement)
            }
            _ => self.said(signer, signed, now),
        };
        if is_news {
            self.statements.entry(signer).or_default().push(signed.clone());
        }
        is_news
    }

    fn said(&mut self, signer: ReplicaId, signed: &Signed, now: Timestamp) -> bool {
        let (statement, honest) = (signed.statement, !self.is_faulty(signer));
        let stamp = statement.stamp().expect("it is about a transaction");
        let Some(case) = self.cases.get_mut(&stamp) else {
            assert!(!honest, "{signer} signed {statement:?}, which no one had asked about");
            return false;
        };
        for (_, earlier) in case.said.iter().filter(|(by, _)| *by == signer) {
            if earlier.statement == statement {
                return false;
            }
            assert!(
                !honest || Contradiction::between(signer.shard, earlier, signed).is_none(),
                "{signer} contradicts itself: {}, and now {}",
                trace::statement(&earlier.statement),
                trace::statement(&statement)
            );
        }
        case.said.push((signer, signed.clone()));
        if honest {
            let founded = self.is_founded(&self.cases[&stamp], signer, statement);
            assert!(founded, "{signer} had no grounds to sign: {}", trace::statement(&statement));
            self.judge(stamp, now);
        }
        true
    }

    /// Whether an honest replica could have had reason to sign this.
    fn is_founded(&self, case: &Case, signer: ReplicaId, statement: Statement) -> bool {
        match statement {
            Statement::Outcome { decision, .. } => self.outcome(&case.header) == Some(decision),
            Statement::Vote { .. } | Statement::SlowVote { .. } => {
                case.header.touches(signer.shard)
            }
            _ if case.header.log_shard() != signer.shard => false,
            Statement::Ack { decision, .. } => self.justified(case, decision),
            Statement::Confirm { stamp, view, decision } => {
                let ack = Statement::Ack { stamp, view, decision };
                self.support(case, signer.shard, &[ack]) >= CONFIRMING_ACKS
            }
            Statement::ViewChange { view, past, .. } => {
                let names = |it| past.acked.of(it).is_some() || past.confirmed.of(it).is_some();
                let mut named =
                    [Decision::Commit, Decision::Abort].into_iter().filter(|it| names(*it));
                named.all(|it| self.justified(case, it)) && case.is_owned_up_to(signer, view, past)
            }
            Statement::Report(_) | Statement::Position(_) => false,
        }
    }

    /// How many of a shard's replicas have signed any of `statements`, or would.
    fn support(&self, case: &Case, shard: ShardId, statements: &[Statement]) -> u32 {
        let said = case.statements();
        let signers = said.filter(|(by, said)| by.shard == shard && statements.contains(said));
        signers.fold(self.shard(shard).faulty, |seats, (by, _)| seats | seat_of(by)).count_ones()
    }

    /// For each touched shard, how many have cast any of `kinds`.
    fn votes(&self, case: &Case, kinds: &[VoteKind]) -> Vec<u32> {
        let counts = |kind: &&VoteKind| **kind != VoteKind::Slow || !case.header.changes_charter();
        let votes = kinds.iter().filter(counts).map(|it| it.statement(case.header.stamp()));
        let votes = Vec::from_iter(votes);
        case.header.shards().map(|shard| self.support(case, shard, &votes)).collect()
    }

    fn justified(&self, case: &Case, decision: Decision) -> bool {
        let votes = |kinds: &[VoteKind]| self.votes(case, kinds).into_iter();
        let is_backed = match decision {
            Decision::Commit => {
                votes(&[VoteKind::Fast, VoteKind::Slow]).all(|n| n >= JUSTIFIES_COMMIT)
            }
            Decision::Abort if case.header.changes_charter() => {
                votes(&[VoteKind::Abort]).any(|n| n > 0)
            }
            Decision::Abort => votes(&[VoteKind::Abort]).any(|n| n >= JUSTIFIES_ABORT),
        };
        is_backed || self.outcome(&case.header) == Some(decision)
    }

    fn is_final(&self, case: &Case, decision: Decision) -> bool {
        let mut votes = self.votes(case, &[VoteKind::first(decision)]).into_iter();
        let is_fast = match decision {
            Decision::Commit => votes.all(|n| n >= FAST_COMMIT) && !case.header.changes_charter(),
            Decision::Abort => votes.any(|n| n >= FAST_ABORT),
        };
        let decides = |(by, said): (ReplicaId, &Statement)| {
            matches!(said, Statement::Confirm { decision: confirmed, .. } if *confirmed == decision)
                && self.support(case, by.shard, &[*said]) >= DECIDING_CONFIRMATIONS
        };
        is_fast || case.statements().any(decides)
    }

    fn judge(&mut self, stamp: Stamp, now: Timestamp) {
        for decision in [Decision::Commit, Decision::Abort] {
            let case = &self.cases[&stamp];
            let is_news = case.decided.is_none_or(|(decided, _)| decided != decision);
            if is_news && case.header.check(&self.charter).is_ok() && self.is_final(case, decision)
            {
                if let Some(earlier) = self.outcome(&case.header) {
                    assert_eq!(earlier, decision, "{} has two outcomes", trace::stamp(stamp));
                }
                self.cases.get_mut(&stamp).expect("just read").decided = Some((decision, now));
            }
        }
    }

    fn reported(&mut self, signer: ReplicaId, report: Report) -> bool {
        let reports = self.shard_mut(signer.shard).reports.entry(report.epoch).or_default();
        match reports.iter_mut().find(|(known, _)| *known == report) {
            Some((_, seats)) if *seats & seat_of(signer) != 0 => return false,
            Some((_, seats)) => *seats |= seat_of(signer),
            None => reports.push((report, seat_of(signer))),
        }
        self.judge_reports(signer.shard, report.epoch);
        true
    }

    /// Any report that could be a seal must name exactly what has committed, as must its chain.
    fn judge_reports(&mut self, id: ShardId, epoch: Epoch) {
        let shard = self.shard(id);
        let sealable = shard.reports[&epoch]
            .iter()
            .filter(|(_, seats)| (seats | shard.faulty).count_ones() >= SEALING_REPORTS);
        for report in sealable.map(|(report, _)| *report).collect::<Vec<_>>() {
            while self.sealed(id) < epoch {
                let next = self.true_report(id, self.sealed(id) + 1);
                self.shard_mut(id).seals.push(next);
            }
            assert_eq!(Some(report), self.seal(id, epoch), "a seal is not the committed set");
        }
    }

    fn true_report(&self, shard: ShardId, epoch: Epoch) -> Report {
        let first_stamp_after =
            |epoch| Stamp { ts: self.charter.end_of(epoch), ..Stamp::default() };
        let cases = self.cases.range(first_stamp_after(epoch - 1)..first_stamp_after(epoch));
        let committed = cases.filter(|(_, case)| case.is_committed() && case.header.touches(shard));
        let ids = SealedIds::new(committed.map(|(stamp, _)| stamp.id));
        // A wrong history shows in the store of whoever copies the epoch. Here it need only be one.
        let mut reports = self.shard(shard).reports.get(&epoch).into_iter().flatten();
        let first = reports.find(|(report, _)| report.count > 0 && ids.matches(report));
        let history = first.map_or(Digest::default(), |(report, _)| report.history);
        let on_ids = self.seal(shard, epoch - 1).map(|last| ids.report_after(&last));
        Report { history, ..on_ids.unwrap_or(ids.report(shard, epoch, Digest::default())) }
    }

    /// The newest epoch of `shard` whose seal could be shown.
    pub fn sealed(&self, shard: ShardId) -> Epoch {
        Epoch(self.shard(shard).seals.len() as u64)
    }

    pub fn seal(&self, shard: ShardId, epoch: Epoch) -> Option<Report> {
        self.shard(shard).seals.get(usize::try_from(epoch.0).ok()?.checked_sub(1)?).copied()
    }

    /// The outcome that could be shown by now.
    pub fn outcome(&self, header: &Header) -> Option<Decision> {
        header.check(&self.charter).ok()?;
        // If it is ever seen to commit, `judge` finds two outcomes.
        if header.charter() < self.charter.at(header.ts()).version() {
            return Some(Decision::Abort);
        }
        let decided = self.cases.get(&header.stamp()).and_then(|case| case.decided);
        let epoch = self.charter.epoch_of(header.ts());
        let sealed = || header.shards().any(|shard| self.sealed(shard) >= epoch);
        decided.map(|(decision, _)| decision).or_else(|| sealed().then_some(Decision::Abort))
    }

    pub fn statements(&self, signer: ReplicaId) -> &[Signed] {
        self.statements.get(&signer).map_or(&[], Vec::as_slice)
    }

    pub fn case(&self, header: &Header) -> Option<&Case> {
        self.cases.get(&header.stamp())
    }

    /// In the serial order.
    pub fn cases(&self) -> impl DoubleEndedIterator<Item = &Case> {
        self.cases.values()
    }
}

impl Case {
    /// Whether a view change tells of all that its signer acked and confirmed before that view.
    fn is_owned_up_to(&self, signer: ReplicaId, entered: View, past: Past) -> bool {
        self.statements().filter(|(by, _)| *by == signer).all(|(_, said)| match *said {
            Statement::Ack { view, decision, .. } if view < entered => {
                past.acked.of(decision) >= Some(view)
            }
            Statement::Confirm { view, decision, .. } if view < entered => {
                past.confirmed.of(decision) >= Some(view)
            }
            _ => true,
        })
    }

    pub fn is_committed(&self) -> bool {
        matches!(self.decided, Some((Decision::Commit, _)))
    }

    pub fn statements(&self) -> impl DoubleEndedIterator<Item = (ReplicaId, &Statement)> {
        self.said.iter().map(|(by, said)| (*by, &said.statement))
    }
}
