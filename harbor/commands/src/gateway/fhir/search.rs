//! Searching goes through the member's index of its claims, stage by stage, and for a search by date
//! then through that of its refunds. All pages of one search come from one snapshot, so they miss and repeat nothing.

use std::collections::VecDeque;
use std::num::NonZeroUsize;

use axum::http::Uri;
use futures::future::try_join_all;
use ledgerline_client::{Client, Epoch, Listing, Snapshot, TimeSpan};
use ledgerline_gateway::{Parameters, Problem};
use ledgerline_harbor::fhir::{claim_summary, number_in, patient_named, resource_id};
use ledgerline_harbor::{ClaimId, Directory, Stage, Version, claims_at, refunds};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::options::is_usual;
use super::server::{Fhir, Kind, Server, malformed};
use crate::gateway::harbor::problem;

const USUAL_COUNT: usize = 50;
const LARGEST_COUNT: usize = 200;
const ROWS_AT_ONCE: usize = 1_000;

/// The most that one request lists, and reads. It then links to the next page, however little it has found.
const ROWS_LISTED: usize = 50_000;
const CLAIMS_READ: usize = 1_000;

const STATUSES: &str = "http://hl7.org/fhir/fm-status";
const OUTCOMES: &str = "http://hl7.org/fhir/remittance-outcome";

/// Each with its FHIR type.
pub fn parameters(kind: Kind) -> impl Iterator<Item = (&'static str, &'static str)> {
    let own: &[_] = match kind {
        Kind::Claim => &[("provider", "reference")],
        Kind::ClaimResponse => {
            &[("requestor", "reference"), ("request", "reference"), ("outcome", "token")]
        }
    };
    let tokens = ["_id", "identifier", "status"].map(|name| (name, "token"));
    let others = [("patient", "reference"), ("insurer", "reference"), ("_lastUpdated", "date")];
    tokens.into_iter().chain(others).chain(own.iter().copied())
}

/// One parameter. A claim meets it by matching any of its values.
struct Criterion {
    name: String,
    values: Vec<String>,
}

impl Criterion {
    /// Whether it may match, as far as the key and the time of its last change can tell. `None` if
    /// that takes the resource.
    fn by_row(&self, id: &ClaimId, changed: &str, directory: &Directory) -> Option<bool> {
        let member = |value: &str, name: &str| {
            let by_id = || directory.members.get(&format!("Organization/{value}"));
            match directory.members.get(value).or_else(by_id) {
                Some(listed) => Some(listed == name),
                None => (value == name).then_some(true),
            }
        };
        let matches = |value: &String| match self.name.as_str() {
            "_id" => Some(*value == resource_id(id)),
            "request" => Some(value.rsplit('/').next() == Some(&resource_id(id))),
            "_lastUpdated" => compare(value, changed),
            "insurer" => member(value, &id.payer),
            "provider" | "requestor" => member(value, &id.provider),
            "patient" => {
                let listed = [value.clone(), format!("Patient/{value}")];
                let patient = listed
                    .into_iter()
                    .find_map(|name| patient_named(&name, &id.payer, directory))?;
                Some(patient.region == id.region && patient.id == id.patient)
            }
            _ => None,
        };
        let verdicts = Vec::from_iter(self.values.iter().map(matches));
        if verdicts.contains(&Some(true)) {
            Some(true)
        } else {
            verdicts.into_iter().try_fold(false, |_, it| it)
        }
    }

    fn by_resource(&self, resource: &Value) -> bool {
        let field = &resource[&self.name];
        let matches = |value: &String| match field {
            Value::String(code) => {
                let system = if self.name == "status" { STATUSES } else { OUTCOMES };
                is_token(value, &json!({ "system": system, "value": code }))
            }
            Value::Array(identifiers) => identifiers.iter().any(|it| is_token(value, it)),
            _ => {
                let is_it = |reference: &str| {
                    reference == value || reference.ends_with(&format!("/{value}"))
                };
                field["reference"].as_str().is_some_and(is_it)
                    || is_token(value, &field["identifier"])
            }
        };
        self.values.iter().any(matches)
    }
}

/// Those that commas part. A backslash makes a comma, a `$` or another backslash stand for itself.
fn alternatives(text: &str) -> Result<Vec<String>, Problem> {
    let (mut all, mut last, mut characters) = (Vec::new(), String::new(), text.chars());
    while let Some(character) = characters.next() {
        match character {
            ',' => all.push(std::mem::take(&mut last)),
            '\\' => {
                let escaped = characters.next().filter(|it| ",$\\".contains(*it));
                last.push(
                    escaped
                        .ok_or_else(|| malformed("a backslash may escape only , $ or itself"))?,
                );
            }
            _ => last.push(character),
        }
    }
    all.push(last);
    Ok(all)
}

