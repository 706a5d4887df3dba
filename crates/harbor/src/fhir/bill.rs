//! The hospital's side: from a Claim resource to Harbor's lines.

use borsh::BorshSerialize;
use futures::future::try_join_all;
use ledgerline_client::{IDEMPOTENCY_TABLE, Key, Transaction};
use serde::de::IgnoredAny;
use serde_json::{Map, Value, json};
use sha2::{Digest, Sha256};

use super::resource::Resource;
use super::{Directory, Patient};
use crate::{ClaimId, Error, Operation, Submit};

/// The most items in a Claim. Settling one touches four keys, and a part holds a thousand.
pub const ITEMS: usize = 200;

/// Each Claim has this many ids to itself, so that two collide at their first lines or not at all.
const ID_SPACING: u64 = 256;

/// Ids stay below 2^53, so that they survive every JSON reader.
const ID_BITS: u32 = 53;

/// A Claim resource, mapped and ready to submit. Submitting it again ends in `AlreadyExists`, and
/// submitting another with its identifier in [`Error::IdentifierReused`].
#[derive(Clone, Debug, BorshSerialize)]
pub struct Bill {
    pub(super) lines: Vec<Submit>,
    /// The digest of its identifier.
    name: [u8; 32],
    /// The digest of what it says, and of what the directory made of that.
    content: [u8; 32],
}

/// What is wrong with a resource. Only [`Flaw::Json`] can quote a patient's data.
#[derive(Debug, thiserror::Error)]
pub enum Flaw {
    #[error("not a FHIR Claim: {0}")]
    Json(#[from] serde_json::Error),
    #[error("it is a {0}, not a Claim")]
    OtherResource(String),
    #[error("only a Claim whose status is `active` and whose use is `claim` asks for payment")]
    NotPayable,
    #[error("it has a modifierExtension, which may change what it means")]
    Modified,
    #[error("it needs 1 to {ITEMS} items, each with a sequence of its own")]
    Items,
    #[error("item {0} needs a net or a unitPrice that comes to whole cents, from 0 to 42949672.95")]
    Amount(u16),
    #[error("its total is not the sum of its items")]
    Total,
    #[error("it has an amount in {0}, which is not the directory's currency")]
    Currency(String),
    #[error("it needs an identifier or an id, so that it cannot be billed twice")]
    Nameless,
    #[error("its {0} is not in the directory")]
    Unlisted(&'static str),
    #[error("its {0} has identifiers that stand for more than one in the directory")]
    Ambiguous(&'static str),
    #[error("its {0} must refer to exactly one contained resource, which has an identifier")]
    Contained(&'static str),
    #[error("the productOrService of item {0} is not in the directory")]
    UnlistedCode(u16),
}

#[derive(Debug, thiserror::Error)]
#[error("the resource at line {line}: {flaw}")]
pub struct Rejected {
    pub line: usize,
    pub flaw: Flaw,
}

/// Whether a Harbor claim's document is a Claim resource, as that of a first line is.
pub fn is_claim(document: &[u8]) -> bool {
    Resource::parse(document).is_ok()
}

impl Bill {
    /// Maps every resource in JSON or NDJSON text, or else says which is the first that is wrong.
    pub fn read_all(text: &str, directory: &Directory) -> Result<Vec<Bill>, Rejected> {
        let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
        let (mut bills, mut end) = (Vec::new(), 0);
        while let Some(value) = values.next() {
            let start = text.len() - text[end..].trim_ascii_start().len();
            end = values.byte_offset();
            let bill =
                value.map_err(Flaw::from).and_then(|_| Bill::new(&text[start..end], directory));
            let line = || text[..start].matches('\n').count() + 1;
            bills.push(bill.map_err(|flaw| Rejected { line: line(), flaw })?);
        }
        Ok(bills)
    }

    pub fn new(document: &str, directory: &Directory) -> Result<Bill, Flaw> {
        let resource = Resource::parse(document.as_bytes())?;
        if let Some(other) = resource.currencies().find(|found| *found != directory.currency) {
            return Err(Flaw::Currency(other.to_owned()));
        }
        let Patient { region, id: patient } = directory.patient(&resource.patient)?;
        let name = Sha256::digest(resource.name().ok_or(Flaw::Nameless)?).into();
        let first = ClaimId {
            region,
            patient,
            provider: directory.member("provider", &resource.provider)?,
            payer: directory.member("insurer", &resource.insurer)?,
            id: first_id(&name),
        };
        let mut unplaced = document.as_bytes().to_vec();
        let line = |(item, claim)| {
            Ok(Submit {
                claim,
                procedure: directory.procedure(item)?,
                billed: item.billed()?,
                document: std::mem::take(&mut unplaced),
                note: Vec::new(),
            })
        };
        let lines = resource.item.iter().zip(line_ids(&first)).map(line);
        let lines: Vec<Submit> = lines.collect::<Result<_, Flaw>>()?;
        Ok(Bill { name, content: content_of(document, &lines)?, lines })
    }

    /// Where the hospital notes the content that it has submitted under this identifier. The claim's
    /// own key would not do, since it changes with the patient and the insurer.
    fn note_key(&self) -> Key {
        let (hospital, name) = (&self.id().provider, hex::encode(self.name));
        format!("{IDEMPOTENCY_TABLE}/{hospital}/claim-{name}").into()
    }

    /// Of its first line. The same identifier always gives the same id.
    pub fn id(&self) -> &ClaimId {
        &self.lines[0].claim
    }
}

impl Operation for Bill {
    const NAME: &str = "bill";

    /// The cents that the contract allows for all its items.
    type Output = u64;

    async fn run(&self, transaction: &Transaction) -> Result<u64, Error> {
        let key = self.id().claim_key();
        match &transaction.get_many([self.note_key(), key.clone()]).await?[..] {
            [None, None] => transaction.create(self.note_key(), self.content.to_vec()),
            [Some(noted), _] if noted[..] == self.content => {
                return Err(ledgerline_client::Error::AlreadyExists { key }.into());
            }
            _ => return Err(Error::IdentifierReused),
        }
        let allowed = try_join_all(self.lines.iter().map(|line| line.run(transaction))).await?;
        Ok(allowed.into_iter().map(u64::from).sum())
    }
}

/// Leaves out what changes when a Claim is exported again: its layout, and a server's `id` and `meta`.
fn content_of(document: &str, lines: &[Submit]) -> Result<[u8; 32], Flaw> {
    let mut said: Map<String, Value> = serde_json::from_str(document)?;
    said.retain(|field, _| field != "id" && field != "meta");
    let mapped = |line: &Submit| json!([line.claim.claim_key().as_str(), line.procedure]);
    let mut content = json!([said, lines.iter().map(mapped).collect::<Value>()]);
    content.sort_all_objects();
    Ok(Sha256::digest(content.to_string()).into())
}

fn first_id(name: &[u8; 32]) -> u64 {
    let id = u64::from_be_bytes(name.as_chunks().0[0]) >> (u64::BITS - ID_BITS);
    id - id % ID_SPACING
}

pub(super) fn line_ids(first: &ClaimId) -> impl Iterator<Item = ClaimId> {
    (0..).map(|place| ClaimId { id: first.id.wrapping_add(place), ..first.clone() })
}
