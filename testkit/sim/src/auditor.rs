//! Sees every statement as it is signed, and panics the moment that safety is lost.
//!
//! It does not wait for anyone to assemble evidence. Faulty replicas are taken to have signed
//! everything, so a verdict, an outcome or a seal counts from the instant that it *could* be shown.

mod charters;
mod feed;
mod in_step;
mod locality;
mod replay;
mod rounds;
mod starts;
mod trade;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use ledgerline_protocol::{
    Charter, Decision, Digest, Epoch, Header, Part, ReplicaId, Report, Round, SealedIds, Seat,
    ShardId, Signature, Signed, Stamp, Statement, Timestamp,
};

use crate::trace;
use in_step::{QUORUM, in_step, viewpoint};
pub use locality::check_locality;
use replay::Observations;
pub use replay::covered;
use rounds::Said;
pub use rounds::Speaker;
use starts::Starts;

/// All that is known of one transaction.
pub struct Case {
    pub header: Header,
    pub parts: BTreeMap<ShardId, Arc<Part>>,
    /// When anyone first sent it.
    pub began: Timestamp,
    /// The outcome that its shards' verdicts make final, and since when.
    pub decided: Option<(Decision, Timestamp)>,
}

#[derive(Default)]
struct Shard {
    faulty: Option<Seat>,
    reports: BTreeMap<Epoch, Vec<(Report, Vec<Signature>)>>,
    /// From its first epoch on.
    seals: Vec<Report>,
}

pub struct Auditor {
    charter: Arc<Charter>,
    shards: Vec<Shard>,
    cases: BTreeMap<Stamp, Case>,
    /// A replica may vote on a stamp whose header no one has.
    said: BTreeMap<Stamp, Vec<Said>>,
    verdicts: BTreeMap<(Stamp, ShardId), Round>,
    starts: Starts,
    statements: BTreeMap<ReplicaId, Vec<Signed>>,
    observations: Observations,
}

impl Auditor {
    pub fn new(charter: Arc<Charter>) -> Auditor {
        let shards = charter.shards().map(|_| Shard::default()).collect();
        let (cases, said, verdicts, starts, statements, observations) = Default::default();
        Auditor { charter, shards, cases, said, verdicts, starts, statements, observations }
    }

    fn shard(&self, shard: ShardId) -> &Shard {
        &self.shards[usize::from(shard.0)]
    }

    fn shard_mut(&mut self, shard: ShardId) -> &mut Shard {
        &mut self.shards[usize::from(shard.0)]
    }

    pub fn is_faulty(&self, replica: ReplicaId) -> bool {
        self.shard(replica.shard).faulty == Some(replica.seat)
    }

    pub fn count_as_faulty(&mut self, replica: ReplicaId, now: Timestamp) {
        let shard = self.shard_mut(replica.shard);
        let faulty = *shard.faulty.get_or_insert(replica.seat);
        assert_eq!(faulty, replica.seat, "a shard tolerates one faulty replica");
        let epochs: Vec<Epoch> = shard.reports.keys().copied().collect();
        for statement in Vec::from_iter(self.said.values().flatten().map(|it| it.signed.statement))
        {
            if let Statement::Ack { stamp, round } = statement {
                self.judge_acks(stamp, replica.shard, round, now);
            }
        }
        epochs.into_iter().for_each(|epoch| self.judge_reports(replica.shard, epoch));
    }