/// `value`, `system|value` or `system|`.
fn is_token(token: &str, identifier: &Value) -> bool {
    let Some((system, value)) = token.split_once('|') else { return identifier["value"] == token };
    identifier["system"].as_str().unwrap_or_default() == system
        && (value.is_empty() || identifier["value"] == value)
}

/// Compares a time with a bound such as `ge2030-01-31`, at the bound's precision. `None` if it is no bound.
fn compare(bound: &str, time: &str) -> Option<bool> {
    let (prefix, date) = bound.split_at(bound.find(|it: char| it.is_ascii_digit())?);
    let (span, time) = (date.parse::<TimeSpan>().ok()?, time.parse::<jiff::Timestamp>().ok()?);
    // A claim's time has whole seconds, so it may lie on either side of a fraction.
    let (is_before, is_after) = (time.as_second() < span.start.as_second(), time >= span.end);
    let is_across = span.start.subsec_nanosecond() > 0 && !is_before && !is_after;
    Some(match prefix {
        "" | "eq" => !is_before && !is_after,
        "ne" => is_before || is_after,
        "gt" => is_after || is_across,
        "ge" => !is_before,
        "sa" => is_after,
        "lt" => is_before || is_across,
        "le" => !is_after,
        "eb" => is_before,
        _ => return None,
    })
}

/// Where a search has got to.
#[derive(Serialize, Deserialize)]
struct Cursor {
    epoch: u64,
    /// Its place in [`Stage::ALL`]. The refunds come after those.
    stage: usize,
    after: Option<String>,
}

/// A member's claims, one row of its index at a time.
struct Rows {
    snapshot: Snapshot,
    cursor: Cursor,
    listed: VecDeque<ledgerline_client::Listed>,
    /// Whether the refunds are listed too. A claim may then have two rows.
    has_refunds: bool,
}

struct Row {
    id: ClaimId,
    /// When its stage changed, or its refund grew.
    changed: String,
    is_refund: bool,
}

impl Rows {
    async fn open(
        client: &Client,
        cursor: Option<Cursor>,
        has_refunds: bool,
    ) -> Result<Rows, Problem> {
        let snapshot = match &cursor {
            Some(cursor) => client.snapshot_at(Epoch(cursor.epoch)),
            None => client.snapshot_of_all().await?,
        };
        let cursor = cursor.unwrap_or(Cursor { epoch: snapshot.epoch().0, stage: 0, after: None });
        Ok(Rows { snapshot, cursor, listed: VecDeque::new(), has_refunds })
    }

    fn listing(&self) -> Option<Listing> {
        let client = self.snapshot.client();
        let is_at_refunds = self.has_refunds && self.cursor.stage == Stage::ALL.len();
        let claims = Stage::ALL.get(self.cursor.stage).map(|stage| claims_at(client, *stage));
        claims.or_else(|| is_at_refunds.then(|| refunds(client)))
    }

    async fn next(&mut self) -> Result<Option<Row>, Problem> {
        while let Some(listing) = self.listing() {
            if self.listed.is_empty() {
                let listing = Listing { after: self.cursor.after.clone(), ..listing };
                self.listed = self.snapshot.list(&listing, ROWS_AT_ONCE).await?.into();
            }
            let Some(row) = self.listed.pop_front() else {
                (self.cursor.stage, self.cursor.after) = (self.cursor.stage + 1, None);
                continue;
            };
            let changed = row.place.split('/').next().unwrap_or_default().to_owned();
            self.cursor.after = Some(row.place);
            if let Some(id) = ClaimId::from_stored(self.snapshot.client().vault(), &row.key)
                .await
                .map_err(problem)?
            {
                return Ok(Some(Row {
                    id,
                    changed,
                    is_refund: self.cursor.stage == Stage::ALL.len(),
                }));
            }
        }
        Ok(None)
    }
}

/// For an id that does not spell out its claim.
pub async fn find_by_id(client: &Client, wanted: &str) -> Result<Option<ClaimId>, Problem> {
    let Some(number) = number_in(wanted) else { return Ok(None) };
    let mut rows = Rows::open(client, None, false).await?;
    while let Some(Row { id, .. }) = rows.next().await? {
        if id.id == number && resource_id(&id) == wanted {
            return Ok(Some(id));
        }
    }
    Ok(None)
}

