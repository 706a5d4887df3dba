//! The insurer's check that no service is paid for under two claims.
//!
//! Each line that a ruling approves leaves a key for each of its days in the table `service`, which lists the claims
//! that were approved for that service. A key only leads to those claims, and their own records decide. So a void need
//! not touch it, and two services may share one. Every ruling also writes its patient's deductible, so no two can pass
//! each other.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::secrecy::PrivateKey;
use ledgerline_client::{Key, Level, Transaction, Value, Vault, VaultError, limits};
use ledgerline_x12::{Room, share_a_night};
use sha2::{Digest, Sha256};

use crate::accounts::account::months;
use crate::accounts::care::{has_two_parts, is_institutional};
use crate::accounts::overlap::{Days, coincide, each_day, meet};
use crate::documents::shown::Shown;
use crate::model::days::DAY;
use crate::store::origin::{self, ruled_anew_since};
use crate::store::pass::{Pass, Visit, rulings_checked_since};
use crate::store::source::{find, lineage, opened_lineage};
use crate::{
    Cents, Claim, ClaimId, Dated, Day, Error, INSURER, Line, LineRuling, Record, Response, Source,
    Stage, Voided, opened,
};

/// How much of a service's digest is in its key.
const NAME_BYTES: usize = 4;

/// The most keys that a ruling leaves. They are all in the patient's shard, with its other records.
const KEYS: usize = limits::PART_KEYS - 200;

/// The most other claims that a ruling reads at once. Each is three keys, and it may need only the first.
const AT_ONCE: usize = 16;

/// The most that it first reads just the claim of.
const SCREENED: usize = 3 * AT_ONCE;

/// Codes that are no longer share a day's key.
const SHORT_CODE: usize = 4;

/// A line, as far as it tells whether another of its patient and hospital is a duplicate.
struct Service<'a> {
    care: Care<'a>,
    days: Days,
    is_room: bool,
    /// The thousandths of a day that it bills, if it is a room or has just one unit for each of its days.
    counted: Option<u32>,
}

/// What duplicates have in common, besides a day.
#[derive(PartialEq)]
struct Care<'a> {
    procedure: &'a str,
    modifiers: BTreeSet<String>,
    /// That of a late charge under a bare revenue code, which adds to whatever its day has there already.
    charge: Option<Cents>,
}

impl<'a> Service<'a> {
    /// That of the line `at` this place, which is of the `undated` day unless it has one.
    fn of(claim: &'a Claim, shown: &Shown, at: usize, undated: Day) -> Service<'a> {
        let line = &claim.lines[at];
        let is_room = shown.rooms[at].is_some() || Room::named(&line.procedure).is_some();
        let is_a_sum = shown.place.is_some() && shown.sums[at] && !is_room;
        let care = Care {
            procedure: &line.procedure,
            modifiers: line.modifiers.iter().map(|it| it.to_ascii_uppercase()).collect(),
            charge: (is_a_sum && claim.is_late_charge()).then_some(line.billed),
        };
        let (days, units) =
            (shown.days[at].unwrap_or((undated, undated)), line.units.thousandths());
        let is_daily = !is_a_sum && days.0.start() + DAY * units / 1_000 == days.1.start() + DAY;
        Service { care, days, is_room, counted: (is_room || is_daily).then_some(units) }
    }

    /// Two periods may share the day on which one ends and the other begins, unless both count it.
    fn repeats(&self, other: &Service) -> bool {
        let count = |it: &Service| Some(([it.days.0, it.days.1].map(String::from), it.counted?));
        let both_count_a_day = |(own, its)| share_a_night([own, its].into_iter());
        self.care == other.care
            && (coincide(self.days, other.days)
                || count(self).zip(count(other)).is_some_and(both_count_a_day))
    }

    /// A room goes by its months, so that stays which overlap share a key. Any other line goes by each of its first
    /// `days`, as does a room under a name of the contract's own, which a typed claim does not show to be one. A day's
    /// bare revenue codes share a key, since a stay has many on each of its days.
    ///
    /// The `secret` keeps an operator from testing guesses at its day and its modifiers.
    fn keys(&self, id: &ClaimId, secret: Option<&PrivateKey>, days: usize) -> Vec<Key> {
        let ClaimId { region, patient, provider, payer, .. } = id;
        let Care { procedure, modifiers, charge } = &self.care;
        let is_by_day = Room::named(procedure).is_none();
        let days = each_day(self.days).take(if is_by_day { days } else { 0 });
        let months = months(self.is_room.then_some(self.days)).into_iter().flatten();
        let code = if is_by_day && procedure.len() <= SHORT_CODE { "" } else { procedure };
        let key = |when: String| {
            let text =
                borsh::to_vec(&("service", patient, provider, when, code, modifiers, charge));
            let text = text.expect("encoding into memory cannot fail");
            let digest = secret.map_or_else(|| Sha256::digest(&text).into(), |it| it.digest(&text));
            let name = hex::encode(&digest[..NAME_BYTES]);
            format!("service/{region}/{patient}/{payer}/{name}").into()
        };
        days.map(String::from).chain(months).map(key).collect()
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
        claim.lines[at].procedure == service.care.procedure
            && (shown.days[at].is_some() || meet((*first, *last), service.days))
            && (claim.unopened.is_some()
                || Service::of(claim, shown, at, service.days.0.max(*first)).repeats(service))
    }
}

/// The places of the lines that cost something, and are not denied.
fn approved<'a>(claim: &'a Claim, ruled: &'a [LineRuling]) -> impl Iterator<Item = usize> + 'a {
    let lines = claim.lines.iter().zip(ruled).enumerate();
    lines.filter(|(_, (line, it))| line.billed > 0 && it.denial.is_none()).map(|(at, _)| at)
}

/// Whether every approval has its keys. That takes the upgrade, if any were made by an earlier release.
async fn are_all_keyed(transaction: &Transaction) -> Result<bool, Error> {
    let client = transaction.client();
    Ok(rulings_checked_since(client.charter().at(client.now())).is_some()
        && SERVICES.is_done(transaction).await?)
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
        let are_keyed = are_all_keyed(transaction).await?;
        Duplicates::find_if(are_keyed, transaction, id, lineage, shown, ruled).await
    }

