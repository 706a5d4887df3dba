//! Sees every statement as it is signed, and panics the moment that safety is lost.
//!
//! It does not wait for anyone to assemble evidence. Faulty replicas are taken to have signed
//! everything, so an outcome or a seal counts from the instant that it *could* be shown.

mod charters;
mod feed;
mod locality;
mod replay;

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Contradiction, Decision, Digest, Epoch, Header, Part, ReplicaId, Report, SealedIds,
    ShardId, Signed, Stamp, Statement, Timestamp,
};

use crate::trace;
pub use locality::check_locality;
use replay::Observations;
pub use replay::covered;

// The quorums of `docs/protocol.md`, written out again so that a wrong one in the code shows.
const FAST_COMMIT: u32 = 6;
const FAST_ABORT: u32 = 4;
const JUSTIFIES_COMMIT: u32 = 4;
const JUSTIFIES_ABORT: u32 = 2;
const DECIDING_ACKS: u32 = 5;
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
    /// The outcome that its votes or acks make final, and since when.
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
        let (stamp, decision) = statement.about().expect("it is about a transaction");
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
            let case = &self.cases[&stamp];
            let founded = match statement {
                Statement::Outcome { .. } => self.outcome(&case.header) == Some(decision),
                Statement::Vote { .. } => case.header.touches(signer.shard),
                _ => case.header.log_shard() == signer.shard && self.justified(case, decision),
            };
            assert!(founded, "{signer} had no grounds to sign: {}", trace::statement(&statement));
            self.judge(stamp, now);
        }
        true
    }

    /// How many of a shard's replicas have signed `statement`, or would.
    fn support(&self, case: &Case, shard: ShardId, statement: Statement) -> u32 {
        let said = case.said.iter();
        let signers = said.filter(|(by, said)| by.shard == shard && said.statement == statement);
        signers.fold(self.shard(shard).faulty, |seats, (by, _)| seats | seat_of(*by)).count_ones()
    }

    fn has_votes(&self, case: &Case, decision: Decision, commits: u32, aborts: u32) -> bool {
        let vote = Statement::Vote { stamp: case.header.stamp(), decision };
        let mut votes = case.header.shards().map(|shard| self.support(case, shard, vote));
        match decision {
            Decision::Commit => votes.all(|count| count >= commits),
            Decision::Abort => votes.any(|count| count >= aborts),
        }
    }

    fn justified(&self, case: &Case, decision: Decision) -> bool {
        self.has_votes(case, decision, JUSTIFIES_COMMIT, JUSTIFIES_ABORT)
            || self.outcome(&case.header) == Some(decision)
    }

    fn is_final(&self, case: &Case, decision: Decision) -> bool {
        let decides = |(by, said): &(ReplicaId, Signed)| {
            matches!(said.statement, Statement::Ack { decision: acked, .. } if acked == decision)
                && self.support(case, by.shard, said.statement) >= DECIDING_ACKS
        };
        self.has_votes(case, decision, FAST_COMMIT, FAST_ABORT) || case.said.iter().any(decides)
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
        let previous = self.seal(shard, epoch - 1).map_or(Digest::default(), |seal| seal.digest());
        SealedIds::new(committed.map(|(stamp, _)| stamp.id)).report(shard, epoch, previous)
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
    pub fn is_committed(&self) -> bool {
        matches!(self.decided, Some((Decision::Commit, _)))
    }

    pub fn statements(&self) -> impl DoubleEndedIterator<Item = (ReplicaId, &Statement)> {
        self.said.iter().map(|(by, said)| (*by, &said.statement))
    }
}
