//! Harbor's answers to the database's commands.

use anyhow::bail;
use futures::future::LocalBoxFuture;
use ledgerline_client::secrecy::Secret;
use ledgerline_client::{Draft, Vault, VaultError};
use ledgerline_cluster::is_trial;
use ledgerline_commands::application::{Answer, Application, Choices, Exported, Recovery, Tables};
use ledgerline_commands::output::printable;
use ledgerline_harbor::{
    Dated, Error, HOSPITAL, Hold, INSURER, Split, admit_auditors, check_recovery, check_seats,
    claims_tables, give_back, has_tables, hospital_seats, origin, stored_key, traces,
};
use ledgerline_protocol::{Charter, Entry, Key, TableTerms, Terms, Timestamp, Value};

use crate::shell::operations::advised;

const SPLIT_PSEUDONYMS: &str = "your hospitals bill under two keys of pseudonyms, so enrol again any patient whom one of them cannot find";
const DROPPED_PSEUDONYMS: &str =
    "left out a key of pseudonyms that fits none of your claims to that member";

pub struct Harbor;

impl Application for Harbor {
    fn stored_key<'a>(&self, vault: Vault<'a>, key: &'a str) -> Answer<'a, Key> {
        Box::pin(async move {
            stored_key(vault, key).await.map_err(|error| match error {
                Error::Ledger(error) => error.into(),
                error => error.into(),
            })
        })
    }

    fn open<'a>(
        &self,
        vault: Vault<'a>,
        key: &'a Key,
        value: &'a [u8],
    ) -> LocalBoxFuture<'a, Result<Vec<u8>, VaultError>> {
        Box::pin(async move { Split::of(key, value).open(vault).await })
    }

    fn open_with(&self, secret: &Secret, key: &Key, value: &[u8]) -> Option<Vec<u8>> {
        Split::of(key, value).open_with(secret)
    }

    fn has_tables(&self, terms: &Terms) -> bool {
        has_tables(terms)
    }

    fn annotation(
        &self,
        key: &Key,
        value: &Value,
        written: Timestamp,
        data: Exported,
    ) -> anyhow::Result<Option<(Key, Value)>> {
        let Some(key) = origin::key_of(key, value) else { return Ok(None) };
        let value = origin::value(written.date(), dated(data(&key)?));
        Ok(Some((key, value)))
    }

    fn is_annotation(&self, key: &Key, data: Exported) -> anyhow::Result<bool> {
        let Some(subject) = origin::subject_of(key) else { return Ok(false) };
        let record = dated(data(&subject)?);
        Ok(record.is_some_and(|it| origin::key_of(&subject, &it.record).as_ref() == Some(key)))
    }

    fn roles(&self) -> Vec<String> {
        vec![INSURER.into(), HOSPITAL.into()]
    }

    fn tables(&self, choices: Choices, own: Vec<TableTerms>) -> anyhow::Result<Tables> {
        let Choices { is_wanted, has_pseudonyms, has_auditors, credit } = choices;
        let mut ours = if is_wanted { claims_tables(has_pseudonyms) } else { Vec::new() };
        if has_auditors {
            admit_auditors(&mut ours);
        }
        match ours.iter_mut().find(|table| !table.credit.is_empty()) {
            Some(accounts) => accounts.credit.extend(credit),
            None if credit.is_empty() => {}
            None => bail!("`credit` is for Harbor's accounts. Any other table states its own"),
        }
        let mut tables = [ours, own].concat();
        let leading = tables.len();
        if is_wanted {
            let mut traces = traces::tables(has_pseudonyms);
            traces.retain(|trace| tables.iter().all(|it| it.name() != trace.name()));
            tables.extend(traces);
            traces::require_of_refunds(&mut tables);
        }
        Ok(Tables { added: tables.split_off(leading), leading: tables })
    }

    fn check_terms(&self, current: Option<&Charter>, terms: &Terms) -> anyhow::Result<()> {
        if !is_trial(current.map_or(terms, Charter::terms)) {
            check_seats(current, terms)?;
        }
        Ok(())
    }

    fn warning(&self, charter: &Charter) -> Option<String> {
        seats_of_hospitals(charter)
    }

    fn give_back<'a>(&self, vault: Vault<'a>, peer: &'a str) -> Answer<'a, Vec<u8>> {
        Box::pin(async move { give_back(vault, peer).await.map_err(advised) })
    }

    fn check_recovery<'a>(&self, vault: Vault<'a>, draft: &'a mut Draft) -> Answer<'a, Recovery> {
        Box::pin(async move {
            let checked = check_recovery(vault, draft).await.map_err(advised)?;
            let role = &vault.client().charter().member(vault.client().member()).role;
            let warnings = [
                checked.has_split_pseudonyms.then_some(SPLIT_PSEUDONYMS),
                checked.has_dropped_pseudonyms.then_some(DROPPED_PSEUDONYMS),
            ];
            Ok(Recovery {
                may_reopen: checked.may_reopen,
                needs_pseudonyms: role == INSURER && vault.hides_names(),
                warnings: warnings.into_iter().flatten().collect(),
            })
        })
    }

    fn count_nameless_holds<'a>(&self, vault: Vault<'a>) -> Answer<'a, usize> {
        Box::pin(async move {
            match Hold::count_nameless(vault).await {
                // Only the newest copy can tell.
                Err(Error::Locked(_)) => Ok(0),
                counted => counted.map_err(advised),
            }
        })
    }
}

fn dated(entry: Entry) -> Option<Dated<Value>> {
    let Entry::Record { stamp, value } = entry else { return None };
    Some(Dated { at: stamp.ts.date(), record: value })
}

/// Those that a charter has given before Harbor refused to.
fn seats_of_hospitals(charter: &Charter) -> Option<String> {
    let seats = hospital_seats(charter).filter(|_| !is_trial(charter.terms()));
    let seats =
        Vec::from_iter(seats.map(|it| format!("{} ({})", it.seat, printable(&it.hospital))));
    let advice = "and can name other hospitals' patients there. Give those seats to other members.";
    (!seats.is_empty()).then(|| format!("Hospitals run {}, {advice}", seats.join(", ")))
}
