//! Between the ids that members use, and those that the ledger has.
//!
//! An id is in its *stored* form if its patient is a pseudonym. Operations take either form, and turn it into that one
//! before they ask a replica anything. In a consortium without pseudonyms the two are the same.

use std::sync::LazyLock;

use ledgerline_client::secrecy::{Locked, Pseudonyms, is_pseudonym};
use ledgerline_client::{Client, Explanation, Key, TableTerms, Vault, VaultError, Violation};

use super::listing::is_insurer;
use crate::{ClaimId, Contract, CoverageId, Error, Record, Referral, tables};

/// The tables whose keys have a patient as their third segment, with the places of their insurer and claim's number.
fn layout(table: &str) -> Option<(usize, Option<usize>)> {
    match table {
        "coverage" | "deductible" | "origin" | "service" => Some((3, None)),
        "claim" | "status" | "response" | "payment" | "refund" | "refunded" | "void" => {
            Some((4, Some(5)))
        }
        "link" | "linked" => Some((5, Some(6))),
        _ => None,
    }
}

/// Whether the charter gives the name of one of those tables to another application's.
fn is_anothers(vault: Vault, table: &str) -> bool {
    static OURS: LazyLock<Vec<TableTerms>> = LazyLock::new(tables);
    let mut named = vault.client().charter().terms().tables.iter().filter(|it| it.name() == table);
    named.any(|it| OURS.iter().all(|ours| ours.pattern != it.pattern))
}

/// Whoever has the key can make a pseudonym of any text.
fn is_segment(text: &str) -> bool {
    !text.is_empty() && !text.contains(|it: char| it == '/' || it.is_ascii_control())
}

fn denied(violation: Violation) -> Error {
    Error::Ledger(violation.into())
}

fn hide(key: &Pseudonyms, patient: &str) -> Result<String, Error> {
    key.hide(patient).filter(|_| is_segment(patient)).ok_or(denied(Violation::BadKey))
}

pub(crate) fn is_stored(vault: Vault, patient: &str) -> bool {
    !vault.hides_names() || is_pseudonym(patient)
}

/// The key `in_use`, and then any other that this insurer's hospitals may bill under.
fn keys(
    vault: Vault,
    payer: &str,
    in_use: Option<Pseudonyms>,
) -> impl Iterator<Item = Pseudonyms> + use<> {
    let others = (payer == vault.member()).then(|| vault.second_pseudonyms());
    in_use.into_iter().chain(others.into_iter().flatten())
}

/// Refuses a real id that only has the form of a pseudonym, and so would be stored as it is.
pub(crate) async fn require_hidden(
    vault: Vault<'_>,
    payer: &str,
    patient: &str,
) -> Result<(), Error> {
    let key = match vault.hides_names() && is_pseudonym(patient) {
        true => vault.pseudonyms(payer).await?,
        false => None,
    };
    match key.is_some() && keys(vault, payer, key).all(|key| key.reveal(patient).is_none()) {
        true => Err(denied(Violation::RealName)),
        false => Ok(()),
    }
}

/// What a patient is called, and the key that tells, if this member has it.
async fn reveal(
    vault: Vault<'_>,
    payer: &str,
    patient: &str,
) -> Result<Option<(String, Pseudonyms)>, Error> {
    // Or a rival could change what an insurer calls its links, by giving it the key.
    let may_have_key = vault.member() == payer || !is_insurer(vault.client());
    if !vault.hides_names() || !may_have_key || !is_pseudonym(patient) {
        return Ok(None);
    }
    let key = match vault.pseudonyms(payer).await {
        Err(VaultError::Locked(why)) if !why.is_ours_to_mend() => None,
        key => key?,
    };
    let found = keys(vault, payer, key).find_map(|key| Some((key.reveal(patient)?, key)));
    Ok(found.filter(|(name, _)| is_segment(name) && !is_pseudonym(name)))
}

fn claim_of(key: &Key) -> Option<ClaimId> {
    ClaimId::from_key(key).or_else(|| Some(ClaimId::from_link_key(key)?.0))
}

