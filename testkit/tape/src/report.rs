//! The figures of one replay, and the medians of several. `README.md` defines each.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ledgerline_protocol::Timestamp;
use serde::{Deserialize, Serialize};

use crate::meter::{Counts, RIG, Usage, VOTER};
use crate::said::{Agreement, Said, Topic};

/// The threads that write the vote log. The others write the store.
const LOGGERS: [&str; 3] = [VOTER, "log", "log-chore"];

/// A line that is smaller than this in both columns is only in the JSON.
const LEAST_SHOWN: f64 = 0.005;

/// What had been used when the same tick began, in the recording and in the replay.
pub(crate) struct Sample {
    pub now: Timestamp,
    pub live: Usage,
    pub replayed: Usage,
    pub census: Counts,
}

/// Each is for one part, by its section and its name.
type Figures = BTreeMap<String, BTreeMap<String, f64>>;

const SECTIONS: [(&str, &str); 6] = [
    ("total_us", "CPU, µs"),
    ("normalised", "CPU, in lookups of the yardstick"),
    ("thread_us", "threads, µs"),
    ("stage_us", "stages, µs"),
    ("counts", "counts"),
    ("events", "events"),
];

fn each(before: &Counts, after: &Counts, divisor: f64) -> BTreeMap<String, f64> {
    let grown = |name, count: u64| count.saturating_sub(before.get(name).copied().unwrap_or(0));
    let each =
        after.iter().map(|(name, count)| (name.clone(), grown(name, *count) as f64 / divisor));
    each.filter(|(_, figure)| *figure > 0.0).collect()
}

fn figures(before: &Usage, after: &Usage, parts: f64) -> Figures {
    let mut threads = each(&before.thread_ns, &after.thread_ns, 1e3 * parts);
    let mut stages = each(&before.stage_ns, &after.stage_ns, 1e3 * parts);
    let mut rig = threads.remove(RIG).unwrap_or(0.0);
    for (thread, us) in &mut threads {
        let share = stages.remove(&format!("{thread}: {RIG}")).unwrap_or(0.0);
        (*us, rig) = (*us - share, rig + share);
    }
    let all = (after.process_ns - before.process_ns) as f64 / 1e3 / parts - rig;
    let totals = [("all threads", all), (VOTER, threads.get(VOTER).copied().unwrap_or(0.0))];
    let lookups = (after.lookups - before.lookups).max(1) as f64;
    let lookup_us = (after.lookups_ns - before.lookups_ns).max(1) as f64 / 1e3 / lookups;
    let written = each(&before.written_bytes, &after.written_bytes, parts);
    let bytes = |is_log| {
        let by = written.iter().filter(|(thread, _)| *thread != RIG);
        let by = by.filter(|(thread, _)| LOGGERS.contains(&thread.as_str()) == is_log);
        by.fold(0.0, |sum, (_, bytes)| sum + bytes)
    };
    let named = |figures: [(&str, f64); 2]| figures.map(|(name, it)| (name.to_owned(), it)).into();
    let sections = [
        named(totals),
        named(totals.map(|(name, us)| (name, us / lookup_us))),
        threads,
        stages,
        named([("bytes logged", bytes(true)), ("bytes stored", bytes(false))]),
        each(&before.events, &after.events, parts),
    ];
    SECTIONS.iter().map(|(name, _)| (*name).to_owned()).zip(sections).collect()
}

/// How closely a replay followed its recording.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Fidelity {
    votes: Agreement,
    answers: Agreement,
    seals: Agreement,
    /// How many fewer epochs it had applied at the end.
    epochs_behind: u64,
}

impl Fidelity {
    /// A replica that gets a seal before it has reported need not report, so some may be missing.
    fn holds(self) -> bool {
        self.votes.is_close()
            && self.answers.is_close()
            && self.seals.other == 0
            && self.seals.same > self.seals.missing
            && self.epochs_behind <= 1
    }
}

/// One playing of a tape.
#[derive(Serialize, Deserialize)]
pub struct Replay {
    parts: u64,
    epochs: f64,
    fidelity: Fidelity,
    live: Figures,
    replayed: Figures,
}

