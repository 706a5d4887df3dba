//! The Claims in a file or a request, and what each is known by when it comes again.

use std::sync::Arc;

use borsh::BorshSerialize;
use ledgerline_client::{Options, Transaction, limits};
use ledgerline_input::spelling::Spelling;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::bill::map;
use super::request;
use crate::accounts::delivery::{Arrival, Entry, Known, Tally};
use crate::documents::fhir::bundle::{Bundle, Entries};
use crate::documents::fhir::content::content_of;
use crate::documents::fhir::elements::Reference;
use crate::documents::fhir::flaw::{ENTRIES, Flaw};
use crate::documents::fhir::names::plain_reference;
use crate::documents::fhir::purpose::replaces_another;
use crate::documents::fhir::resource::{Resource, name_of};
use crate::documents::fhir::size;
use crate::documents::fhir::times::made;
use crate::store::notes::{Name, Note};
use crate::{Bill, Bills, Delivery, Directory, Error, Operation, Subject};

/// The most keys that a Claim takes with its lists and the gateway's answer, besides two for each other name.
const KEYS: usize = 20;

#[derive(Debug, thiserror::Error)]
#[error("the resource at line {line}: {flaw}")]
pub struct Rejected {
    pub line: usize,
    pub flaw: Flaw,
}

/// Claims and Bundles, as JSON or NDJSON. It has a delivery even if it cannot be mapped.
pub struct File<'a> {
    delivery: Arc<Delivery>,
    resources: Vec<Piece<'a>>,
    /// One for each Claim.
    entries: Vec<(Known, Arrival)>,
}

/// What should be a Claim or a Bundle.
struct Piece<'a> {
    text: &'a str,
    line: usize,
    /// How many Claims come before it.
    turn: usize,
}

impl<'a> File<'a> {
    pub fn new(text: &'a str) -> File<'a> {
        let (mut resources, mut entries) = (Vec::new(), Vec::new());
        let (mut delivery, mut tally) = (Delivery::default(), Tally::default());
        for (line, text) in split(text) {
            resources.push(Piece { text, line, turn: entries.len() });
            let Ok(value) = serde_json::from_str(text) else { continue };
            let bundle = bundle_in(&value);
            let (all, claims) = (bundle.entries(), claims_in(&value, bundle.entries()));
            if request::check(&value).is_err() || size::check_all(&value, all, &claims).is_err() {
                continue;
            }
            for (place, claim) in claims {
                entries.push(enter(claim, all.beside(place), &mut delivery, &mut tally));
            }
        }
        File { delivery: delivery.into(), resources, entries }
    }

    pub fn delivery(&self) -> &Delivery {
        &self.delivery
    }

    /// Maps each resource by itself, so that one that is wrong stops no other. A Bundle maps whole or
    /// not at all, and the Claims of a `transaction` are also saved together.
    pub fn each(&self, directory: &Directory) -> Vec<Result<Bills, Rejected>> {
        if self.resources.is_empty() {
            return vec![Err(Rejected { line: 1, flaw: Flaw::Empty })];
        }
        let of_piece = |piece: &Piece| match self.map(piece, directory) {
            Ok(all) => Vec::from_iter(all.into_iter().map(Ok)),
            Err(flaw) => vec![Err(Rejected { line: piece.line, flaw })],
        };
        self.resources.iter().flat_map(of_piece).collect()
    }

    /// Maps every Claim, or else says which is the first that is wrong.
    pub fn bills(&self, directory: &Directory) -> Result<Vec<Bill>, Rejected> {
        let all = Result::<Vec<_>, _>::from_iter(self.each(directory))?;
        Ok(all.into_iter().flat_map(|bills| bills.0).collect())
    }

    fn map(&self, piece: &Piece, directory: &Directory) -> Result<Vec<Bills>, Flaw> {
        if piece.text.contains('\0') {
            return Err(Flaw::Encoding);
        }
        let value: Value = ledgerline_input::json::parse(piece.text)?;
        let bundle = bundle_in(&value);
        let (all, claims) = (bundle.entries(), claims_in(&value, bundle.entries()));
        let is_bundle = value["resourceType"] == "Bundle";
        if is_bundle && value["entry"].get(ENTRIES).is_some() {
            return Err(Flaw::Entries);
        }
        if let Some(place) = all.misplaced() {
            return Err(Flaw::Misplaced(place + 1));
        }
        request::check(&value)?;
        if claims.is_empty() {
            return Err(Flaw::OtherResource("Bundle without Claims".into()));
        }
        size::check_all(&value, all, &claims)?;
        let whole = Spelling::of(piece.text.as_bytes());
        let count = value["entry"].as_array().filter(|_| is_bundle).map_or(0, Vec::len);
        let spellings = Vec::from_iter(whole.field("entry").items().take(count));
        let bills = claims.into_iter().zip(piece.turn..).map(|((place, claim), turn)| {
            let ((known, arrival), delivery) = (self.entries[turn], self.delivery.clone());
            let (made, zone) = (made(claim), directory.time_zone.clone());
            let entry = Entry { known, made, arrival, zone, is_reissue: false, turn, delivery };
            let text = (!is_bundle).then_some(piece.text);
            let spelling = spellings.get(place).map_or(whole, |it| it.field("resource"));
            let bill = map(claim, text, spelling, all.beside(place), entry, directory);
            bill.map_err(|flaw| if is_bundle { Flaw::Entry(place + 1, flaw.into()) } else { flaw })
        });
        let bills = Result::<Vec<_>, _>::from_iter(bills)?;
        let keys = bills.iter().map(|it| KEYS + 2 * it.aliases.len()).sum::<usize>();
        Ok(match is_bundle && value["type"] == "transaction" {
            true if keys > limits::PART_KEYS => return Err(Flaw::Transaction),
            true => vec![Bills(bills)],
            false => bills.into_iter().map(|bill| Bills(vec![bill])).collect(),
        })
    }
}

/// Notes that the Claims in a text have arrived, so that they keep their place among later ones even
/// if they cannot be mapped yet.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Receive {
    pub text: String,
}

