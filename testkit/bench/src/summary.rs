//! A report in words.

use std::fmt::{self, Display, Formatter};

use crate::faults::Injected;
use crate::job::Apart;
use crate::latency::NEVER_MS;
use crate::report::{Report, Tried};

fn time(ms: f64) -> String {
    match ms {
        NEVER_MS.. => "never".into(),
        1_000.0.. => format!("{:.2} s", ms / 1e3),
        _ => format!("{ms:.1} ms"),
    }
}

fn percent(share: f64) -> String {
    // Rounded down, so that 100% is all of them.
    format!("{}%", (share * 1e4).floor() / 100.0)
}

fn counts<'a>(counts: impl IntoIterator<Item = (impl Display, &'a u64)>) -> String {
    let counts = counts.into_iter().map(|(name, count)| format!("{count} {name}"));
    counts.collect::<Vec<_>>().join(", ")
}

impl Report {
    fn setting(&self) -> Vec<(&'static str, String)> {
        let Report { shards, members, generators, seed, seconds, liars, liars_caught, .. } = self;
        let cluster = format!("{shards} shards, {members} members in {generators} generators");
        let mut rows = vec![("run", format!("{seconds:.1} s, seed {seed}, {cluster}"))];
        if *liars > 0 {
            let caught = format!("{liars_caught} caught contradicting themselves");
            rows.push(("liars", format!("{liars}, {caught}")));
        }
        if self.hostile_members > 0 {
            let Report { hostile_members: members, hostile_transactions: sent, .. } = self;
            let held = format!("of which {} held a key", percent(self.hostile_held_share));
            rows.push(("hostile", format!("{members} members, with {sent} transactions, {held}")));
        }
        rows.extend(self.faults.iter().map(|fault| ("fault", fault.to_string())));
        rows
    }

    fn served(&self) -> Vec<(&'static str, String)> {
        let service = &self.service;
        let (saved, offered) = (service.saved_per_s, service.offered_per_s);
        let [share, fast, crossing] =
            [service.saved_share, service.fast_path_share, service.cross_shard_share].map(percent);
        let [p50, p99, max, longest] =
            [service.p50_ms, service.p99_ms, service.max_ms, service.longest_to_end_ms].map(time);
        let growing = if service.latency_growing { ", and growing" } else { "" };
        let (attempts, batched) = (service.attempts_per_tx, percent(service.batched_share));
        let phases = Vec::from_iter(self.phases.iter().map(|it| {
            format!("{} {:.0}, {:.0} ms", it.name.replace('_', " "), it.p50_ms, it.in_slowest_ms)
        }));
        let mut rows = vec![
            ("saved", format!("{saved:.0}/s of {offered:.0}/s offered: {share}")),
            ("latency", format!("p50 {p50}, p99 {p99}, max {max}{growing}")),
            ("phases", format!("p50, and mean in the slowest 1%: {}", phases.join("; "))),
            ("outcomes", format!("{}; all ended within {longest}", counts(&service.outcomes))),
            (
                "paths",
                format!(
                    "{fast} fast, {crossing} across shards, {batched} batched, {attempts:.3} attempts each"
                ),
            ),
        ];
        rows.extend(self.old_reads.iter().map(|(bytes, it)| {
            let (calls, [p50, p99]) =
                (it.calls.calls, [it.calls.p50_ms, it.calls.p99_ms].map(time));
            ("old", format!("{calls} calls read a document of {bytes} bytes: p50 {p50}, p99 {p99}"))
        }));
        rows.extend(self.apart.iter().map(|(apart, service)| {
            let label = match apart {
                Apart::HotRecord => "hot",
                Apart::BalanceRead => "balance",
                Apart::Stranded => "stranded",
                Apart::VictimWrite => "victim",
                Apart::LargeWrite => "1 MiB",
            };
            let (rate, outcomes) = (service.saved_per_s, counts(&service.outcomes));
            let longest = time(service.longest_to_end_ms);
            (label, format!("{rate:.0} a second: {outcomes}; all ended within {longest}"))
        }));
        rows
    }