    /// It searches the patient's claims, unless all their approvals `are_keyed`.
    async fn find_if(
        are_keyed: bool,
        transaction: &Transaction,
        id: &ClaimId,
        lineage: &[Dated<Claim>],
        shown: &Shown,
        ruled: &[LineRuling],
    ) -> Result<Duplicates, Error> {
        let (claim, billed) = (&lineage[0].record, Day::of(lineage[lineage.len() - 1].at));
        let service = |at| (at, Service::of(claim, shown, at, billed));
        let mut own = Vec::from_iter(approved(claim, ruled).map(service));
        if own.is_empty() {
            return Ok(Duplicates::default());
        }
        let (mut found, has_every_key) = Duplicates::read(transaction, id, claim, &own).await?;
        let listed = found.lists.values().flat_map(|it| it.iter().rev());
        let mut others = Vec::from_iter(listed.map(|it| id.numbered(*it)));
        if !(are_keyed && has_every_key) {
            others.extend(Box::pin(search(transaction, id, &own)).await?);
        }
        let replaced = lineage.iter().filter_map(|it| it.record.replaces);
        let mut gone = BTreeSet::from_iter(replaced.chain([id.id]));
        let mut seen = BTreeSet::from_iter(gone.iter().map(|it| id.numbered(*it).claim_key()));
        others.retain(|it| seen.insert(it.claim_key()));
        let others = Box::pin(with_a_procedure_of(&own, others, transaction)).await?;
        for (place, its_id) in others.iter().enumerate() {
            if place % AT_ONCE == 0 {
                // So that they share their round trips.
                let next = others[place..].iter().take(AT_ONCE);
                let keys = next.flat_map(|it| [it.claim_key(), it.response_key(), it.void_key()]);
                transaction.get_many(keys).await?;
            }
            let Some((other, response)) = Box::pin(Other::standing(transaction, its_id)).await?
            else {
                gone.extend((its_id.patient == id.patient).then_some(its_id.id));
                continue;
            };
            let kinds = is_institutional(claim).zip(is_institutional(&other.claim));
            let are_parts = kinds.is_some_and(|(own, its)| own != its);
            let number = its_id.clone().revealed(transaction.vault()).await?.id;
            let is_repeated = |(at, own): &mut (usize, Service)| {
                !(are_parts && has_two_parts(claim, shown, *at))
                    && approved(&other.claim, &response.lines).any(|at| other.bills(at, own))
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

    /// What the keys of a `claim`'s services list, and whether those are all the keys that they can have.
    async fn read(
        transaction: &Transaction,
        id: &ClaimId,
        claim: &Claim,
        own: &[(usize, Service<'_>)],
    ) -> Result<(Duplicates, bool), Error> {
        let (vault, client) = (transaction.vault(), transaction.client());
        if ruled_anew_since(client.charter().at(client.now())).is_none() {
            return Ok((Duplicates::default(), false));
        }
        let has_one_secret = match vault.digest_keys().await {
            Err(VaultError::Locked(_)) => false,
            secrets => secrets?.len() <= 1,
        };
        let secret = vault.private_key().map_err(Error::Locked)?;
        let keys_of = |days| {
            BTreeSet::from_iter(own.iter().flat_map(|(_, it)| it.keys(id, secret.as_ref(), days)))
        };
        let (mut keys, mut doubts) = (keys_of(KEYS + 1), Vec::new());
        if keys.len() > KEYS {
            keys = keys_of(1);
            doubts.push(format!(
                "its lines have more than {KEYS} days in all, so later claims will be compared only with their first days"
            ));
        }
        if keys.iter().any(|it| it.as_str().len() > limits::KEY_BYTES) {
            return Ok((Duplicates::default(), false));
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
        let has_every_key =
            doubts.is_empty() && has_one_secret && id.coverage().aliases(vault).len() == 1;
        Ok((Duplicates { doubts, lists }, has_every_key))
    }

    pub fn save(self, transaction: &Transaction) {
        for (key, list) in self.lists {
            transaction.put(key, Vec::from_iter(list.into_iter().flat_map(u64::to_be_bytes)));
        }
    }
}

/// Whether a stored claim has the procedure of any of these services. Those are among its fields, so its body need not
/// be opened. `None` if it is malformed.
fn shares_a_procedure(stored: &Value, own: &[(usize, Service)]) -> Option<bool> {
    let is_own = |line: &Line| own.iter().any(|(_, it)| it.care.procedure == line.procedure);
    Some(Claim::from_value(stored)?.lines.iter().any(is_own))
}

/// Leaves out the `claims` that are only for other procedures, as are most that a day's short codes lead to. Their
/// rulings and voids then need not be read.
async fn with_a_procedure_of(
    own: &[(usize, Service<'_>)],
    claims: Vec<ClaimId>,
    transaction: &Transaction,
) -> Result<Vec<ClaimId>, Error> {
    if own.iter().all(|(_, it)| it.care.procedure.len() > SHORT_CODE) {
        return Ok(claims);
    }
    let (first, rest) = claims.split_at(claims.len().min(SCREENED));
    let stored = transaction.get_many(first.iter().map(ClaimId::claim_key)).await?;
    let is_other = |it: &Value| shares_a_procedure(it, own) == Some(false);
    let alike = first.iter().zip(stored).filter(|(_, it)| !it.as_ref().is_some_and(is_other));
    Ok(alike.map(|(id, _)| id).chain(rest).cloned().collect())
}

/// The patient's claims from the same hospital that may have one of these services, where keys do not list them all.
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
            if shares_a_procedure(&value, own) == Some(true) {
                let stored = Dated { at: stamp.ts.date(), record: value };
                let other = Other::open(vault, &key, stored).await?;
                let is_alike = |at| own.iter().any(|(_, it)| other.bills(at, it));
                found.extend((0..other.claim.lines.len()).any(is_alike).then_some(its_id));
            }
        }
    }
    Ok(found)
}

/// Gives every approval its keys, since an earlier release left none.
pub(crate) const SERVICES: Pass = Pass {
    name: "approvals",
    role: INSURER,
    needless_from: Level::THIRD,
    anew_since: rulings_checked_since,
    needs_secrets: true,
    is_whole: false,
    visit: |visit| Box::pin(write_keys(visit)),
};

async fn write_keys(visit: &Visit<'_>) -> Result<Option<String>, Error> {
    let (id, client) = (&visit.id, visit.client);
    // Without their table, every ruling searches.
    if !matches!(visit.stage, Stage::Approved | Stage::Paid)
        || ruled_anew_since(client.charter().at(client.now())).is_none()
    {
        return Ok(None);
    }
    let work = |transaction: Transaction| async move {
        let Some((_, Response { lines, .. })) = Other::standing(&transaction, id).await? else {
            return Ok(None);
        };
        let lineage = opened_lineage(&transaction, id).await?;
        lineage[0].record.require_not_lost()?;
        let shown = &Shown::or_bare(&lineage[0].record);
        // Of two duplicates, the one that is visited second finds the other's keys.
        let mut found =
            Duplicates::find_if(true, &transaction, id, &lineage, shown, &lines).await?;
        let finding = found.doubts.drain(..).next();
        found.save(&transaction);
        Ok(finding)
    };
    visit.transact(work).await
}
