//! Where a hospital keeps the [entries](Entry) of its claims, and how one leads to its claim.
//!
//! | record | has | is |
//! |---|---|---|
//! | A [`Sheet`] | The entries of one name and month | In no region, since a patient's plans may be in several |
//! | A plan's | The entries that rest on one of that plan's denials | Beside that plan's claims |
//! | A key note | The key of an entry's claim | In that claim's region |
//!
//! No entry is ever dropped.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use ledgerline_client::secrecy::{PrivateKey, Secret};
use ledgerline_client::{Client, Key, Transaction, Value, limits};

use super::care::{Entry, Party, Tag};
use super::overlap::Days;
use crate::model::tables::care_recorded_since;
use crate::store::notes::Name;
use crate::store::passed;
use crate::{ClaimId, Day, Error};

/// The most sheets that a version is on. They must fit into a transaction, with all else that it reads.
const SHEETS: usize = 200;

/// What a sheet may grow to. The rest of a value is for its encryption.
const SHEET_BYTES: usize = limits::VALUE_BYTES - 64;

pub(crate) fn are_kept(client: &Client) -> bool {
    care_recorded_since(client.charter().at(client.now())).is_some()
}

pub(crate) fn require_kept(client: &Client) -> Result<(), Error> {
    are_kept(client).then_some(()).ok_or(Error::OldCharter("the record of a hospital's care"))
}

/// The record of one name and month.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sheet(Name);

impl Sheet {
    /// Those of these `names` on any of these `days`. It stops once they are [too many](Sheet::require_few).
    pub fn all(names: &BTreeSet<Tag>, days: impl Iterator<Item = Days>) -> Vec<Sheet> {
        let month = |Day(day): Day| day / 10_000 * 12 + day / 100 % 100;
        let months = days.flat_map(|(first, last)| (month(first)..=month(last)).take(SHEETS + 1));
        let months = BTreeSet::from_iter(months);
        let all = months.iter().flat_map(|month| names.iter().map(move |name| (name, month)));
        all.take(SHEETS + 1).map(|it| Sheet(Name::of_all(&("care", it)))).collect()
    }

    pub fn of(entry: &Entry) -> Vec<Sheet> {
        Sheet::all(&entry.own().names, entry.services().map(|it| it.days))
    }

    pub fn require_few(all: &[Sheet]) -> Result<(), Error> {
        let why = || {
            format!(
                "a claim's months, times its account numbers and its names for the patient, can be at most {SHEETS}, so \
                 bill its care in parts"
            )
        };
        (all.len() <= SHEETS).then_some(()).ok_or_else(|| Error::Refused(why()))
    }

    /// Where there are no pseudonyms, a hospital has no key of its own. Only one who knows the name can then open it.
    fn secret(self) -> PrivateKey {
        Secret::from_bytes(&self.0.start::<32>()).expect("a name has the size of a secret").into()
    }

    /// Each key that it may have been written under.
    async fn secrets(self, transaction: &Transaction) -> Result<Vec<PrivateKey>, Error> {
        let all = transaction.vault().digest_keys().await?;
        Ok(if all.is_empty() { vec![self.secret()] } else { all })
    }

    fn key(self, client: &Client, secret: &PrivateKey) -> Key {
        let digest = secret.digest(&self.0.start::<32>());
        format!("billed/{}/{}", client.name(), hex::encode(digest)).into()
    }

    /// The key at which calls that write it may share a transaction.
    pub fn queue_key(self, client: &Client) -> Key {
        self.key(client, &self.secret())
    }

    /// Has a first attempt [guess](Transaction::get_expecting_none) that it is empty, so that reading it asks no one.
    pub async fn expect_empty(self, transaction: &Transaction) -> Result<(), Error> {
        for secret in self.secrets(transaction).await? {
            transaction.get_expecting_none(self.key(transaction.client(), &secret)).await?;
        }
        Ok(())
    }

    async fn read_under(
        self,
        transaction: &Transaction,
        secret: &PrivateKey,
    ) -> Result<Vec<Entry>, Error> {
        let key = self.key(transaction.client(), secret);
        let Some(value) = transaction.get(&key).await? else { return Ok(Vec::new()) };
        let entries = secret.open(key.as_str(), &value).and_then(|it| borsh::from_slice(&it).ok());
        entries.ok_or(Error::Malformed("record of care"))
    }

    async fn read(self, transaction: &Transaction) -> Result<Vec<Entry>, Error> {
        let secrets = self.secrets(transaction).await?;
        let each = secrets.iter().map(|secret| self.read_under(transaction, secret));
        Ok(try_join_all(each).await?.into_iter().flatten().collect())
    }

    pub async fn enter(self, transaction: &Transaction, entry: &Entry) -> Result<(), Error> {
        transaction.vault().digest_keys().await?;
        let secret = transaction.vault().private_key().map_err(Error::Locked)?;
        let secret = secret.unwrap_or_else(|| self.secret());
        if let Some(bytes) = with(self.read_under(transaction, &secret).await?, entry)? {
            let key = self.key(transaction.client(), &secret);
            transaction.put(&key, secret.encrypt(key.as_str(), bytes));
        }
        Ok(())
    }
}