impl Subject for Receive {}

impl Operation for Receive {
    const NAME: &str = "receive";

    type Output = ();

    async fn perform(&self, transaction: &Transaction) -> Result<(), Error> {
        // The notes take transactions of their own, and this one would be refused if it were empty.
        Note::Arrival(Name::of(&self.text)).read::<u64>(transaction).await?;
        File::new(&self.text).delivery().note(transaction.client(), Options::default()).await
    }
}

/// Maps every Claim in JSON or NDJSON text, or else says which is the first that is wrong.
pub fn read_all(text: &str, directory: &Directory) -> Result<Vec<Bill>, Rejected> {
    File::new(text).bills(directory)
}

/// Maps one Claim, or all the Claims in one Bundle.
pub fn read(document: &str, directory: &Directory) -> Result<Vec<Bill>, Flaw> {
    serde_json::from_str::<IgnoredAny>(document)?;
    read_all(document, directory).map_err(|rejected| rejected.flaw)
}

/// The text of each JSON value, with the number of its first line. One that is malformed runs to the
/// end of its line in NDJSON. Elsewhere nothing tells where it ends, so it is the last.
fn split(text: &str) -> Vec<(usize, &str)> {
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let is_ndjson = text.lines().all(|line| line.starts_with('{') || line.trim_ascii().is_empty());
    let (mut pieces, mut line, mut rest) = (Vec::new(), 1, text);
    loop {
        let start = rest.trim_ascii_start();
        let mut values = serde_json::Deserializer::from_str(start).into_iter::<IgnoredAny>();
        let length = match values.next() {
            None => return pieces,
            Some(Ok(_)) => values.byte_offset(),
            // If it has taken in more than its own line, the next lines may be parts of it.
            Some(Err(error)) if is_ndjson && (error.line(), error.column()) <= (2, 1) => {
                start.find('\n').unwrap_or(start.len())
            }
            Some(Err(_)) => start.len(),
        };
        line += rest[..rest.len() - start.len()].matches('\n').count();
        pieces.push((line, &start[..length]));
        line += start[..length].matches('\n').count();
        rest = &start[length..];
    }
}

/// A Bundle that is too long is not looked into.
fn bundle_in(value: &Value) -> Bundle<'_> {
    let is_read = value["resourceType"] == "Bundle" && value["entry"].get(ENTRIES).is_none();
    if is_read { Bundle::of(value) } else { Bundle::default() }
}

/// Whatever is not a Bundle should be a Claim.
fn claims_in<'a>(value: &'a Value, entries: Entries<'a>) -> Vec<(usize, &'a Value)> {
    if value["resourceType"] == "Bundle" { entries.claims().collect() } else { vec![(0, value)] }
}

/// Adds a Claim to its delivery. It may still have any flaw.
fn enter(
    claim: &Value,
    beside: Entries,
    delivery: &mut Delivery,
    tally: &mut Tally,
) -> (Known, Arrival) {
    let own = name_of(Reference::identifiers_of(claim).first(), claim["id"].as_str());
    let is_void = claim["status"] == "cancelled";
    let is_original = !is_void && !replaces_another(claim);
    let mut said = beside.completed(claim);
    beside.detach(&mut said);
    let prior = Resource::prior_of(&said);
    // A void says little else by which it could be told from an earlier one that was rejected.
    let edition = is_void.then(|| format!("{} {}", claim["id"], claim["meta"]));
    let content = Name::of_all(&(&own, content_of(said), edition));
    let account = own.as_deref().unwrap_or_default();
    let known = tally.next(content, account, is_original);
    let identifier = Name::of_all(&(&own, is_original));
    delivery.add_entry(known, made(claim), account, is_void);
    let by_id = name_of(None, claim["id"].as_str());
    let plain = Vec::from_iter(prior.iter().filter_map(|name| plain_reference(name)));
    for of in prior.iter().chain(&plain).map(|name| Name::of(name)) {
        match is_void {
            true => {
                own.iter().chain(&by_id).for_each(|it| delivery.add_successor(Name::of(it), of))
            }
            false => delivery.add_correction(known, of),
        }
    }
    if !is_void {
        delivery.add_part(identifier);
    }
    if !is_original {
        delivery.add_part(content);
    }
    if known.name != content {
        delivery.add_part(known.name);
    }
    (known, Arrival::Alone { content, identifier })
}