struct Search {
    criteria: Vec<Criterion>,
    count: usize,
    cursor: Option<Cursor>,
    needs_total: bool,
}

impl Search {
    /// What it does not understand is refused: to ignore it would show claims that were not asked for.
    fn parse(kind: Kind, uri: &Uri) -> Result<Search, Problem> {
        let Parameters(pairs) = Parameters::<Vec<(String, String)>>::of(uri)?;
        let mut search =
            Search { criteria: Vec::new(), count: USUAL_COUNT, cursor: None, needs_total: false };
        for (name, value) in pairs {
            let stem = name.strip_suffix(":identifier").or(name.strip_suffix(".identifier"));
            let stem = stem.filter(|stem| parameters(kind).any(|it| it == (*stem, "reference")));
            match stem.unwrap_or(&name) {
                _ if value.is_empty() => return Err(malformed(format!("`{name}` has no value"))),
                _ if is_usual(&name, &value) => {}
                "_total" if ["none", "estimate", "accurate"].contains(&&*value) => {
                    search.needs_total = value == "accurate";
                }
                "_count" => {
                    let count = value.parse::<NonZeroUsize>();
                    let count = count.map_err(|_| malformed("_count is a number, from 1"))?;
                    search.count = count.get().min(LARGEST_COUNT);
                }
                "_page" => {
                    let cursor =
                        hex::decode(value).ok().and_then(|it| serde_json::from_slice(&it).ok());
                    search.cursor =
                        Some(cursor.ok_or_else(|| malformed("_page is not from a link"))?);
                }
                "_lastUpdated"
                    if !value
                        .split(',')
                        .all(|it| compare(it, "2030-01-31T09:30:00Z").is_some()) =>
                {
                    return Err(malformed(
                        "_lastUpdated is as ge2030-01-31, or lt2030-01-31T09:30:00Z with any offset, whose + is written %2B",
                    ));
                }
                name if parameters(kind).any(|(known, _)| known == name) => {
                    let values = alternatives(&value)?;
                    search.criteria.push(Criterion { name: name.to_owned(), values });
                }
                _ => {
                    return Err(malformed(format!(
                        "there is no search by `{name}`, or none with that value: see /fhir/metadata"
                    )));
                }
            }
        }
        Ok(search)
    }
}

pub async fn search(server: &Server, kind: Kind, base: &str, uri: &Uri) -> Result<Fhir, Problem> {
    let Search { criteria, count, cursor, needs_total } = Search::parse(kind, uri)?;
    let is_first = cursor.is_none();
    let is_by_date = criteria.iter().any(|criterion| criterion.name == "_lastUpdated");
    let mut rows = Rows::open(&server.client, cursor, is_by_date).await?;
    let (mut found, mut listed, mut read, mut is_over) = (Vec::new(), 0, 0, false);
    while !is_over && found.len() < count && listed < ROWS_LISTED && read < CLAIMS_READ {
        // No more than could all match, so that the cursor passes over none that is not shown.
        let mut candidates = Vec::new();
        while !is_over && found.len() + candidates.len() < count && listed < ROWS_LISTED {
            let row = rows.next().await?;
            (is_over, listed) = (row.is_none(), listed + 1);
            candidates.extend(row.and_then(|row| screen(&criteria, row, &server.directory)));
        }
        read += candidates.len();
        let versions =
            candidates.iter().map(|(row, _)| Version::read(&rows.snapshot, row.id.clone()));
        for (version, (row, open)) in
            try_join_all(versions).await.map_err(problem)?.iter().zip(&candidates)
        {
            // Of a claim's two rows, only the later says when it last changed.
            if is_by_date && row.is_refund != version.refunded_last().is_some() {
                continue;
            }
            let resource = kind.show_among_others(version);
            // A response is also found by the identifier of its Claim.
            let meets = |it: &&Criterion| {
                it.by_resource(&resource)
                    || (it.name == "identifier" && it.by_resource(&claim_summary(version)))
            };
            if open.iter().all(meets) {
                found.push(resource);
            }
        }
    }
    let mut bundle =
        page(&format!("{base}/{}", kind.name()), uri, found, (!is_over).then_some(&rows.cursor));
    if is_first && is_over {
        bundle["total"] = bundle["entry"].as_array().map_or(0, Vec::len).into();
    } else if needs_total {
        return Err(malformed("_total=accurate is supported only for a search that fits one page"));
    }
    Ok(Fhir(bundle))
}