    fn spent(&self) -> Vec<(&'static str, String)> {
        let Report { cpu_us_per_tx: cpu, replica_cpu_us_per_tx: replicas, .. } = self;
        let Report { client_cpu_us_per_tx: clients, reference_verify_us: plain, .. } = self;
        let Report { verifications_per_tx: all, client_verifications_per_tx: theirs, .. } = self;
        let Report { replica_rss_mb_max: rss, disk_written_mb: disk, seal_lag_s: lag, .. } = self;
        let cpu = match cpu.zip(*replicas) {
            Some((cpu, replicas)) => format!("{cpu:.0} µs each: {replicas:.0} in replicas, "),
            None => "not known of replicas; µs each: ".into(),
        };
        let used = |(rss, disk)| format!("largest {rss:.0} MB, {disk:.0} MB written, ");
        let used = rss.zip(*disk).map(used).unwrap_or_default();
        let oldest = self.backlog.seal_age_max_s;
        let growing = if self.backlog.memory_growing { "; memory is growing" } else { "" };
        let Report { voter_us_per_part: voter, reads_per_tx: reads, scans_per_tx: scans, .. } =
            self;
        let hostile = match self.hostile_members {
            0 => String::new(),
            _ => format!(", of which {:.0} in attackers", self.hostile_cpu_us_per_tx),
        };
        let mut rows = vec![("CPU", format!("{cpu}{clients:.0} in clients{hostile}"))];
        rows.extend(voter.zip(self.replica_us_per_part).map(|(voter, all)| {
            ("a part", format!("{voter:.0} µs on the voting thread, and {all:.0} on all threads"))
        }));
        rows.extend([
            ("asked", format!("{reads:.2} reads and {scans:.2} scans each, of honest replicas")),
            ("verified", format!("{all:.1} each, {theirs:.1} by clients; one takes {plain:.1} µs")),
            ("replicas", format!("{used}seals {lag:.1} s old, and at most {oldest:.1} s{growing}")),
        ]);
        rows.extend(
            (self.stranded_transactions > 0)
                .then(|| ("stranded", self.stranded_transactions.to_string())),
        );
        rows.extend((!self.events.is_empty()).then(|| ("events", counts(&self.events))));
        rows
    }

    fn verdict(&self) -> Vec<(&'static str, String)> {
        let Report { audited_commits: commits, audited_keys: keys, violations, .. } = self;
        let found =
            if *violations == 0 { "clean".into() } else { format!("{violations} VIOLATIONS") };
        let mut rows = vec![("audit", format!("{found}, in {commits} commits and {keys} keys"))];
        rows.extend(self.first_violations.iter().map(|violation| ("", violation.clone())));
        let holds = if self.holds { "holds" } else { "does not hold" };
        rows.push(("verdict", format!("this rate {holds}")));
        rows.extend(self.found_rate.map(|rate| ("found", format!("{rate:.0}/s"))));
        rows
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let rows = [self.setting(), self.served(), self.spent(), self.verdict()].concat();
        rows.iter().try_for_each(|(label, text)| writeln!(formatter, "{label:>9}  {text}"))
    }
}

impl Display for Tried {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Tried { rate, seal_lag_s, cpu_us_per_tx, .. } = self;
        let (saved, p99) = (percent(self.saved_share), time(self.p99_ms));
        let verdict = if self.held { "holds" } else { "fails" };
        write!(formatter, "{rate:>7.0}/s  {verdict}: {saved} saved, p99 {p99}, ")?;
        write!(formatter, "seals {seal_lag_s:.1} s old, {cpu_us_per_tx:.0} µs of CPU each")
    }
}

impl Display for Injected {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Injected { kind, what, at_s, ended_s, .. } = self;
        write!(formatter, "{at_s:.1} to {ended_s:.1} s, {kind} {what}")?;
        write!(formatter, ": serving after {}", time(self.serving_after_ms.unwrap_or(NEVER_MS)))?;
        if let Some(ms) = self.service_back_after_ms {
            write!(formatter, ", saving after {}", time(ms))?;
        }
        if let Some(ms) = self.sealing_after_ms {
            write!(formatter, ", sealing after {}", time(ms))?;
        }
        match self.other_shards_went_on {
            Some(true) => write!(formatter, "; the other shards went on"),
            Some(false) => write!(formatter, "; NOT ALL other shards went on"),
            None => Ok(()),
        }
    }
}
