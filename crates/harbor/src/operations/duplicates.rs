//! The insurer's check that no service is paid for under two claims.
//!
//! Each line that a ruling approves leaves a key in the table `service`, which lists the claims that were approved for
//! that service. A key only leads to those claims, and their own records decide. So a void need not touch it, and two
//! services may share one. Every ruling also writes its patient's deductible, so no two can pass each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use borsh::BorshSerialize;
use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::secrecy::PrivateKey;
use ledgerline_client::{Key, Transaction, Value, Vault, VaultError, limits};
use sha2::{Digest, Sha256};

use crate::documents::shown::Shown;
use crate::documents::x12::Sender;
use crate::model::days::DAY;
use crate::model::tables::kept_since;
use crate::store::origin;
use crate::store::source::{find, lineage};
use crate::{
    Cents, Claim, ClaimId, Dated, Day, Error, LineRuling, Record, Response, Source, Voided, opened,
};

/// How much of a service's digest is in its key.
const NAME_BYTES: usize = 4;

/// What two lines must have in common to be duplicates, besides their patient and their hospital.
#[derive(PartialEq, BorshSerialize)]
struct Service<'a> {
    day: Day,
    procedure: &'a str,
    modifiers: BTreeSet<String>,
    /// That of a late charge under a bare revenue code, which adds to whatever its day has there already.
    charge: Option<Cents>,
}

impl<'a> Service<'a> {
    /// That of the line `at` this place, which is of the `undated` day unless it has one.
    fn of(claim: &'a Claim, shown: &Shown, at: usize, undated: Day) -> Service<'a> {
        let line = &claim.lines[at];
        let is_a_sum = shown.place.is_some() && shown.sums[at] && shown.rooms[at].is_none();
        Service {
            day: shown.days[at].map_or(undated, |(first, _)| first),
            procedure: &line.procedure,
            modifiers: line.modifiers.iter().map(|it| it.to_ascii_uppercase()).collect(),
            charge: (is_a_sum && claim.is_late_charge()).then_some(line.billed),
        }
    }

    /// The `secret` keeps an operator from testing guesses at its day and its modifiers.
    fn key(&self, id: &ClaimId, secret: Option<&PrivateKey>) -> Key {
        let ClaimId { region, patient, provider, payer, .. } = id;
        let text = borsh::to_vec(&("service", patient, provider, self));
        let text = text.expect("encoding into memory cannot fail");
        let digest = secret.map_or_else(|| Sha256::digest(&text).into(), |it| it.digest(&text));
        format!("service/{region}/{patient}/{payer}/{}", hex::encode(&digest[..NAME_BYTES])).into()
    }
}

/// Another claim of the same patient and hospital.
struct Other {
    claim: Claim,
    shown: Shown,
    /// The days that a line may be of, if it does not say.
    undated: (Day, Day),
}

impl Other {
    /// All that is known of when it was first billed is that this was no later than its record.
    async fn open(vault: Vault<'_>, key: &Key, stored: Dated<Value>) -> Result<Other, Error> {
        let (value, why) = match opened(vault, key, stored.record.clone()).await {
            Err(Error::Locked(why)) => (stored.record, Some(why)),
            opened => opened?,
        };
        let mut claim = Claim::from_value(&value).ok_or(Error::Malformed(Claim::NAME))?;
        claim.unopened = why.or(claim.unopened);
        let stated = claim.days.filter(|_| claim.unopened.is_some());
        let undated = stated.unwrap_or((Day::FIRST, Day::of(stored.at + DAY)));
        Ok(Other { shown: Shown::or_bare(&claim), claim, undated })
    }