/// Unless its row rules a claim out, the criteria that the row leaves open.
fn screen<'a>(
    criteria: &'a [Criterion],
    row: Row,
    directory: &Directory,
) -> Option<(Row, Vec<&'a Criterion>)> {
    let mut open = Vec::new();
    for criterion in criteria {
        match criterion.by_row(&row.id, &row.changed, directory) {
            Some(false) => return None,
            Some(true) => {}
            None => open.push(criterion),
        }
    }
    Some((row, open))
}

fn page(url: &str, uri: &Uri, found: Vec<Value>, next: Option<&Cursor>) -> Value {
    let query = uri.query().unwrap_or_default();
    let mut links = vec![json!({ "relation": "self", "url": format!("{url}?{query}") })];
    if let Some(cursor) = next {
        let place = format!("_page={}", hex::encode(json!(cursor).to_string()));
        let kept = query.split('&').filter(|pair| !pair.is_empty() && !pair.starts_with("_page="));
        let query = Vec::from_iter(kept.chain([place.as_str()])).join("&");
        links.push(json!({ "relation": "next", "url": format!("{url}?{query}") }));
    }
    let entry = |resource: Value| {
        let url = format!("{url}/{}", resource["id"].as_str().unwrap_or_default());
        json!({ "fullUrl": url, "resource": resource, "search": { "mode": "match" } })
    };
    let mut bundle = json!({ "resourceType": "Bundle", "type": "searchset", "link": links });
    // FHIR allows no empty array.
    if !found.is_empty() {
        bundle["entry"] = found.into_iter().map(entry).collect();
    }
    bundle
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_stands_for_all_of_its_day() {
        let at = |bound| compare(bound, "2030-01-31T09:30:00Z");
        assert_eq!(["2030-01-31", "le2030-01", "ge2030-01-31T09:30:00Z"].map(at), [Some(true); 3]);
        assert_eq!(["gt2030-01-31", "lt2030"].map(at), [Some(false); 2]);
        assert_eq!(["", "ap2030", "2030-02-30", "2030-01-31T09:30:00"].map(at), [None; 4]);
    }

    #[test]
    fn a_time_may_have_an_offset_or_a_fraction() {
        let at = |bound: &str| {
            let with = |prefix: &str| {
                compare(&format!("{prefix}2030-01-31T{bound}"), "2030-01-31T09:30:30Z")
            };
            let prefixes = ["eq", "ne", "gt", "ge", "sa", "lt", "le", "eb"].into_iter();
            Vec::from_iter(prefixes.filter(|it| with(it).unwrap())).join(" ")
        };
        let same = ["09:30:30+00:00", "04:30:30-05:00", "09:30:30.000Z", "20:30+11:00"];
        assert_eq!(same.map(at), ["eq ge le"; 4]);
        assert_eq!(["10:30:29+01:00", "10:30:31+01:00"].map(at), ["ne gt ge sa", "ne lt le eb"]);
        assert_eq!(at("09:30:30.5Z"), "eq gt ge lt le");
    }

    #[test]
    fn a_value_may_have_escapes_and_a_code_its_system() {
        assert_eq!(alternatives(r"A\,17,b\\").unwrap(), ["A,17", r"b\"]);
        assert!(alternatives(r"a\|b").is_err());
        let is_active = |value: String| {
            Criterion { name: "status".into(), values: vec![value] }
                .by_resource(&json!({ "status": "active" }))
        };
        assert!(
            is_active(format!("{STATUSES}|active")) && !is_active(format!("{OUTCOMES}|active"))
        );
    }

    proptest::proptest! {
        #![proptest_config(proptest::test_runner::Config::with_cases(20_000))]

        #[test]
        fn no_query_breaks_a_search(
            name in "_id|_count|_page|_lastUpdated|request|patient|status|insurer(:identifier)?",
            value in "(ge|lt|2030|-01|-31|T09:30:00Z|7b7d|%C3%A9|%7C|[,/%&=0-9a-z]){0,6}",
        ) {
            let uri = format!("/?{name}={value}").parse().unwrap();
            let Ok(search) = Search::parse(Kind::ClaimResponse, &uri) else { return Ok(()) };
            assert!((1..=LARGEST_COUNT).contains(&search.count));
            let id = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
            for criterion in &search.criteria {
                let by_row = criterion.by_row(&id, "2030-01-31T09:30:00Z", &Directory::default());
                // A resource has no field of that name to fall back on.
                assert!(by_row.is_some() || criterion.name != "_lastUpdated");
                criterion.by_resource(&json!({ "status": "active", "patient": {} }));
            }
        }
    }
}