impl Replay {
    pub(crate) fn new(
        samples: &[Sample],
        [recorded, replayed]: &[Said; 2],
        window: Range<Timestamp>,
        epoch: Duration,
    ) -> Result<Replay> {
        let at = |time| samples.iter().find(|it| it.now >= time);
        let measured = at(window.start).zip(at(window.end)).zip(samples.last());
        let ((first, last), end) = measured.context("the tape ends before its load does")?;
        let parts = last.census["parts"] - first.census["parts"];
        ensure!(parts > 0, "the replica was sent no part under the load");
        let compare = |kind, then| recorded.compare(replayed, kind, then);
        let fidelity = Fidelity {
            votes: compare(|it| matches!(it, Topic::Vote(_)), last.now),
            answers: compare(|it| matches!(it, Topic::Answer(..)), last.now),
            seals: compare(|it| matches!(it, Topic::Seal(_)), end.now),
            epochs_behind: end.live.applied.saturating_sub(end.replayed.applied),
        };
        let mut replayed = figures(&first.replayed, &last.replayed, parts as f64);
        let census = each(&first.census, &last.census, parts as f64);
        replayed.entry("counts".into()).or_default().extend(census);
        let live = figures(&first.live, &last.live, parts as f64);
        let epochs = last.now.since(first.now).div_duration_f64(epoch);
        Ok(Replay { parts, epochs, fidelity, live, replayed })
    }

    fn figure(&self, section: &str, name: &str) -> f64 {
        self.replayed[section].get(name).copied().unwrap_or(0.0)
    }
}

/// Several playings of one tape.
#[derive(Serialize)]
pub struct Report {
    /// If not, it has no figures.
    pub is_faithful: bool,
    parts: u64,
    epochs: f64,
    /// For each replay.
    fidelity: Vec<Fidelity>,
    #[serde(flatten)]
    measured: Option<Measured>,
}

#[derive(Serialize)]
struct Measured {
    live: Figures,
    median: Figures,
    /// The highest less the lowest, as a share of the median.
    spread: Figures,
}

impl Report {
    /// There must be at least one.
    pub fn new(replays: &[Replay]) -> Report {
        let (mut median, mut spread) = (Figures::new(), Figures::new());
        for (section, _) in SECTIONS {
            let names =
                BTreeSet::from_iter(replays.iter().flat_map(|it| it.replayed[section].keys()));
            let median = median.entry(section.into()).or_default();
            let spread = spread.entry(section.into()).or_default();
            for name in names {
                let mut all = Vec::from_iter(replays.iter().map(|it| it.figure(section, name)));
                all.sort_by(f64::total_cmp);
                let middle = all[all.len() / 2].midpoint(all[(all.len() - 1) / 2]);
                median.insert(name.clone(), middle);
                spread.extend(
                    (middle > 0.0).then(|| (name.clone(), (all[all.len() - 1] - all[0]) / middle)),
                );
            }
        }
        let Replay { parts, epochs, ref live, .. } = replays[0];
        let is_faithful = replays.iter().all(|it| it.fidelity.holds());
        let measured = is_faithful.then(|| Measured { live: live.clone(), median, spread });
        let fidelity = replays.iter().map(|it| it.fidelity).collect();
        Report { is_faithful, parts, epochs, fidelity, measured }
    }
}

impl Display for Agreement {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Agreement { same, other, missing, extra } = self;
        write!(formatter, "{same} same, {other} other, {missing} missing, {extra} extra")
    }
}

impl Display for Measured {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<36}{:>10}{:>8}{:>10}",
            "for each part", "replay", "spread", "live"
        )?;
        for (section, title) in SECTIONS {
            writeln!(formatter, "{title}")?;
            let columns = [&self.median[section], &self.spread[section], &self.live[section]];
            for name in BTreeSet::from_iter(columns[0].keys().chain(columns[2].keys())) {
                let [median, spread, live] = columns.map(|column| column.get(name).copied());
                if [median, live].iter().flatten().any(|it| *it >= LEAST_SHOWN) {
                    let shown =
                        |it: Option<f64>| it.map(|it| format!("{it:.2}")).unwrap_or_default();
                    let spread = spread.map(|it| format!("{:.0}%", 100.0 * it)).unwrap_or_default();
                    let (median, live) = (shown(median), shown(live));
                    writeln!(formatter, "  {name:<34}{median:>10}{spread:>8}{live:>10}")?;
                }
            }
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Report { parts, epochs, .. } = self;
        let rate = *parts as f64 / epochs;
        writeln!(formatter, "{parts} parts in {epochs:.1} epochs, or {rate:.0} in each")?;
        for Fidelity { votes, answers, seals, epochs_behind } in &self.fidelity {
            write!(formatter, "votes: {votes}; answers: {answers}; ")?;
            writeln!(formatter, "seals: {seals}; {epochs_behind} epochs behind")?;
        }
        match &self.measured {
            Some(measured) => write!(formatter, "\n{measured}"),
            None => writeln!(
                formatter,
                "A replay has DIVERGED from the recording, so there are no figures."
            ),
        }
    }
}
