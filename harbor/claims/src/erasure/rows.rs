//! Going through all of a member's claims and links, and reading their records.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use futures::future::try_join_all;
use ledgerline_client::secrecy::Keys;
use ledgerline_client::{Client, Key, Listed, Listing, Snapshot, Timestamp, Value};

use crate::store::notes::Name;
use crate::store::origin;
use crate::store::sealed::Renewed;
use crate::{
    Claim, ClaimId, CoverageId, Error, Record, Referral, Source, Split, Stage, claims_at, links,
    refunds,
};

/// So many claims are read at once, from one snapshot.
const PAGE: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// A claim that is still to be ruled on, paid or reversed.
    Open,
    Closed,
    /// Its claim has a row as well.
    Refund,
    Link,
}

/// What an index lists.
pub(super) struct Row {
    pub id: ClaimId,
    /// The other member that its bodies are for.
    pub peer: String,
    pub kind: Kind,
    /// It begins with the time of its last change.
    pub place: String,
    /// Of a link to this insurer: its own name for the patient, as a hold has it.
    referred: Option<String>,
    /// Whether it is such a link, with only a digest of that name, which is none of a named hold's.
    pub hides_its_patient: bool,
}

/// The records of a row.
#[derive(Default)]
pub(super) struct Records {
    pub own: Vec<(Key, Value)>,
    /// Those of its `earlier` versions, and for an insurer those of its patient's enrolment.
    pub related: Vec<(Key, Value)>,
    pub earlier: Vec<ClaimId>,
    /// When it was sent, unless a reload has lost that.
    pub sent: Option<SystemTime>,
}

impl Row {
    fn of(Listed { place, key }: &Listed, kind: Kind, member: &str) -> Option<Row> {
        let link = ClaimId::from_link_key(key).map(|(id, secondary)| (secondary.to_owned(), id));
        let (other, id) =
            link.or_else(|| ClaimId::from_key(key).map(|id| (id.provider.clone(), id)))?;
        let peer = if id.payer == member { other } else { id.payer.clone() };
        Some(Row { id, peer, kind, place: place.clone(), referred: None, hides_its_patient: false })
    }

    /// A short digest, which a claim shares with its refund.
    pub fn number(&self) -> u64 {
        Name::of_all(&(&self.id, &self.peer)).id()
    }

    /// Each hold that would cover it, in its stored form.
    pub fn holds(&self) -> impl Iterator<Item = String> {
        let ClaimId { payer, provider, patient, .. } = &self.id;
        let parties = [&self.peer, payer, provider].into_iter();
        parties
            .flat_map(move |party| [party.clone(), format!("{party}/{patient}")])
            .chain(self.referred.clone())
    }
}

pub(super) struct Rows {
    snapshot: Snapshot,
    /// What links are opened with.
    pub keys: Arc<Keys>,
    /// Holds on this insurer's patients, by the digests that links have of their plans where there are no pseudonyms.
    held_plans: HashMap<String, String>,
}

impl Rows {
    pub fn since(snapshot: Snapshot) -> Rows {
        Rows { keys: snapshot.client().vault().keys(), held_plans: HashMap::new(), snapshot }
    }

    pub fn look_for(&mut self, holds: &[String]) {
        let client = self.snapshot.client();
        for (hold, (payer, patient)) in
            holds.iter().filter_map(|it| Some((it, it.split_once('/')?)))
        {
            for region in client.charter().regions().filter(|_| payer == client.name()) {
                let [region, patient, payer] = [region, patient, payer].map(String::from);
                self.held_plans
                    .insert(CoverageId { region, patient, payer }.digest(), hold.clone());
            }
        }
    }

    pub fn as_of(&self) -> Timestamp {
        self.snapshot.as_of()
    }

    async fn newest(&mut self) -> Result<Renewed, Error> {
        let newer = self.snapshot.client().snapshot().await?;
        if newer.epoch() > self.snapshot.epoch() {
            self.snapshot = newer;
        }
        Ok(Renewed::new(self.snapshot.clone()))
    }