/// The bytes of a record once it has an `entry`, unless it has that already.
fn with(mut all: Vec<Entry>, entry: &Entry) -> Result<Option<Vec<u8>>, Error> {
    let is_its = |it: &Entry| it.own().key == entry.own().key;
    if all.iter().any(|it| it == entry || (is_its(it) && it.knows_more_than(entry))) {
        return Ok(None);
    }
    all.retain(|it| !is_its(it));
    all.push(entry.clone());
    let bytes = borsh::to_vec(&all).expect("encoding into memory cannot fail");
    let why = "the record of one account's or one patient's care in a month is full, at 1 MiB";
    (bytes.len() <= SHEET_BYTES).then_some(Some(bytes)).ok_or_else(|| Error::Refused(why.into()))
}

/// The entries on any of these `sheets`. Those of a sheet are newest first.
pub(crate) async fn read(transaction: &Transaction, sheets: &[Sheet]) -> Result<Vec<Entry>, Error> {
    if !are_kept(transaction.client()) {
        return Ok(Vec::new());
    }
    let all = try_join_all(sheets.iter().map(|it| it.read(transaction))).await?;
    Ok(distinct(all.into_iter().flat_map(|it| it.into_iter().rev())))
}

/// Leaves out each that is there twice, or that another knows more than.
pub(super) fn distinct(entries: impl Iterator<Item = Entry>) -> Vec<Entry> {
    let (mut all, mut places) = (Vec::<Entry>::new(), BTreeMap::<Tag, Vec<usize>>::new());
    for entry in entries {
        let places = places.entry(entry.own().key).or_default();
        if places.iter().any(|at| all[*at] == entry || all[*at].knows_more_than(&entry)) {
            continue;
        }
        match places.iter().find(|at| entry.knows_more_than(&all[**at])) {
            Some(at) => all[*at] = entry,
            None => {
                places.push(all.len());
                all.push(entry);
            }
        }
    }
    all
}

const RELIED: &str = "relied";

/// The entries that rest on a denial by the plan of the stored `id`. Few plans have any, and for the others this asks no
/// replica.
pub(super) async fn read_plan(
    transaction: &Transaction,
    id: &ClaimId,
) -> Result<Vec<Entry>, Error> {
    if passed::are_kept(transaction.client()) {
        transaction.get_expecting_none(passed::key(id, RELIED)).await?;
    }
    passed::read(transaction, &passed::key(id, RELIED)).await
}

pub(super) async fn enter_in_plan(
    transaction: &Transaction,
    id: &ClaimId,
    entry: &Entry,
) -> Result<(), Error> {
    let key = passed::key(id, RELIED);
    let bytes = with(passed::read(transaction, &key).await?, entry)?;
    bytes.map_or(Ok(()), |it| passed::write(transaction, key, it))
}

fn note_at(region: &str, provider: &str, payer: &str, Tag(digest): Tag) -> Key {
    format!("keynote/{region}/{provider}/{payer}/{}", hex::encode(digest)).into()
}

/// Lets an entry lead to the stored claim `id`. Without this, its lines count as live under any other member id. So its
/// insurer writes it with a denial, and its hospital with a void.
pub(crate) fn note_key(transaction: &Transaction, id: &ClaimId) {
    if are_kept(transaction.client()) {
        let key = note_at(&id.region, &id.provider, &id.payer, Tag::of_key(id));
        transaction.put(key, id.claim_key().as_str());
    }
}

/// The stored id of a `party`, if that has the member id of a revealed claim `like` it, or has been noted.
pub(super) async fn find(
    transaction: &Transaction,
    party: &Party,
    like: &ClaimId,
) -> Result<Option<ClaimId>, Error> {
    find_by(transaction, party, like, |key| async { Ok(transaction.get(key).await?) }).await
}

/// The same, by a note that `get` reads.
pub(super) async fn find_by<Noted: Future<Output = Result<Option<Value>, Error>>>(
    transaction: &Transaction,
    party: &Party,
    like: &ClaimId,
    get: impl FnOnce(Key) -> Noted,
) -> Result<Option<ClaimId>, Error> {
    let is_it = |id: &ClaimId| Tag::of_key(id) == party.key;
    if party.member == Tag::of_member(like) {
        let id = ClaimId { payer: party.payer.clone(), ..like.numbered(party.number) };
        match id.stored(transaction.vault()).await {
            Ok(id) if is_it(&id) => return Ok(Some(id)),
            Err(error @ Error::Ledger(_)) => return Err(error),
            // One insurer's lost key must not stop the claims to others.
            _ => {}
        }
    }
    let noted = get(note_at(&party.region, &like.provider, &party.payer, party.key));
    let id = noted.await?.and_then(|it| ClaimId::from_key(&str::from_utf8(&it).ok()?.into()));
    Ok(id.filter(is_it))
}
