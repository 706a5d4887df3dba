//! Keeping the notes on one call that an [`Explanation`] wants. A call that no one watches keeps none.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Instant;

use ledgerline_protocol::{Culprit, Digest, Key, Reason, RuleId, Timestamp, Version, Violation};

use super::read_write_set::ReadWriteSet;
use super::run::Run;
use crate::control::{Setback, Source};
use crate::error::Error;
use crate::link::{Attempt, Explanation};

pub(super) struct Story(Option<Box<Notes>>);

struct Notes {
    explanation: Explanation,
    attempt: Option<Attempt>,
    /// When the phase that is under way began.
    since: Instant,
    is_reading: bool,
    /// When the attempt had read all, by the replicas' clocks.
    read_until: Option<Timestamp>,
    changes: Changes,
    /// The keys at which it can have lost last, for want of better evidence.
    suspects: Option<Culprit>,
}

#[derive(PartialEq, Eq)]
enum Found {
    Entry(Version),
    Range(Digest),
}

/// What a call's attempts have found different from each one to the next.
#[derive(Default)]
struct Changes {
    last: BTreeMap<Key, Found>,
    counts: BTreeMap<Key, u32>,
    comparisons: u32,
}

impl Changes {
    fn note(&mut self, rw_set: &ReadWriteSet) {
        let entries = rw_set.seen.iter().map(|(key, it)| (key.clone(), Found::Entry(it.version())));
        let ranges =
            rw_set.scans.iter().map(|it| (it.range.prefix.clone(), Found::Range(it.version)));
        let before = replace(&mut self.last, entries.chain(ranges).collect());
        self.comparisons += u32::from(!before.is_empty());
        for (key, found) in &self.last {
            if before.get(key).is_some_and(|earlier| earlier != found) {
                *self.counts.entry(key.clone()).or_default() += 1;
            }
        }
    }

    /// One that has changed only now and then does not explain why every attempt was lost.
    fn busiest(&self) -> Option<&Key> {
        let (key, count) = self.counts.iter().max_by_key(|(_, count)| **count)?;
        (2 * count >= self.comparisons).then_some(key)
    }
}

impl Story {
    pub fn new() -> Story {
        let (attempt, changes, suspects, is_reading, read_until) = Default::default();
        Story(Explanation::current().map(|explanation| {
            let since = Instant::now();
            Box::new(Notes {
                explanation,
                attempt,
                since,
                is_reading,
                read_until,
                changes,
                suspects,
            })
        }))
    }

    pub fn begin_attempt(&mut self, number: u32) {
        let Some(notes) = &mut self.0 else { return };
        notes.end_attempt();
        (notes.attempt, notes.is_reading) = (Some(Attempt { number, ..Attempt::default() }), true);
    }

    pub fn end_reading(&mut self, run: &Run) {
        let Some(notes) = &mut self.0 else { return };
        notes.end_phase();
        (notes.is_reading, notes.read_until) = (false, Some(run.link.now()));
    }

    /// [`Run::recover`], with notes.
    pub async fn recover(
        &mut self,
        run: &mut Run<'_>,
        setback: Setback,
        rw_set: &ReadWriteSet,
    ) -> Result<(), Error> {
        if let Some(notes) = &mut self.0 {
            notes.note_setback(run, &setback, rw_set);
        }
        run.recover(setback, rw_set).await.inspect_err(|error| self.fail(run, error, rw_set))
    }

    /// The call ends in `error`, after an attempt that did this.
    pub fn fail(&self, run: &Run, error: &Error, rw_set: &ReadWriteSet) {
        let Some(notes) = &self.0 else { return };
        let link = run.link;
        // Its reads have been confirmed since it was denied, and the charter or a rule's `now` may have moved on.
        let find = |it| {
            let mut times = notes.read_until.into_iter().chain([link.now()]);
            times.find_map(|at| rw_set.as_it_ran(at).culprit(it, link.charter(), link.member, at))
        };
        let culprit = match error {
            Error::Conflict => notes.changes.busiest().map(Culprit::at).or(notes.suspects.clone()),
            Error::Denied(violation) => match &rw_set.unwritable {
                Some((key, why)) if why == violation => Some(Culprit::at(key)),
                _ => find(*violation),
            },
            Error::BrokenRule { table, rule } => find(Violation::Rule(RuleId::of(table, rule))),
            _ => return,
        };
        // A read that was denied has named its own key.
        if culprit.is_some() || *error == Error::Conflict {
            notes.explanation.note_failure(error, culprit);
        }
    }
}

impl Notes {
    fn end_phase(&mut self) {
        let took = replace(&mut self.since, Instant::now()).elapsed();
        match &mut self.attempt {
            Some(attempt) if self.is_reading => attempt.reading += took,
            Some(attempt) if attempt.setback.is_none() => attempt.saving += took,
            Some(attempt) => attempt.waiting += took,
            None => {}
        }
    }

    fn end_attempt(&mut self) {
        self.end_phase();
        self.attempt.take().into_iter().for_each(|it| self.explanation.note_attempt(it));
    }

    fn note_setback(&mut self, run: &Run, setback: &Setback, rw_set: &ReadWriteSet) {
        self.end_phase();
        self.attempt.iter_mut().for_each(|it| it.setback = Some(in_words(setback)));
        if rw_set.failed_read.is_none() {
            self.changes.note(rw_set);
        }
        let awaited = run.call.take_awaited_key().filter(|_| rw_set.failed_read.is_some());
        let suspects = awaited.as_ref().map(Culprit::at).or_else(|| suspects(run, setback, rw_set));
        self.suspects = suspects.or(self.suspects.take());
    }
}

