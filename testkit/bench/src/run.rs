//! The command as a whole: one trial, a trace's replay, a search over trials, or a slice of one.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use ledgerline_history::Trace;
use ledgerline_protocol::Charter;
use ledgerline_protocol::quorum::REPLICAS;
use tokio::signal::unix::{SignalKind, signal};

use crate::audit::in_parallel;
use crate::clock::wall_clock;
use crate::findings::Findings;
use crate::harbor::{Archive, Attack, Workload};
use crate::monitor::Monitor;
use crate::progress::Progress;
use crate::report::Report;
use crate::rig::{MEMBERS, Rig};
use crate::search::Search;
use crate::slice::Slice;
use crate::trial::Trial;
use crate::{Options, machine, trace, traffic};

/// A schedule is held in memory, and so is all that the audit needs.
const MOST_ARRIVALS: f64 = 1e8;

const LONGEST_RUN_US: u64 = 7 * 86_400 * 1_000_000;

/// Runs the benchmark with the `ledgerline` at `binary` as its replicas and generators. However it
/// ends, Ctrl-C included, it leaves no process and no temporary folder.
pub fn run(binary: &Path, options: &Options) -> Result<Report> {
    until_interrupted(with_trial(binary, options, async |trial, trace| match trace {
        Some(trace) => replay(trial, trace).await,
        None if options.find_rate => find_rate(trial).await,
        None => Ok(Report::new(&trial.rig.charter, harbor(trial, options.rate, 0).await?)),
    }))
}

/// Offers one host's slice of a run, and leaves what it saw in `results`, for [`merge`] to judge.
pub fn run_slice(binary: &Path, options: &Options, results: &Path) -> Result<()> {
    let is_alone = options.slice.is_none_or(|slice| slice == Slice::WHOLE);
    ensure!(is_alone || options.start_at.is_some(), "several slices need a --start-at");
    let about = || format!("cannot write the results {}", results.display());
    // Before the run, so that a wrong path does not cost one.
    let file = File::create(results).with_context(about)?;
    let offer = async |trial: &Trial<'_>, _: Option<&Trace>| harbor(trial, options.rate, 0).await;
    until_interrupted(with_trial(binary, options, offer))?.write(file).with_context(about)
}

/// Audits and reports the results of all the slices of a run. It does not need the cluster.
pub fn merge(charter: &Charter, results: &[PathBuf]) -> Result<Report> {
    let slices = in_parallel(results.iter(), |path| Findings::read(path));
    let slices = slices.into_iter().collect::<Result<_>>()?;
    Ok(Report::new(charter, Findings::merge(charter, slices)?))
}

fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            result = work => result,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
    })
}

