//! When a record was first written, if it has since been loaded into a new consortium.
//!
//! A loaded record bears the time of its loading, but what is owed for a claim depends on when it was
//! submitted, and on when its plan ended. So an export has a row of `origin` after each such record.

use std::time::SystemTime;

use ledgerline_client::{Charter, Key, Timestamp, Value, limits};

use crate::model::tables::kept_since;
use crate::{Claim, ClaimId, Coverage, Dated, Error, Record, Source};

pub use ledgerline_client::LOADER;

/// A claim's record that bears an earlier time than this was loaded, and does not say when it was made.
pub fn loaded_before(charter: &Charter) -> SystemTime {
    let is_loading = |version: &Charter| {
        version.terms().tables.iter().any(|it| it.name() == "status" && it.write == [LOADER])
    };
    let first_with_rules = charter.chain().take_while(|version| !is_loading(version)).last();
    first_with_rules.map_or(Timestamp(u64::MAX), Charter::begins).date()
}

/// When the last loading ended, if there has been one.
pub(crate) fn reloaded_at(charter: &Charter) -> Option<SystemTime> {
    let founded = charter.chain().last()?.begins().date();
    Some(loaded_before(charter)).filter(|it| *it > founded)
}

/// The origin at `key` of a record that bears the time `at`. One that was written after the last loading has none, so
/// nothing is read for it.
async fn read(
    source: &impl Source,
    key: Key,
    at: SystemTime,
) -> Result<Option<Dated<Value>>, Error> {
    let is_closed = |version: &&Charter| {
        version.terms().tables.iter().all(|it| it.name() != "origin" || it.write.is_empty())
    };
    match source.charter().chain().take_while(is_closed).last() {
        Some(first) if at >= first.begins().date() => Ok(None),
        _ => source.dated(key).await,
    }
}

/// The key of a record's origin, if its time bears on money. It cannot if that key is too long, since the plan's
/// deductible or the claim's status would be too.
pub fn key_of(key: &Key, value: &Value) -> Option<Key> {
    let is_ending = key.as_str().starts_with("coverage/")
        && Coverage::from_value(value).is_some_and(|it| !it.active);
    let origin = match is_ending {
        true => of_ending(key),
        false => of_claim(&ClaimId::from_key(key).filter(|claim| claim.claim_key() == *key)?),
    };
    Some(origin).filter(|it| it.as_str().len() <= limits::KEY_BYTES)
}

/// The record that `key` would be the origin of. A consortium without Harbor may have its own table of this name.
pub fn subject_of(key: &Key) -> Option<Key> {
    let ["origin", region, patient, payer, name] = Vec::from_iter(key.as_str().split('/'))[..]
    else {
        return None;
    };
    Some(Key::from(match name.rsplit_once('.') {
        Some((provider, id)) => format!("claim/{region}/{patient}/{provider}/{payer}/{id}"),
        None => format!("coverage/{region}/{patient}/{payer}"),
    }))
}

pub(crate) fn of_claim(ClaimId { region, patient, provider, payer, id }: &ClaimId) -> Key {
    format!("origin/{region}/{patient}/{payer}/{provider}.{id}").into()
}

pub(crate) fn of_ending(coverage: &Key) -> Key {
    format!("{}/end", coverage.as_str().replacen("coverage", "origin", 1)).into()
}

/// What the origin of a record that bears the time `at` holds, given the one that it has.
pub fn value(at: SystemTime, origin: Option<Dated<Value>>) -> Value {
    humantime::format_rfc3339_micros(earliest(at, origin)).to_string().as_str().into()
}

/// When the record that bears the time `at` was first written.
pub(crate) async fn time(
    source: &impl Source,
    key: Key,
    at: SystemTime,
) -> Result<SystemTime, Error> {
    Ok(earliest(at, read(source, key, at).await?))
}

/// What is known of when a claim's versions were submitted.
pub(crate) struct Times {
    /// Whether the first was loaded. Its hospital then cannot know its time.
    pub is_loaded: bool,
    /// If any has no origin: the earliest that each can be, newest first.
    pub earliest: Option<Vec<SystemTime>>,
}

/// Gives each version in the `lineage` of `id` the time of its submission, or else the latest that this can be.
pub(crate) async fn restore_times(
    source: &impl Source,
    id: &ClaimId,
    lineage: &mut [Dated<Claim>],
) -> Result<Times, Error> {
    let loaded_before = loaded_before(source.charter());
    let mut is_loaded = false;
    let earlier = lineage.iter().filter_map(|it| it.record.replaces);
    let numbers = Vec::from_iter([id.id].into_iter().chain(earlier));
    let (mut earliest, mut known, mut is_unknown) = (Vec::new(), SystemTime::UNIX_EPOCH, false);
    for (version, number) in lineage.iter_mut().zip(numbers).rev() {
        let origin = read(source, of_claim(&id.numbered(number)), version.at).await?;
        let origin = first_time(version.at, origin);
        is_loaded |= origin.is_some() || version.at < loaded_before;
        let time = origin.or(Some(version.at).filter(|at| *at >= loaded_before));
        match time {
            Some(time) => (version.at, known) = (time, time),
            None => is_unknown = true,
        }
        earliest.insert(0, known);
    }
    Ok(Times { is_loaded, earliest: is_unknown.then_some(earliest) })
}

pub(crate) fn earliest(at: SystemTime, origin: Option<Dated<Value>>) -> SystemTime {
    first_time(at, origin).unwrap_or(at)
}

/// An origin is loaded just after its record, and says nothing of one that has been written since.
fn first_time(at: SystemTime, origin: Option<Dated<Value>>) -> Option<SystemTime> {
    let parse = |text: &[u8]| humantime::parse_rfc3339(str::from_utf8(text).ok()?).ok();
    origin.filter(|origin| origin.at >= at).and_then(|origin| parse(&origin.record))
}

/// Since when a charter has had the table for an insurer's keys of services, and no reload, if it has that table.
pub(crate) fn ruled_anew_since(charter: &Charter) -> Option<SystemTime> {
    let since = kept_since(charter, "service", "/{payer}/{service_digest}")?;
    Some(since.max(loaded_before(charter)))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn second(number: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(number)
    }

    #[test]
    fn no_origin_has_a_key_that_could_not_be_loaded() {
        let ended = Coverage { active: false, details: Vec::new() }.to_value();
        let origin_of =
            |bytes| key_of(&format!("coverage/r0/{}/m0", "a".repeat(bytes)).into(), &ended);
        assert_eq!(origin_of(239).unwrap().as_str().len(), limits::KEY_BYTES);
        assert_eq!(origin_of(240), None);
    }

    #[test]
    fn an_origin_lasts_through_another_loading_but_not_through_a_write() {
        let loaded = |record, at| Some(Dated { at: second(at), record });
        let first = value(second(10), None);
        let again = value(second(20), loaded(first.clone(), 21));
        assert_eq!(earliest(second(30), loaded(again, 30)), second(10));
        assert_eq!(earliest(second(22), loaded(first, 21)), second(22));
    }
}
