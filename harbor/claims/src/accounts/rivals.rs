//! Whether a hospital has billed another insurer for a claim's care, as the plan in the same place, or in one that
//! the claim passes over.
//!
//! No insurer can see another's claims, so the hospital looks, in its own [lists](super::lists). If the other claim is
//! surely for the same service, it refuses the new one. Otherwise it marks that, and its ruling is in doubt.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::SystemTime;

use futures::future::try_join_all;
use futures::try_join;
use ledgerline_client::{Key, Transaction, Value};

use super::account::lists_under;
use super::ground::items;
use super::later::{has_the_care_of, require_ungained};
use super::lists;
use super::overlap::{Days, each_day, is_one_service, meet, payable};
use crate::documents::fhir;
use crate::documents::shown::Shown;
use crate::model::error::unnamed;
use crate::store::notes::Name;
use crate::store::pass::first_keyed_day;
use crate::store::source::{first_id, opened_lineage};
use crate::{Claim, ClaimId, Dated, Day, Error, INSURER, Line, Record, Version, opened};

/// The most claims that an account has in a month. Each new one reads the entries of those before it.
const CLAIMS_A_MONTH: usize = 256;

/// How many of a visit's Claims are listed. So many are read in two round trips.
const CLAIMS_A_VISIT: usize = 4;

/// The most days that a FHIR Claim has. Each has a list, which takes up to five keys to read.
const DAYS_A_CLAIM: usize = 150;

/// The lists on which a claim belongs.
#[derive(Default)]
pub(crate) struct Rivals {
    months: BTreeSet<Name>,
    /// A FHIR Claim has another identifier for each insurer, so it is also listed by the hospital's own name for its
    /// patient, on each of its days.
    visits: BTreeSet<Name>,
    /// Whether its key is noted, which spares a rival a search. A typed claim is kept to one further key.
    is_noted: bool,
}

impl Rivals {
    /// A copy that reopens a claim bills nothing new, and must not stop what has reopened it.
    pub fn of(claim: &Claim) -> Rivals {
        if claim.is_reopened {
            return Rivals::default();
        }
        let (is_resource, document) = (fhir::passes_for_claim(&claim.document), &claim.document);
        let account = claim.reference.as_deref().map(|it| match is_resource {
            true => fhir::without_system(it, document).unwrap_or(it),
            false => it,
        });
        let visits = |patient| {
            let days = Shown::or_bare(claim).days.into_iter().flatten();
            let days = BTreeSet::from_iter(days.flat_map(|it| each_day(it).take(DAYS_A_CLAIM + 1)));
            let days =
                days.is_empty().then_some(None).into_iter().chain(days.into_iter().map(Some));
            let name = |day: Option<Day>| Name::of_all(&("visit", &patient, day.map(String::from)));
            days.take(DAYS_A_CLAIM + 1).map(name).collect()
        };
        let patient = is_resource.then(|| fhir::patient_of(document)).flatten();
        Rivals {
            months: account.map_or(BTreeSet::new(), |it| lists_under(it.trim(), claim)),
            visits: patient.map(visits).unwrap_or_default(),
            is_noted: claim.mark.is_some(),
        }
    }

    /// Has a first attempt guess that no claim of the account is listed yet.
    pub async fn expect_none(&self, transaction: &Transaction) -> Result<(), Error> {
        let each = self.months.iter().map(|it| lists::expect_empty(transaction, *it));
        try_join_all(each).await.map(drop)
    }

    /// Reads what it takes to [enter](Self::enter) the claim whose `first` version has this id, which then waits for
    /// no round trip.
    pub async fn fetch(&self, transaction: &Transaction, first: &ClaimId) -> Result<(), Error> {
        let each = self.months.iter().chain(&self.visits).map(|it| lists::count(transaction, *it));
        try_join!(try_join_all(each), self.note_key(transaction, first)).map(drop)
    }

    /// Lists the rivals that an older program may have billed since the last upgrade, for a claim to the plan of `id`
    /// whose care begins on this `day`. Only those with the same id for the patient can be found.
    pub async fn list_unnoted(
        &self,
        transaction: &Transaction,
        id: &ClaimId,
        day: Day,
    ) -> Result<(), Error> {
        let (client, vault) = (transaction.client(), transaction.vault());
        if day >= first_keyed_day(client.charter().at(client.now()), SystemTime::UNIX_EPOCH) {
            return Ok(());
        }
        for (key, value) in to_other_insurers(transaction, id).await? {
            let value = opened(vault, &key, value).await?.0;
            let Some((other, claim)) = ClaimId::from_key(&key).zip(Claim::from_value(&value))
            else {
                continue;
            };
            let mut shared = Rivals::of(&claim);
            shared.months.retain(|it| self.months.contains(it));
            shared.visits.retain(|it| self.visits.contains(it));
            if !(shared.months.is_empty() && shared.visits.is_empty()) {
                let lineage = opened_lineage(transaction, &other).await?;
                let first = first_id(&other, &lineage).revealed(vault).await?;
                let first = lineage[lineage.len() - 1].with(&first);
                shared.enter(transaction, &first, claim.place_in_order()).await?;
            }
        }
        Ok(())
    }

