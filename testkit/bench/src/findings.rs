//! All that is known once a trial is over, and before it is judged.
//!
//! Each host of a run writes its findings to a file. Merged, they are what one host would have
//! found, and are audited and reported by the same code.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::{Charter, ConsortiumId, Epoch, ReplicaId};

use crate::facts::Facts;
use crate::faults::Injected;
use crate::job::{Apart, Member};
use crate::monitor::Totals;
use crate::slice::Slice;

/// What the hosts of one run must agree on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Setting {
    pub consortium: ConsortiumId,
    /// Of the job, and of how it was shared out.
    pub digest: u64,
    pub seed: u64,
    pub start_at: Option<u64>,
    pub duration_us: u64,
    /// Whether regions are further from each other than within themselves.
    pub is_distant: bool,
    pub hostile: BTreeSet<Member>,
    pub apart: BTreeMap<u64, Apart>,
    pub liars: BTreeSet<ReplicaId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Findings {
    pub setting: Setting,
    pub slice: Slice,
    pub facts: Vec<Facts>,
    pub totals: Totals,
    pub seal_lag_s: f64,
    /// Only a cluster on this machine can be given any.
    #[borsh(skip)]
    pub faults: Vec<Injected>,
    /// The replicas that were caught contradicting themselves.
    pub caught: BTreeSet<ReplicaId>,
    /// The epoch by which everything was decided, if it was and everything was then read back.
    pub read_back: Option<Epoch>,
    /// The violations that are known without an audit.
    pub troubles: Vec<String>,
    pub reference_verify_us: f64,
    pub setup_s: f64,
    pub audit_s: f64,
}

impl Findings {
    pub fn write(&self, file: File) -> Result<()> {
        let mut file = BufWriter::new(file);
        borsh::to_writer(&mut file, self)?;
        Ok(file.flush()?)
    }

    pub fn read(path: &Path) -> Result<Findings> {
        let findings =
            File::open(path).and_then(|file| borsh::from_reader(&mut BufReader::new(file)));
        findings.with_context(|| format!("cannot read the results {}", path.display()))
    }

    /// Refuses anything but every slice of one run, once each: an audit of less would be no audit.
    pub fn merge(charter: &Charter, mut slices: Vec<Findings>) -> Result<Findings> {
        slices.sort_by_key(|findings| findings.slice.number);
        let count = slices.len();
        let in_place = |(place, Findings { slice, .. }): (usize, &Findings)| {
            (usize::from(slice.number), usize::from(slice.of)) == (place + 1, count)
        };
        let given: Vec<_> = slices.iter().map(|findings| findings.slice.to_string()).collect();
        let given = given.join(", ");
        ensure!(slices.iter().enumerate().all(in_place), "each slice is needed once, not {given}");

        let mut slices = slices.into_iter();
        let mut whole = slices.next().context("there are no results")?;
        let ours = whole.setting.consortium == charter.terms().consortium;
        ensure!(ours, "the results are of a cluster with another charter");
        for other in slices {
            let slice = other.slice;
            ensure!(other.setting == whole.setting, "slice {slice} was run with other flags");
            whole.absorb(other);
        }
        whole.slice = Slice::WHOLE;
        whole.check_read_back_was_last(charter);
        Ok(whole)
    }

    fn absorb(&mut self, other: Findings) {
        self.facts.extend(other.facts);
        self.totals.absorb(other.totals);
        self.caught.extend(other.caught);
        // `None` is the least.
        self.read_back = self.read_back.min(other.read_back);
        self.troubles.extend(other.troubles);
        self.seal_lag_s = self.seal_lag_s.max(other.seal_lag_s);
        self.reference_verify_us = self.reference_verify_us.max(other.reference_verify_us);
        self.setup_s = self.setup_s.max(other.setup_s);
        self.audit_s = self.audit_s.max(other.audit_s);
    }

    /// If one host was still writing when another read back, the audit would blame the cluster.
    fn check_read_back_was_last(&mut self, charter: &Charter) {
        let commits = self.facts.iter().flat_map(|facts| &facts.commits);
        let last = commits.map(|commit| charter.epoch_of(commit.stamp.ts)).max();
        if self.read_back.is_some() && last > self.read_back {
            self.read_back = None;
            let why = "the audit could not be made: one slice read back before another had ended";
            self.troubles.push(why.into());
        }
    }
}