    /// A claim moves only to a later stage, so in this order none is missed, although each page has a newer snapshot.
    pub async fn each<E: From<Error>>(
        &mut self,
        is_wanted: impl Fn(&Row) -> bool,
        mut take: impl FnMut(&Row, Records) -> Result<(), E>,
    ) -> Result<(), E> {
        let client = self.snapshot.client().clone();
        for (mut listing, kind) in listings(&client) {
            loop {
                let sealed = self.newest().await?;
                let page = sealed.take(&mut listing, PAGE).await?;
                let rows = page.iter().filter_map(|it| Row::of(it, kind, client.name()));
                let rows = try_join_all(rows.map(|row| with_referral(&sealed, self, row))).await?;
                let rows = Vec::from_iter(rows.into_iter().filter(&is_wanted));
                let reads = rows.iter().map(|row| sealed.read(move |it| records(it, row)));
                let all = try_join_all(reads).await?;
                rows.iter().zip(all).try_for_each(|(row, records)| take(row, records))?;
                if page.len() < PAGE {
                    break;
                }
            }
        }
        Ok(())
    }

    /// The records of one of this insurer's patients, by the stored name, in every region.
    pub async fn enrolments(&mut self, patient: &str) -> Result<Vec<(Key, Value)>, Error> {
        let snapshot = self.newest().await?.snapshot();
        let client = snapshot.client();
        let keys = client.charter().at(snapshot.as_of()).regions().flat_map(|region| {
            let [region, patient, payer] = [region, patient, client.name()].map(String::from);
            let plan = CoverageId { region, patient, payer };
            [plan.coverage_key(), plan.deductible_key()]
        });
        present(&snapshot, &Vec::from_iter(keys)).await
    }
}

/// A link's key has only the first insurer's name for its patient.
async fn with_referral(
    sealed: &Renewed,
    Rows { keys, held_plans, .. }: &Rows,
    row: Row,
) -> Result<Row, Error> {
    let member = &keys.keyring().member;
    if row.kind != Kind::Link || row.id.payer == *member {
        return Ok(row);
    }
    let key = &[row.id.link_key(member)];
    let link = sealed.read(|it| async move { present(&it, key).await }).await?;
    let plan = link.first().and_then(|(key, value)| {
        Some(Referral::split(&Split::of(key, value).opened_by(keys)?).0?.plan)
    });
    let Some(plan) = plan else { return Ok(row) };
    let named = plan.split('/').nth(2).map(|patient| format!("{member}/{patient}"));
    let referred = held_plans.get(&plan).cloned().or(named);
    Ok(Row { hides_its_patient: referred.is_none(), referred, ..row })
}

async fn present(snapshot: &Snapshot, keys: &[Key]) -> Result<Vec<(Key, Value)>, Error> {
    let values = snapshot.get_many(keys).await?;
    Ok(keys.iter().zip(values).filter_map(|(key, value)| Some((key.clone(), value?))).collect())
}

async fn records(snapshot: Snapshot, Row { id, peer, kind, .. }: &Row) -> Result<Records, Error> {
    let (member, mut all) = (snapshot.client().name(), Records::default());
    let is_unloaded = |at: &SystemTime| *at >= origin::loaded_before(snapshot.client().charter());
    if *kind == Kind::Link {
        let key = id.link_key(if id.payer == member { peer } else { member });
        all.sent = snapshot.dated(key.clone()).await?.map(|it| it.at).filter(is_unloaded);
        return Ok(Records { own: present(&snapshot, &[key]).await?, ..all });
    }
    if let Some(at) = snapshot.dated(id.claim_key()).await?.map(|it| it.at) {
        all.sent = match is_unloaded(&at) {
            true => Some(at),
            false if id.payer == member => {
                Some(origin::time(&snapshot, origin::of_claim(id), at).await?)
                    .filter(|it| *it != at)
            }
            // A hospital cannot read an origin.
            false => None,
        };
    }
    if id.payer == member {
        let plan = id.coverage();
        all.related = present(&snapshot, &[plan.coverage_key(), plan.deductible_key()]).await?;
    }
    let replaced = |records: &[(Key, Value)]| {
        Some(id.numbered(Claim::from_value(&records.first()?.1)?.replaces?))
    };
    all.own = present(&snapshot, &id.keys()).await?;
    let mut next = replaced(&all.own);
    while let Some(id) = next {
        let records = present(&snapshot, &id.keys()).await?;
        next = replaced(&records);
        all.related.extend(records);
        all.earlier.push(id);
    }
    Ok(all)
}

fn listings(client: &Client) -> impl Iterator<Item = (Listing, Kind)> {
    let kind = |stage| match stage {
        Stage::Submitted | Stage::Approved | Stage::Voided => Kind::Open,
        _ => Kind::Closed,
    };
    let claims = Stage::ALL.map(|stage| (claims_at(client, stage), kind(stage)));
    let links = links(client).into_iter().map(|listing| (listing, Kind::Link));
    claims.into_iter().chain([(refunds(client), Kind::Refund)]).chain(links)
}