    pub fn learn_header(&mut self, header: &Header, now: Timestamp) {
        if let Entry::Vacant(vacant) = self.cases.entry(header.stamp()) {
            let (parts, decided) = Default::default();
            vacant.insert(Case { header: header.clone(), parts, began: now, decided });
            self.judge(header.stamp(), now);
        }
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
    pub fn signed(&mut self, by: Speaker, signed: &Signed, now: Timestamp) -> bool {
        let is_news = match (signed.statement, signed.statement.stamp()) {
            (Statement::Report(report), _) => self.reported(by.replica, report, &signed.signature),
            (_, Some(stamp)) => self.hear(stamp, Said { by, at: now, signed: signed.clone() }),
            (statement, None) => {
                self.statements(by.replica).iter().all(|it| it.statement != statement)
            }
        };
        if is_news {
            self.statements.entry(by.replica).or_default().push(signed.clone());
        }
        is_news
    }

    /// The honest replicas' signatures on `statement`, with every viewpoint that each has had.
    pub fn signatures(&self, shard: ShardId, statement: Statement) -> Vec<&Signature> {
        let mut signatures = match (statement, statement.stamp()) {
            (Statement::Report(report), _) => {
                let reports = self.shard(shard).reports.get(&report.epoch).into_iter().flatten();
                Vec::from_iter(reports.filter(|(it, _)| *it == report).flat_map(|(_, all)| all))
            }
            (_, stamp) => {
                let said = stamp.into_iter().flat_map(|stamp| self.said(stamp));
                let said = said.filter(|it| it.by.replica.shard == shard);
                let said = said.filter(|it| it.signed.statement == statement);
                said.map(|it| &it.signed.signature).collect()
            }
        };
        signatures.retain(|it| Some(it.seat) != self.shard(shard).faulty);
        signatures
    }

    /// Honest signatures on `statement` that make a quorum, with the faulty replica's if there is one.
    /// That one claims to know of no start but its own, and so is in step with any.
    pub fn quorum(&self, shard: ShardId, statement: Statement) -> Option<Vec<&Signature>> {
        let honest = QUORUM - usize::from(self.shard(shard).faulty.is_some());
        in_step(&self.signatures(shard, statement), honest)
    }

    fn has_quorum(&self, shard: ShardId, statement: Statement) -> bool {
        self.quorum(shard, statement).is_some()
    }

    /// A transaction commits if every shard that it touches says yes, and aborts if any says no.
    fn judge(&mut self, stamp: Stamp, now: Timestamp) {
        let Some(case) = self.cases.get(&stamp).filter(|case| case.decided.is_none()) else {
            return;
        };
        if case.header.check(&self.charter).is_err() {
            return;
        }
        let verdicts = Vec::from_iter(case.header.shards().map(|shard| self.verdict(stamp, shard)));
        let decision = match verdicts.contains(&Some(Decision::Abort)) {
            true => Decision::Abort,
            false if verdicts.contains(&None) => return,
            false => Decision::Commit,
        };
        if let Some(earlier) = self.outcome(&case.header) {
            assert_eq!(earlier, decision, "{} has two outcomes", trace::stamp(stamp));
        }
        self.cases.get_mut(&stamp).expect("just read").decided = Some((decision, now));
    }

    fn reported(&mut self, signer: ReplicaId, report: Report, signature: &Signature) -> bool {
        let reports = self.shard_mut(signer.shard).reports.entry(report.epoch).or_default();
        let place = reports.iter().position(|(known, _)| *known == report).unwrap_or_else(|| {
            reports.push((report, Vec::new()));
            reports.len() - 1
        });
        let (_, signatures) = &mut reports[place];
        let mut own = signatures.iter().filter(|it| it.seat == signer.seat).peekable();
        let is_news = own.peek().is_none();
        if own.all(|it| viewpoint(it) != viewpoint(signature)) {
            signatures.push(signature.clone());
            self.judge_reports(signer.shard, report.epoch);
        }
        is_news
    }

    /// Any report that could be a seal must name exactly what has committed, as must its chain.
    fn judge_reports(&mut self, id: ShardId, epoch: Epoch) {
        let reports = self.shard(id).reports[&epoch].iter().map(|(report, _)| *report);
        let sealable = reports.filter(|report| self.has_quorum(id, Statement::Report(*report)));
        for report in Vec::from_iter(sealable) {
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
        let on_ids = self
            .seal(self.charter.sealer(shard, epoch - 1), epoch - 1)
            .map(|last| ids.report_after(&last).made_by(shard, &self.charter));
        Report { shard, history, ..on_ids.unwrap_or(ids.report(shard, epoch, Digest::default())) }
    }

    /// The newest epoch of `shard` whose seal could be shown.
    pub fn sealed(&self, shard: ShardId) -> Epoch {
        self.charter.first_epoch(shard) - 1 + self.shard(shard).seals.len() as u64
    }

    pub fn seal(&self, shard: ShardId, epoch: Epoch) -> Option<Report> {
        let place = epoch.0.checked_sub(self.charter.first_epoch(shard).0)?;
        self.shard(shard).seals.get(usize::try_from(place).ok()?).copied()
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

    /// Those that some replica has spoken of, in the serial order.
    pub fn cases_heard(&self) -> impl DoubleEndedIterator<Item = &Case> {
        self.cases().filter(|case| self.said.contains_key(&case.header.stamp()))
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
}