    /// With its ruling. `None` if it has none, or is void.
    async fn standing(
        transaction: &Transaction,
        id: &ClaimId,
    ) -> Result<Option<(Other, Response)>, Error> {
        let key = id.claim_key();
        let (stored, response, void) = try_join!(
            transaction.dated(key.clone()),
            find::<Response>(transaction, id.response_key()),
            find::<Voided>(transaction, id.void_key()),
        )?;
        let (Some(stored), Some(response), None) = (stored, response, void) else {
            return Ok(None);
        };
        let mut other = Other::open(transaction.vault(), &key, stored).await?;
        if other.claim.unopened.is_none() && other.shown.days.contains(&None) {
            let mut versions = lineage(transaction, id).await?;
            let times = origin::restore_times(transaction, id, &mut versions).await?;
            let billed = versions[versions.len() - 1].at;
            let earliest = times.earliest.and_then(|it| it.last().copied()).unwrap_or(billed);
            other.undated = (Day::of(earliest), Day::of(billed));
        }
        Ok(Some((other, response)))
    }

    /// Whether its line `at` this place may be for a `service`. Of one that has been erased, only the code is known.
    fn bills(&self, at: usize, service: &Service) -> bool {
        let Other { claim, shown, undated: (first, last) } = self;
        claim.lines[at].procedure == service.procedure
            && (shown.days[at].is_some() || (*first..=*last).contains(&service.day))
            && (claim.unopened.is_some() || Service::of(claim, shown, at, service.day) == *service)
    }
}

/// The places of the lines that cost something, and are not denied.
fn approved<'a>(claim: &'a Claim, ruled: &'a [LineRuling]) -> impl Iterator<Item = usize> + 'a {
    let lines = claim.lines.iter().zip(ruled).enumerate();
    lines.filter(|(_, (line, it))| line.billed > 0 && it.denial.is_none()).map(|(at, _)| at)
}

/// A hospital and its physicians each bill their own part of a visit, under one code.
fn are_of_two_kinds(claims: [&Claim; 2]) -> bool {
    let [one, other] = claims.map(|it| Sender::of([it]).map(|it| it.is_institutional));
    one.zip(other).is_some_and(|(one, other)| one != other)
}

/// What a ruling repeats of other claims, and the keys that it is to leave.
#[derive(Default)]
pub(crate) struct Duplicates {
    pub doubts: Vec<String>,
    /// The stored numbers of the claims that each key lists.
    lists: BTreeMap<Key, Vec<u64>>,
}

impl Duplicates {
    /// Checks the newest version in the `lineage` of the stored claim `id`, whose lines are to be `ruled` on so.
    pub async fn find(
        transaction: &Transaction,
        id: &ClaimId,
        lineage: &[Dated<Claim>],
        shown: &Shown,
        ruled: &[LineRuling],
    ) -> Result<Duplicates, Error> {
        let (claim, billed) = (&lineage[0].record, Day::of(lineage[lineage.len() - 1].at));
        let service = |at| (at, Service::of(claim, shown, at, billed));
        let mut own = Vec::from_iter(approved(claim, ruled).map(service));
        let Some(earliest) = own.iter().map(|(_, it)| it.day).min() else {
            return Ok(Duplicates::default());
        };
        let (mut found, listed_from) = Duplicates::read(transaction, id, claim, &own).await?;
        let listed = found.lists.values().flat_map(|it| it.iter().rev());
        let mut others = Vec::from_iter(listed.map(|it| id.numbered(*it)));
        if earliest < listed_from {
            others.extend(Box::pin(search(transaction, id, &own)).await?);
        }
        let replaced = lineage.iter().filter_map(|it| it.record.replaces);
        let mut gone = BTreeSet::from_iter(replaced.chain([id.id]));
        let mut seen = BTreeSet::from_iter(gone.iter().map(|it| id.numbered(*it).claim_key()));
        for its_id in others.into_iter().filter(|it| seen.insert(it.claim_key())) {
            let Some((other, response)) = Box::pin(Other::standing(transaction, &its_id)).await?
            else {
                gone.extend((its_id.patient == id.patient).then_some(its_id.id));
                continue;
            };
            if are_of_two_kinds([claim, &other.claim]) {
                continue;
            }
            let number = its_id.revealed(transaction.vault()).await?.id;
            let is_repeated = |(_, own): &mut (usize, Service)| {
                approved(&other.claim, &response.lines).any(|at| other.bills(at, own))
            };
            found.doubts.extend(own.extract_if(.., is_repeated).map(|(at, _)| {
                format!("line {} may be a duplicate of one in claim {number}", at + 1)
            }));
            if own.is_empty() {
                break;
            }
        }
        for list in found.lists.values_mut() {
            list.retain(|it| !gone.contains(it));
            list.push(id.id);
        }
        Ok(found)
    }