/// Whether `key` is of a claim or a link whose insurer's pseudonyms this member has not been given. A lost shard can
/// take a gift and leave the claims.
pub async fn lacks_gift(vault: Vault<'_>, key: &Key) -> Result<bool, ledgerline_client::Error> {
    let Some(id) = claim_of(key) else {
        return Ok(false);
    };
    match vault.pseudonyms(&id.payer).await {
        Err(VaultError::Ledger(error)) => Err(error),
        found => Ok(found == Ok(None)),
    }
}

impl ClaimId {
    /// The claim that a key from the ledger is about, [revealed](Self::revealed).
    ///
    /// Where there are pseudonyms, a key without one is no claim. Its id would mean another record than itself.
    pub async fn from_stored(vault: Vault<'_>, key: &Key) -> Result<Option<ClaimId>, Error> {
        match ClaimId::from_key(key).filter(|id| is_stored(vault, &id.patient)) {
            Some(id) => id.revealed(vault).await.map(Some),
            None => Ok(None),
        }
    }

    /// The same for a listing, which one insurer's lost key must not stop. Operations take the stored form too.
    pub async fn listed(vault: Vault<'_>, key: &Key) -> Result<Option<ClaimId>, Error> {
        match ClaimId::from_key(key).filter(|id| is_stored(vault, &id.patient)) {
            Some(id) => id.shown(vault).await.map(Some),
            None => Ok(None),
        }
    }

    /// [Revealed](Self::revealed), or as it is if this member [`lacks_gift`].
    pub async fn shown(self, vault: Vault<'_>) -> Result<ClaimId, Error> {
        match self.clone().revealed(vault).await {
            Err(Error::Locked(_)) if Box::pin(lacks_gift(vault, &self.claim_key())).await? => {
                Ok(self)
            }
            id => id,
        }
    }

    /// As the ledger has it. Only its insurer can tell, and the hospitals to which that has made an offer.
    pub async fn stored(&self, vault: Vault<'_>) -> Result<ClaimId, Error> {
        if is_stored(vault, &self.patient) {
            return Ok(self.clone());
        }
        let key = match vault.pseudonyms(&self.payer).await? {
            Some(key) => key,
            None if vault.member() == self.provider => return Err(Error::Missing(Contract::NAME)),
            None => return Err(denied(Violation::MayNotRead)),
        };
        self.hidden(&self.key_among(vault, key).await?)
    }

    fn hidden(&self, key: &Pseudonyms) -> Result<ClaimId, Error> {
        let patient = hide(key, &self.patient)?;
        Ok(ClaimId { id: key.hide_number(&patient, self.id), patient, ..self.clone() })
    }

    /// The first of its insurer's [`keys`] under which it has been billed, or else the one `in_use`.
    async fn key_among(&self, vault: Vault<'_>, in_use: Pseudonyms) -> Result<Pseudonyms, Error> {
        let others = Vec::from_iter(keys(vault, &self.payer, None));
        if !others.is_empty() {
            for key in [&in_use].into_iter().chain(&others) {
                if Box::pin(vault.client().get(self.hidden(key)?.claim_key())).await?.is_some() {
                    return Ok(key.clone());
                }
            }
        }
        Ok(in_use)
    }

    /// As its parties know it, or else as it is. A hospital that has lost the key must not pass that off as an id.
    pub async fn revealed(self, vault: Vault<'_>) -> Result<ClaimId, Error> {
        let needs_key =
            vault.hides_names() && vault.member() == self.provider && is_pseudonym(&self.patient);
        Ok(match reveal(vault, &self.payer, &self.patient).await? {
            Some((patient, key)) => {
                let id = ClaimId {
                    id: key.reveal_number(&self.patient, self.id),
                    patient,
                    ..self.clone()
                };
                // A hospital with two keys must not give two claims one id.
                let is_second = keys(vault, &self.payer, None).any(|it| it == key);
                if is_second && id.stored(vault).await? != self { self } else { id }
            }
            None if needs_key && matches!(vault.pseudonyms(&self.payer).await, Ok(None)) => {
                return Err(Error::Locked(Locked::NoPseudonymKey));
            }
            None => self,
        })
    }
}

impl CoverageId {
    /// As the ledger has it. Its patient is then the *reference* that [`Coordinate`](crate::Coordinate) takes.
    pub async fn stored(&self, vault: Vault<'_>) -> Result<CoverageId, Error> {
        let patient = reference(vault, &self.payer, &self.patient).await?;
        Ok(CoverageId { patient, ..self.clone() })
    }

