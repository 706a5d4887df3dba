//! A shard's rows, in the form that `ledgerline import` takes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, StdoutLock, Write};

use anyhow::ensure;
use ledgerline_client::{past_records, twinned_record};
use ledgerline_gateway::json::Contents;
use ledgerline_protocol::{
    Charter, Entry, Key, Proposal, Revocation, ShardId, Terms, Timestamp, Value, limits,
};
use ledgerline_replica::{Flaw, Revocations};
use serde_json::json;

use super::lost_requests::LostRequests;
use crate::application::Application;
use crate::output::ascii_json;
use crate::shell::import::{ALL_BODY, marks};

/// Gives what a key holds in the data that is being exported.
pub trait LookUp: Fn(&Key) -> Result<Entry, Flaw> {}

impl<F: Fn(&Key) -> Result<Entry, Flaw>> LookUp for F {}

/// The data's own record of the last change to the charter.
pub fn newest_terms(look_up: impl LookUp) -> Result<Option<Terms>, Flaw> {
    let mut newest = None;
    for version in 2.. {
        let Entry::Record { value, .. } = look_up(&Proposal::key(version))? else { break };
        newest = Some(Proposal::from_record(&value).ok_or(Flaw::Undecodable)?.1.terms);
    }
    Ok(newest)
}

/// A charter that lacks a split would give a shard another's keys.
pub fn require_every_split(charter: &Charter, look_up: impl LookUp) -> anyhow::Result<()> {
    let Some(Terms { splits, version, .. }) = newest_terms(look_up)? else { return Ok(()) };
    ensure!(
        splits.len() <= charter.terms().splits.len(),
        "the charter is from before a split. Give --charter version {version}, or a later one"
    );
    Ok(())
}

pub struct Rows<'a, L> {
    application: &'a dyn Application,
    out: BufWriter<StdoutLock<'static>>,
    look_up: L,
    charter: Option<&'a Charter>,
    /// What the rows themselves would not say, and is yet to be written in its place among them.
    added: BTreeMap<Key, Value>,
    requests: LostRequests,
    /// The tables that have text which would pass for fields.
    with_old_text: BTreeSet<String>,
}

impl<'a, L: LookUp> Rows<'a, L> {
    pub fn new(
        application: &'a dyn Application,
        look_up: L,
        charter: Option<&'a Charter>,
        shard: ShardId,
        requests: LostRequests,
    ) -> Self {
        let is_here =
            |key: &Key| charter.is_some_and(|it| it.locate(key).is_ok_and(|at| at.shard == shard));
        let added =
            charter.into_iter().flat_map(past_records).filter(|(key, _)| is_here(key)).collect();
        let (out, with_old_text) = (BufWriter::new(io::stdout().lock()), BTreeSet::new());
        Rows { application, out, look_up, charter, added, requests, with_old_text }
    }

    /// These come first, so that a key is frozen again before any row is there for it to read. Replicas need not
    /// hold the same of those whose keys were retired before `as_of`.
    pub fn write_revocations(&mut self, held: Revocations, as_of: Timestamp) -> anyhow::Result<()> {
        for revocation @ Revocation { key, .. } in held.0.into_values() {
            let is_retired =
                |it: &Charter| it.holder(&key).is_some() && it.member_from(as_of, &key).is_none();
            if !self.charter.is_some_and(is_retired) {
                write_line(&mut self.out, json!({ "revocation": revocation.to_text() }))?;
            }
        }
        Ok(())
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
            _ if is_internal(key)
                || self.application.is_annotation(key, &|it| self.entry(it))? =>
            {
                Ok(())
            }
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
                let is_lost =
                    self.charter.is_some_and(|it| self.requests.has_lost(it, &record, stamp.ts));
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
                let annotation =
                    self.application.annotation(key, &value, stamp.ts, &|it| self.entry(it))?;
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
        self.charter.is_some_and(|charter| {
            charter.locate(key).is_ok_and(|at| at.is_body_only_by_age(value, written, charter))
        })
    }

    fn entry(&self, key: &Key) -> anyhow::Result<Entry> {
        Ok((self.look_up)(key)?)
    }

    fn write_record(&mut self, key: &Key, value: &Value) -> anyhow::Result<()> {
        write_line(&mut self.out, json!({ "key": key.as_str(), "value": Contents::from(value) }))
    }
}

/// Indexes, the books of credit limits and changes of the charter: no one may import those.
pub fn is_internal(key: &Key) -> bool {
    key.as_str().split('/').next().is_some_and(|table| table.contains(['.', '@']))
}

pub fn write_line(out: &mut impl Write, line: serde_json::Value) -> anyhow::Result<()> {
    Ok(writeln!(out, "{}", ascii_json(&line))?)
}