    /// What the keys of a `claim`'s services list, and the first day from which they list every claim.
    async fn read(
        transaction: &Transaction,
        id: &ClaimId,
        claim: &Claim,
        own: &[(usize, Service<'_>)],
    ) -> Result<(Duplicates, Day), Error> {
        let (vault, client) = (transaction.vault(), transaction.client());
        let charter = client.charter().at(client.now());
        let Some(since) = kept_since(charter, "service", "/{payer}/{service_digest}") else {
            return Ok((Duplicates::default(), Day::LAST));
        };
        let has_one_secret = match vault.digest_keys().await {
            Err(VaultError::Locked(_)) => false,
            secrets => secrets?.len() <= 1,
        };
        let secret = vault.private_key().map_err(Error::Locked)?;
        let keys = BTreeSet::from_iter(own.iter().map(|(_, it)| it.key(id, secret.as_ref())));
        if keys.iter().any(|it| it.as_str().len() > limits::KEY_BYTES) {
            return Ok((Duplicates::default(), Day::LAST));
        }
        let read = async |key: Key| {
            let value = match claim.replaces {
                None => transaction.get_expecting_none(key.clone()).await?,
                Some(_) => transaction.get(key.clone()).await?,
            };
            let numbers = value.iter().flat_map(|it| it.as_chunks().0);
            Ok::<_, Error>((key, Vec::from_iter(numbers.copied().map(u64::from_be_bytes))))
        };
        let lists = try_join_all(keys.into_iter().map(read)).await?.into_iter().collect();
        // The keys of a ruling from before then were never written, or go by a secret that has been given up.
        let since = since.max(origin::loaded_before(charter)).max(vault.remembers_since());
        let founded =
            charter.chain().last().map_or(SystemTime::UNIX_EPOCH, |it| it.begins().date());
        let listed_from = if !has_one_secret || id.coverage().aliases(vault).len() > 1 {
            Day::LAST
        } else if since > founded {
            Day::of(since + DAY).next()
        } else {
            Day::FIRST
        };
        Ok((Duplicates { doubts: Vec::new(), lists }, listed_from))
    }

    pub fn save(self, transaction: &Transaction) {
        for (key, list) in self.lists {
            transaction.put(key, Vec::from_iter(list.into_iter().flat_map(u64::to_be_bytes)));
        }
    }
}

/// The patient's claims from the same hospital that may have one of these services, for days that no key covers.
async fn search(
    transaction: &Transaction,
    id: &ClaimId,
    own: &[(usize, Service<'_>)],
) -> Result<Vec<ClaimId>, Error> {
    let (vault, mut found) = (transaction.vault(), Vec::new());
    for alias in id.coverage().aliases(vault) {
        let prefix = ClaimId { patient: alias.patient, ..id.clone() }.prefix(Claim::NAME);
        for row in transaction.scan_aside(prefix).await? {
            let (key, stamp, value) = (row.key, row.stamp, row.value);
            let Some(its_id) = ClaimId::from_key(&key).filter(|it| it != id) else { continue };
            // Procedures are among its fields, so most bodies need not be opened.
            let lines = Claim::from_value(&value).map_or(Vec::new(), |it| it.lines);
            if lines.iter().any(|line| own.iter().any(|(_, it)| it.procedure == line.procedure)) {
                let stored = Dated { at: stamp.ts.date(), record: value };
                let other = Other::open(vault, &key, stored).await?;
                let is_alike = |at| own.iter().any(|(_, it)| other.bills(at, it));
                found.extend((0..lines.len()).any(is_alike).then_some(its_id));
            }
        }
    }
    Ok(found)
}