    /// This stored form, and any other that the plan has for its own insurer. The one in use comes first.
    pub(crate) fn aliases(&self, vault: Vault) -> Vec<CoverageId> {
        let has_others = keys(vault, &self.payer, None).next().is_some();
        let all =
            || keys(vault, &self.payer, has_others.then(|| vault.own_pseudonyms().ok()).flatten());
        let Some(name) = all().find_map(|key| key.reveal(&self.patient)) else {
            return vec![self.clone()];
        };
        all()
            .filter_map(|key| Some(CoverageId { patient: key.hide(&name)?, ..self.clone() }))
            .collect()
    }

    /// As its insurer knows it, or else as it is.
    pub async fn revealed(self, vault: Vault<'_>) -> Result<CoverageId, Error> {
        let revealed = reveal(vault, &self.payer, &self.patient).await?;
        Ok(CoverageId { patient: revealed.map_or(self.patient, |(name, _)| name), ..self })
    }
}

/// What the ledger calls an insurer's patient.
pub async fn reference(vault: Vault<'_>, payer: &str, patient: &str) -> Result<String, Error> {
    if is_stored(vault, patient) {
        return Ok(patient.into());
    }
    hide(&vault.pseudonyms(payer).await?.ok_or(denied(Violation::MayNotRead))?, patient)
}

/// Any key, or prefix, as the ledger has it. One that names no patient stays as it is.
pub async fn stored_key(vault: Vault<'_>, key: &str) -> Result<Key, Error> {
    let segments = Vec::from_iter(key.split('/'));
    let names_patient = segments.get(2).is_some_and(|it| !it.is_empty() && !is_stored(vault, it));
    let Some((payer, _)) =
        layout(segments[0]).filter(|_| names_patient && !is_anothers(vault, segments[0]))
    else {
        return Ok(key.into());
    };
    let payer = segments.get(payer).filter(|it| !it.is_empty()).ok_or(Error::NoInsurer)?;
    let Some(in_use) = vault.pseudonyms(payer).await? else {
        Explanation::note_denial(&Violation::MayNotRead.into(), &key.into());
        return Err(denied(Violation::MayNotRead));
    };
    match claim_of(&key.into()) {
        Some(claim) => with_pseudonym(&claim.key_among(vault, in_use).await?, key),
        None => with_pseudonym(&in_use, key),
    }
}

/// The same without asking anyone, for a key of the client's own patient. Any other stays as it is, so never send it.
pub fn queue_key(client: &Client, key: Key) -> Key {
    let (vault, segments) = (client.vault(), Vec::from_iter(key.as_str().split('/')));
    let is_own = layout(segments[0]).is_some_and(|(payer, _)| {
        segments.get(payer) == Some(&client.name()) && !is_stored(vault, segments[2])
    });
    let pseudonyms = is_own.then(|| vault.own_pseudonyms().ok()).flatten();
    pseudonyms.and_then(|it| with_pseudonym(&it, key.as_str()).ok()).unwrap_or(key)
}

fn with_pseudonym(pseudonyms: &Pseudonyms, key: &str) -> Result<Key, Error> {
    let mut segments = Vec::from_iter(key.split('/').map(str::to_owned));
    segments[2] = hide(pseudonyms, &segments[2])?;
    if let Some((_, Some(place))) = layout(&segments[0])
        && let Some(number) = segments.get(place).and_then(|it| it.parse::<u64>().ok())
        && number.to_string() == segments[place]
    {
        segments[place] = pseudonyms.hide_number(&segments[2], number).to_string();
    }
    Ok(segments.join("/").into())
}

impl Referral {
    /// As far as this member can tell, given the `claim` of its link in its stored form.
    pub async fn revealed(self, vault: Vault<'_>, claim: &ClaimId) -> Result<Referral, Error> {
        let first = claim.numbered(self.first).revealed(vault).await?.id;
        let ["coverage", region, patient, payer] = Vec::from_iter(self.plan.split('/'))[..] else {
            return Ok(Referral { first, ..self });
        };
        let [region, patient, payer] = [region, patient, payer].map(str::to_owned);
        let plan = CoverageId { region, patient, payer }.revealed(vault).await?;
        Ok(Referral { plan: plan.digest(), first, ..self })
    }
}