    /// Refuses a `claim` to the plan of `id` if a member has its care in any of these earlier `places`, of which it has
    /// named none.
    pub async fn require_none_between(
        &self,
        transaction: &Transaction,
        id: &ClaimId,
        claim: &Claim,
        places: Range<u8>,
    ) -> Result<(), Error> {
        for list in self.months.iter().chain(&self.visits) {
            let all = lists::in_places(transaction, *list, id, places.clone()).await?;
            if let Some(it) = all.iter().find(|it| has_the_care_of(it.latest(), claim)) {
                return Err(Error::Refused(unnamed(&it.latest().id.payer)));
            }
        }
        Ok(())
    }

    /// Whether a `claim` to the plan of `id`, in this `place`, may have a rival. It fails if it surely has.
    pub async fn find(
        &self,
        transaction: &Transaction,
        id: &ClaimId,
        claim: &Claim,
        place: u8,
    ) -> Result<bool, Error> {
        if self.visits.len() > DAYS_A_CLAIM {
            let why =
                format!("a Claim can have at most {DAYS_A_CLAIM} days, so bill its care in parts");
            return Err(Error::Refused(why));
        }
        let mut has_rival = false;
        for list in self.months.iter().copied() {
            if claim.replaces.is_none() && lists::count(transaction, list).await? >= CLAIMS_A_MONTH
            {
                let why = format!("an account can have at most {CLAIMS_A_MONTH} claims in a month");
                return Err(Error::Refused(why));
            }
            for story in lists::rivals(transaction, list, id, place).await? {
                let (other, own) = (story.latest(), payable(claim, &[]));
                require_ungained(transaction, other, &[], &items(claim)).await?;
                let is_sure = (&other.id.region, &other.id.patient) == (&id.region, &id.patient)
                    && other.claim.record.unopened.is_none();
                for (its, days) in standing(other) {
                    let alike = own.iter().filter(|it| it.0.procedure == its.procedure);
                    for (line, _) in alike.filter(|it| meet(it.1, days)) {
                        if is_sure && is_one_service(line, its) {
                            return Err(Error::PlaceTaken(other.id.payer.clone()));
                        }
                        has_rival = true;
                    }
                }
            }
        }
        let mut seen = BTreeSet::new();
        for list in self.visits.iter().copied() {
            // A Claim that shares a service may then be one of those that it leaves out.
            let is_full = lists::count(transaction, list).await? >= CLAIMS_A_VISIT;
            for story in lists::rivals(transaction, list, id, place).await? {
                let other = story.latest();
                if seen.insert((other.id.claim_key(), is_full)) {
                    let is_one_visit =
                        is_full || first_day(&other.claim.record) == first_day(claim);
                    let own = payable(claim, &[]);
                    has_rival |= standing(other).iter().any(|(its, days)| {
                        is_one_visit
                            || own
                                .iter()
                                .any(|it| it.0.procedure == its.procedure && meet(it.1, *days))
                    });
                }
            }
        }
        // A later plan has then been told of another ruling in this place.
        for list in self.months.iter().chain(&self.visits).filter(|_| claim.replaces.is_none()) {
            let later = lists::ahead_of(transaction, *list, id, place).await?;
            has_rival |= later.iter().any(|it| has_the_care_of(it.latest(), claim));
        }
        Ok(has_rival)
    }

    /// Lists the claim that has this `first` version.
    pub async fn enter(
        &self,
        transaction: &Transaction,
        first: &Dated<&ClaimId>,
        place: u8,
    ) -> Result<(), Error> {
        for list in &self.months {
            lists::enter(transaction, *list, first, place).await?;
        }
        for list in &self.visits {
            if lists::count(transaction, *list).await? < CLAIMS_A_VISIT {
                lists::enter(transaction, *list, first, place).await?;
            }
        }
        self.note_key(transaction, first.record).await
    }

    async fn note_key(&self, transaction: &Transaction, first: &ClaimId) -> Result<(), Error> {
        if self.is_noted { lists::note_key(transaction, first).await } else { Ok(()) }
    }
}

/// The stored claims that have the hospital and the patient of `id`, and another insurer.
async fn to_other_insurers(
    transaction: &Transaction,
    id: &ClaimId,
) -> Result<Vec<(Key, Value)>, Error> {
    let vault = transaction.vault();
    let scan = async |payer: String| {
        let like = match (ClaimId { payer, ..id.clone() }).stored(vault).await {
            Ok(like) => like,
            Err(error @ Error::Ledger(_)) => return Err(error),
            // It has made no offer, or none that opens, which must not stop the claims to others.
            Err(_) => return Ok(Vec::new()),
        };
        let scans = like.coverage().aliases(vault).into_iter().map(|it| {
            transaction
                .scan_aside(ClaimId { patient: it.patient, ..like.clone() }.prefix(Claim::NAME))
        });
        Ok(try_join_all(scans).await?.concat())
    };
    let members = transaction.client().charter().terms().members.iter();
    let others = members.filter(|it| it.role == INSURER && it.name != id.payer);
    let payers = Vec::from_iter(others.map(|it| it.name.clone()));
    let rows = try_join_all(payers.into_iter().map(scan)).await?.into_iter().flatten();
    Ok(rows.map(|it| (it.key, it.value)).collect())
}

fn first_day(claim: &Claim) -> Option<&String> {
    claim.lines.iter().filter_map(|it| it.date.as_ref()).min()
}

/// Those that have been paid, or still may be.
fn standing(version: &Version) -> Vec<(&Line, Days)> {
    match version.void {
        Some(_) => Vec::new(),
        None => payable(&version.claim.record, version.ruled()),
    }
}