async fn with_trial<T>(
    binary: &Path,
    options: &Options,
    work: impl AsyncFnOnce(&Trial<'_>, Option<&Trace>) -> Result<T>,
) -> Result<T> {
    let progress = &Progress::new();
    progress.doing("preparing");
    let trace = match options.traffic {
        Some(shape) => {
            ensure_auditable(options, options.rate)?;
            shape.check(options)?;
            let members = options.members.unwrap_or(MEMBERS).max(REPLICAS as u16);
            Some(traffic::draw(shape, options, members.into()))
        }
        None => options.trace.as_deref().map(trace::read).transpose()?,
    };
    let reference_verify_us = machine::reference_verify_us();
    let rig = &Rig::new(binary, options, trace.as_ref())?;
    let slice = options.slice.unwrap_or(Slice::WHOLE);
    let monitor = &Monitor::new(rig, slice).await?;
    let duration_us = match &trace {
        Some(trace) => {
            trace.transactions.last().map_or(0, |last| last.at_us) as f64 / options.speed
        }
        None => options.seconds * 1e6,
    };
    let duration_us = (duration_us as u64).max(1);
    ensure!(duration_us <= LONGEST_RUN_US, "the run would take more than a week");
    let trial = Trial { rig, monitor, options, progress, duration_us, slice, reference_verify_us };
    work(&trial, trace.as_ref()).await
}

fn ensure_auditable(options: &Options, rate: f64) -> Result<()> {
    let all_traffic = rate * options.surge.max(1.0) * 100.0 / (100.0 - options.hostile_percent);
    ensure!(
        all_traffic * options.seconds <= MOST_ARRIVALS,
        "that is too many transactions to audit"
    );
    Ok(())
}

async fn replay(trial: &Trial<'_>, trace: &Trace) -> Result<Report> {
    let Trial { rig, options, .. } = trial;
    ensure!(options.hostile_percent == 0.0, "in a trace, only `misbehave` makes members hostile");
    let mut job = trace::job(trace, &rig.charter, options.speed, rig.reused)?;
    job.apart = options.traffic.map(|shape| traffic::apart(shape, trace)).unwrap_or_default();
    // Before the run, so that a wrong path does not cost one.
    let create = |path: &Path| {
        File::create(path).with_context(|| format!("cannot write the history {}", path.display()))
    };
    let file = options.history.as_deref().map(create).transpose()?;
    let mut findings = trial.run(job).await?;
    let history = trace::history(trace, &findings.facts);
    file.map(|file| history.write(file)).transpose().context("cannot write the history")?;
    if findings.read_back.is_some() {
        let anomalies = ledgerline_history::check(trace, &history);
        findings.troubles.extend(anomalies.iter().map(ToString::to_string));
    }
    Ok(Report::new(&rig.charter, findings))
}

/// `earlier` counts the trials that have run on this cluster just before.
async fn harbor(trial: &Trial<'_>, rate: f64, earlier: u64) -> Result<Findings> {
    let Trial { rig, options, duration_us, .. } = *trial;
    ensure_auditable(options, rate)?;
    let a_tenth = (rig.charter.terms().members.len() / 10).max(1);
    let hostile_members = options.hostile_members.map_or(a_tenth, usize::from);
    let (chosen, archive) = (&options.misbehave, options.archive()?);
    let workload = Workload {
        pseudonyms: rig.pseudonyms(),
        rate,
        surge: options.surge,
        duration_us,
        seed: options.seed.wrapping_add(earlier),
        patients: options.patients,
        document_bytes: options.document_bytes,
        backlog: options.backlog,
        archive: if earlier == 0 {
            archive
        } else {
            Archive { loaded: archive.documents, ..archive }
        },
        hostile_members: if options.hostile_percent > 0.0 { hostile_members } else { 0 },
        hostile_percent: options.hostile_percent,
        hostile_burst: options.hostile_burst,
        attacks: if chosen.is_empty() { Attack::all() } else { chosen.clone() },
        probes: options.probes,
    };
    trial.progress.doing("drawing the workload");
    let is_fresh = !rig.reused && earlier == 0;
    let start = options.start_time().unwrap_or_else(wall_clock);
    let run = if is_fresh { 0 } else { rig.charter.epoch_of(start).0 };
    let mut job = workload.draw(&rig.charter, run)?;
    if is_fresh {
        job.inherited.clear();
    }
    trial.run(job).await
}

/// Reports the trial at the highest rate that held. If none did, or one found a violation, it
/// reports the last.
async fn find_rate(trial: &Trial<'_>) -> Result<Report> {
    let (mut search, mut rate) = (Search::default(), trial.options.rate);
    let (mut best, mut tried) = (None, Vec::new());
    let chosen = loop {
        let report =
            Report::new(&trial.rig.charter, harbor(trial, rate, tried.len() as u64).await?);
        let outcome = report.as_tried(rate);
        trial.progress.say(&outcome.to_string());
        let next = search.next(rate, outcome.held);
        tried.push(outcome);
        if report.violations > 0 {
            break report;
        }
        let last = if report.holds { best.replace(report).and(None) } else { Some(report) };
        match next {
            Some(next) => rate = next,
            None => break best.or(last).expect("the last trial either held or did not"),
        }
    };
    let found = tried.iter().filter(|one| one.held).map(|one| one.rate).fold(0.0, f64::max);
    Ok(Report { found_rate: Some(found), tried, ..chosen })
}