impl Drop for Notes {
    fn drop(&mut self) {
        self.end_attempt();
    }
}

/// The keys at which an attempt can have met this setback. One replica's word makes none suspect.
fn suspects(run: &Run, setback: &Setback, rw_set: &ReadWriteSet) -> Option<Culprit> {
    let is_own = |key: &&Key| run.idempotency.as_ref().is_none_or(|it| it.record != **key);
    let scanned = rw_set.scans.iter().map(|scan| &scan.range.prefix);
    let read = rw_set.versions().map(|(key, _)| key).chain(scanned).filter(is_own);
    let written = rw_set.writes.keys().filter(is_own);
    match (setback.source, setback.reason) {
        (Source::Sibling, _) if run.tickets.is_empty() => {
            Culprit::among(run.queues_at(rw_set).iter().filter(|it| run.member.queues.is_busy(it)))
        }
        // The fault may be at another call's key.
        (Source::Batch { .. }, _) => None,
        (Source::Check | Source::Sibling, _) | (_, Some(Reason::StaleRead)) => Culprit::among(read),
        (_, Some(Reason::Priority)) => Culprit::among(written),
        (_, Some(Reason::Uncovered)) => {
            Culprit::among(run.member.debits(&rw_set.draft()).iter().map(|it| &it.account))
        }
        (_, Some(Reason::Overtaken)) => Culprit::among(read.chain(written)),
        _ if run.call.has_waited_for_key() => Culprit::among(read.chain(written)),
        _ => None,
    }
}

fn in_words(Setback { error, reason, source, .. }: &Setback) -> String {
    match (source, reason, error) {
        (_, Some(reason), _) => reason.to_string(),
        (Source::Sibling, ..) => "another call of this client's was ahead of it".into(),
        (Source::Check, ..) => "what it read could not be confirmed".into(),
        (Source::Votes, _, Error::Conflict) => "no two replicas gave the same reason".into(),
        (_, _, Error::Conflict) => "what it needs was changing".into(),
        (_, _, error) => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Charter, Entry, Level, Levels, Stamp, TableTerms, Write};
    use ledgerline_samples::{charter, key, terms};

    use super::*;
    use crate::attempt::{Member, Options};

    fn having_read(versions: [u64; 2]) -> ReadWriteSet {
        let entry = |ts| Entry::Record {
            stamp: Stamp { ts: Timestamp(ts), ..Stamp::default() },
            value: "".into(),
        };
        let seen = ["a", "b"].map(Key::from).into_iter().zip(versions.map(entry)).collect();
        ReadWriteSet { seen, ..ReadWriteSet::default() }
    }

    #[test]
    fn the_key_that_keeps_changing_is_blamed_and_one_that_changed_once_is_not() {
        let blamed = |attempts: &[[u64; 2]]| {
            let mut changes = Changes::default();
            attempts.iter().for_each(|it| changes.note(&having_read(*it)));
            changes.busiest().map(Key::to_string)
        };
        assert_eq!(blamed(&[[1, 1], [2, 2], [2, 3], [2, 4]]).as_deref(), Some("b"));
        assert_eq!(blamed(&[[1, 1], [2, 1], [2, 1], [2, 1]]), None);
    }

    #[tokio::test]
    async fn a_denial_names_its_key_although_the_write_has_become_lawful_since() {
        let gates = r#"
            [[tables]]
            pattern = "gate/{id}"
            kind = "record"
            group = ["id"]
            read = ["anyone"]
            write = ["anyone"]
            fields = { opens = "number" }
            rules = { "it is open" = "now >= opens" }"#;
        let mut terms = terms();
        terms.level = Level::THIRD;
        terms.tables.extend(TableTerms::from_toml(gates).unwrap());
        let charter = Charter::new(terms).unwrap().into();
        let member = Member::new(Levels::BUILT, &charter, &key("m0")).unwrap();
        let (run, mut rw_set) =
            (Run::new(&member, &Options::default(), None), ReadWriteSet::default());
        rw_set.write("gate/1".into(), Write::Put("opens=5".into()));
        let error = Error::BrokenRule { table: "gate".into(), rule: "it is open".into() };
        let blamed = |read_until| {
            let why = Explanation::default();
            let mut story = why.within(Story::new);
            story.0.as_mut().unwrap().read_until = read_until;
            story.fail(&run, &error, &rw_set);
            why.culprit(&error)
        };
        assert_eq!(
            [blamed(None), blamed(Some(Timestamp(4_000_000)))],
            [None, Some(Culprit::at(&"gate/1".into()))]
        );
    }

    #[tokio::test]
    async fn the_word_of_one_replica_has_no_key_blamed() {
        let member = Member::new(Levels::BUILT, charter(), &key("m0")).unwrap();
        let (run, mut rw_set) = (Run::new(&member, &Options::default(), None), having_read([1, 1]));
        rw_set.write("c".into(), Write::Delete);
        let blamed = |reason| {
            let lost = Setback { source: Source::Votes, ..Error::Conflict.into() };
            let setback = Setback { reason, is_contested: reason.is_none(), ..lost };
            suspects(&run, &setback, &rw_set).map(|it| it.to_string())
        };
        assert_eq!(blamed(None), None);
        assert_eq!(blamed(Some(Reason::StaleRead)).unwrap(), "among a, b");
        assert_eq!(blamed(Some(Reason::Priority)).unwrap(), "at c");
    }
}
