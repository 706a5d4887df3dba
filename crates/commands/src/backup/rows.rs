//! A shard's rows, in the form that `ledgerline import` takes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, StdoutLock, Write};

use anyhow::Context;
use ledgerline_client::{past_records, twinned_record};
use ledgerline_gateway::json::Contents;
use ledgerline_protocol::{Charter, Entry, Key, Proposal, ShardId, Timestamp, Value, limits};
use ledgerline_replica::{Flaw, Revocations};
use serde_json::json;

use super::lost_requests::LostRequests;
use crate::application::Application;
use crate::output::ascii_json;
use crate::shell::import::{ALL_BODY, marks};

/// Gives what a key holds in the data that is being exported.
pub trait LookUp: Fn(&Key) -> Result<Entry, Flaw> {}

impl<F: Fn(&Key) -> Result<Entry, Flaw>> LookUp for F {}

pub struct Rows<'a, L> {
    /// If the consortium has its tables.
    application: Option<&'a dyn Application>,
    out: BufWriter<StdoutLock<'static>>,
    look_up: L,
    charter: &'a Charter,
    placing: &'a Charter,
    /// What the rows themselves would not say, and is yet to be written in its place among them.
    added: BTreeMap<Key, Value>,
    requests: LostRequests,
    /// The tables that have text which would pass for fields.
    with_old_text: BTreeSet<String>,
}

impl<'a, L: LookUp> Rows<'a, L> {
    /// The `charter` is [the longest that is known](super::chain). `placing` is the version of it that says which keys
    /// the `shard` has.
    pub fn new(
        application: &'a dyn Application,
        look_up: L,
        charter: &'a Charter,
        (placing, shard): (&'a Charter, ShardId),
        requests: LostRequests,
        revocations: &Revocations,
    ) -> Self {
        let application = application.has_tables(charter.terms()).then_some(application);
        let mut added =
            past_records(charter, &Vec::from_iter(revocations.0.values().map(|it| it.key)));
        added.retain(|key, _| placing.locate(key).is_ok_and(|at| at.shard == shard));
        let (out, with_old_text) = (BufWriter::new(io::stdout().lock()), BTreeSet::new());
        Rows { application, out, look_up, charter, placing, added, requests, with_old_text }
    }

    /// These come first, so that a key is frozen again before any row is there for it to read. Those of retired keys
    /// are among them, since the new consortium may be founded on an outline that still has one.
    pub fn write_revocations(&mut self, held: Revocations) -> anyhow::Result<()> {
        let mut lines = held.0.into_values().map(|it| json!({ "revocation": it.to_text() }));
        lines.try_for_each(|line| write_line(&mut self.out, line))
    }

    /// A total is text, since it has 128 bits.
    pub fn write(&mut self, key: &Key, entry: Entry) -> anyhow::Result<()> {
        if let Entry::Record { stamp, .. } = &entry {
            self.requests.note(key, stamp.ts);
        }
        self.add_flags();
        for (earlier, value) in Vec::from_iter(self.added.extract_if(..key, |_, _| true)) {
            self.write_record(&earlier, &value)?;
        }
        let added = self.added.remove(key).filter(|it| it[..] != *marks::TORN.as_bytes());
        match entry {
            _ if self.is_left_out(key)? => Ok(()),
            Entry::Absent | Entry::Counter { total: 0, .. } => Ok(()),
            // An earlier loading knew of an earlier charter.
            Entry::Record { value, .. } if let Some(added) = added => self.write_record(
                key,
                &value
                    .iter()
                    .chain(added.iter())
                    .copied()
                    .take(limits::VALUE_BYTES)
                    .collect::<Vec<_>>()
                    .into(),
            ),
            Entry::Record { stamp, value } if let Some(record) = twinned_record(key.as_str()) => {
                // Its shard may have been split, although this one's seals stopped before that.
                let mut versions = [self.charter, self.placing].into_iter();
                let is_lost = versions.any(|it| self.requests.has_lost(it, &record, stamp.ts));
                if is_lost { self.write_record(&record, &value) } else { Ok(()) }
            }
            Entry::Record { stamp, value } if self.is_old_text(key, &value, stamp.ts) => {
                self.with_old_text.extend(key.as_str().split('/').next().map(String::from));
                let value = Contents::from(&value);
                write_line(
                    &mut self.out,
                    json!({ "all_body": true, "key": key.as_str(), "value": value }),
                )
            }
            Entry::Record { stamp, value } => {
                self.write_record(key, &value)?;
                let Some(application) = self.application else { return Ok(()) };
                let annotation =
                    application.annotation(key, &value, stamp.ts, &|it| self.entry(it))?;
                annotation.map_or(Ok(()), |(key, value)| self.write_record(&key, &value))
            }
            Entry::Counter { total, .. } => write_line(
                &mut self.out,
                json!({ "key": key.as_str(), "total": total.to_string() }),
            ),
        }
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        for table in &self.with_old_text {
            eprintln!("The table {table} needs a step of its own. {ALL_BODY}");
        }
        self.add_flags();
        std::mem::take(&mut self.added)
            .iter()
            .try_for_each(|(key, value)| self.write_record(key, value))?;
        Ok(self.out.flush()?)
    }

    fn add_flags(&mut self) {
        let flags = std::mem::take(&mut self.requests.flags);
        self.added.extend(flags.into_iter().map(|key| (key, marks::TORN.into())));
    }

    fn is_old_text(&self, key: &Key, value: &Value, written: Timestamp) -> bool {
        let at = self.charter.locate(key);
        at.is_ok_and(|at| at.is_body_only_by_age(value, written, self.charter))
    }

    /// No one may import a change of the charter, an index or the books of a credit limit.
    fn is_left_out(&self, key: &Key) -> anyhow::Result<bool> {
        if key.as_str().starts_with(Proposal::KEY_PREFIX) {
            return Ok(true);
        }
        let is_derived = self.charter.names_derived_table(key.as_str());
        let is_annotation = |it: &dyn Application| it.is_annotation(key, &|it| self.entry(it));
        Ok(is_derived.context("it has a row of a table that the charter lacks")?
            || self.application.map_or(Ok(false), is_annotation)?)
    }

    fn entry(&self, key: &Key) -> anyhow::Result<Entry> {
        Ok((self.look_up)(key)?)
    }

    fn write_record(&mut self, key: &Key, value: &Value) -> anyhow::Result<()> {
        write_line(&mut self.out, json!({ "key": key.as_str(), "value": Contents::from(value) }))
    }
}

pub fn write_line(out: &mut impl Write, line: serde_json::Value) -> anyhow::Result<()> {
    Ok(writeln!(out, "{}", ascii_json(&line))?)
}
