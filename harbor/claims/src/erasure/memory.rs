//! The holds and erasures that the ledger remembers for a member, so that they outlast a lost keyring.
//!
//! They are kept in no region, so they name a patient only by a keyed digest.

use std::collections::BTreeSet;

use ledgerline_client::secrecy::{CipherKey, Level, Pair, PrivateKey, Reach, Revision};
use ledgerline_client::{Client, Draft, Timestamp, Vault};
use serde::{Deserialize, Serialize};

use super::enrollee::Enrollee;
use super::rows::{Kind, Row, Rows};
use crate::store::listing::is_insurer;
use crate::{CoverageId, Error, reference};

/// What no erasure may reach.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hold {
    /// All dealings with another member.
    Member(String),
    Patient(Enrollee),
}

/// The keyed digest of a member's name, or of `INSURER/PATIENT` in its stored form.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Tag(#[serde(with = "hex")] [u8; 32]);

/// The note on one change of a keyring.
#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Hold(Vec<Tag>),
    Release(Vec<Tag>),
    Erase(Scope),
    /// The rows that a recovery has found to be later than the erasures before it. A reload can lose their times.
    Later(BTreeSet<u64>),
}

/// What one erasure destroys: the bodies of its `target` that are between one of its `keys` and one of its `peers`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Scope {
    pub keys: BTreeSet<CipherKey>,
    pub peers: BTreeSet<String>,
    pub target: Target,
    /// The member's role decides which claims it can list.
    pub as_insurer: bool,
    /// It does not reach a claim that was still sent under its keys after this.
    pub as_of: Timestamp,
    /// Those that are [known](Change::Later) to have been.
    #[serde(skip)]
    pub later: BTreeSet<u64>,
    /// The [numbers](Row::number) of the rows that a period's erasure has spared, once it has been made. A repeat goes
    /// by these, since a claim that it has erased may have changed since.
    pub spared: Option<BTreeSet<u64>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Target {
    Patient { payer: String, tags: BTreeSet<Tag> },
    Period { before: String, held: BTreeSet<Tag> },
}

impl Change {
    pub fn note_in(&self, draft: &mut Draft) {
        draft.note = Some(serde_json::to_vec(self).expect("it has no maps"));
    }
}

impl Scope {
    /// With no keys and no peers yet.
    pub fn new(client: &Client, target: Target, as_of: Timestamp) -> Scope {
        let (keys, peers, later, spared) = Default::default();
        Scope { keys, peers, target, as_insurer: is_insurer(client), as_of, later, spared }
    }

    pub fn covers(&self, pair: &Pair) -> bool {
        self.keys.contains(&pair.ours) && self.peers.contains(&pair.peer)
    }
}

#[derive(Default)]
pub(super) struct Memory {
    digest_keys: Vec<PrivateKey>,
    pub holds: BTreeSet<Tag>,
    /// Those of the `holds` that the keyring has too, in their stored form.
    pub named_holds: Vec<String>,
    /// Those that have been released since the draft's copy.
    released: BTreeSet<Tag>,
    /// Each with the edition that made it.
    pub erasures: Vec<(u64, Scope)>,
}

impl Memory {
    /// What the ledger has.
    pub fn noted(draft: &Draft) -> Memory {
        let names = draft.keyring.names().into_iter();
        let digest_keys = names.flat_map(|it| it.digest_keys()).cloned().collect();
        let mut memory = Memory { digest_keys, ..Memory::default() };
        for (&Revision { edition, is_disowned, .. }, note) in draft.earlier_notes() {
            match serde_json::from_slice(&note) {
                Ok(Change::Hold(tags)) => memory.holds.extend(tags),
                // A thief's hold destroys nothing.
                _ if is_disowned => {}
                Ok(Change::Release(tags)) => {
                    memory.holds.retain(|it| !tags.contains(it));
                    memory
                        .released
                        .extend(tags.iter().filter(|_| edition > draft.before.keyring().edition));
                }
                Ok(Change::Erase(scope)) => memory.erasures.push((edition, scope)),
                Ok(Change::Later(rows)) => {
                    memory.erasures.iter_mut().for_each(|(_, it)| it.later.extend(&rows))
                }
                // It is another application's.
                Err(_) => {}
            }
        }
        memory
    }

    /// The same, with the keyring's holds.
    pub async fn of(vault: Vault<'_>, draft: &Draft) -> Result<Memory, Error> {
        let mut memory = Memory::noted(draft);
        for hold in &draft.keyring.holds {
            for stored in forms(draft, stored(vault, hold).await?) {
                memory.holds.extend(Vec::from_iter(memory.tags(&stored)));
                memory.named_holds.push(stored);
            }
        }
        Ok(memory)
    }

    /// Takes out of a draft the holds that only an outdated copy still had, and notes any that the ledger lacks.
    pub async fn reconcile_holds(&self, vault: Vault<'_>, draft: &mut Draft) -> Result<(), Error> {
        let is_released = |hold: &str| {
            !self.is_held(hold) && self.tags(hold).any(|it| self.released.contains(&it))
        };
        drop_holds(vault, draft, is_released).await;
        // Without a key of pseudonyms, that waits for the recovery which brings it.
        let all = match Memory::of(vault, draft).await {
            Err(Error::Locked(_) | Error::Ledger(ledgerline_client::Error::Denied(_))) => {
                return Ok(());
            }
            memory => memory?.holds,
        };
        let unnoted = Vec::from_iter(all.difference(&self.holds).copied());
        if !unnoted.is_empty() {
            Change::Hold(unnoted).note_in(draft);
        }
        Ok(())
    }

    fn tags(&self, name: &str) -> impl Iterator<Item = Tag> {
        let text = format!("held or erased: {name}");
        self.digest_keys.iter().map(move |key| Tag(key.digest(text.as_bytes())))
    }

    /// Under every digest key, of each of its [`forms`].
    pub fn all_tags(&self, draft: &Draft, stored: String) -> Vec<Tag> {
        forms(draft, stored).iter().flat_map(|it| self.tags(it)).collect()
    }

    pub fn is_held(&self, name: &str) -> bool {
        self.tags(name).any(|it| self.holds.contains(&it))
    }

    /// The holds that were placed in a keyring that has been lost, so that only their digests are left.
    pub fn nameless_holds(&self) -> Vec<Tag> {
        let named = BTreeSet::from_iter(self.named_holds.iter().flat_map(|it| self.tags(it)));
        self.holds.difference(&named).copied().collect()
    }

    /// Whether a hold that has lost its name may cover a link whose patient only that name would show.
    pub fn may_hold_unseen(&self, row: &Row) -> bool {
        row.hides_its_patient && !self.nameless_holds().is_empty()
    }

    fn is_patient(&self, scope: &Scope, patient: &str) -> bool {
        let Target::Patient { payer, tags } = &scope.target else { return false };
        self.tags(&format!("{payer}/{patient}")).any(|it| tags.contains(&it))
    }

    pub fn is_target(&self, scope: &Scope, row: &Row) -> bool {
        match &scope.target {
            Target::Patient { payer, .. } => {
                row.id.payer == *payer && self.is_patient(scope, &row.id.patient)
            }
            Target::Period { before, held } => {
                let is_held = |name: String| self.tags(&name).any(|it| held.contains(&it));
                let is_due = match &scope.spared {
                    Some(spared) => !spared.contains(&row.number()),
                    None => {
                        row.kind != Kind::Open && row.place < *before && !self.may_hold_unseen(row)
                    }
                };
                is_due && !row.holds().any(is_held)
            }
        }
    }

    /// Whether a key can be seen, without reading any record, to open nothing that `scope` destroys.
    pub fn spares(&self, scope: &Scope, reach: &Reach) -> bool {
        let is_of_a_patient = matches!(scope.target, Target::Patient { .. });
        !scope.covers(&reach.pair)
            || (is_of_a_patient
                && reach.level == Level::Subject
                && !self.is_patient(scope, &reach.of))
    }
}

async fn stored(vault: Vault<'_>, hold: &str) -> Result<String, Error> {
    Ok(match hold.split_once('/') {
        Some((payer, patient)) => format!("{payer}/{}", reference(vault, payer, patient).await?),
        None => hold.into(),
    })
}

/// A `stored` name, and if that is of the member's own patient, the same under its other keys of pseudonyms.
fn forms(Draft { keyring, .. }: &Draft, stored: String) -> Vec<String> {
    let all = || {
        let (names, (payer, patient)) = (keyring.names()?, stored.split_once('/')?);
        let keys = || names.pseudonyms.iter().chain(&names.other_pseudonyms);
        let patient = keys().find_map(|key| key.reveal(patient))?;
        let all = keys().filter_map(|key| key.hide(&patient));
        Some(Vec::from_iter(all.map(|it| format!("{payer}/{it}"))))
    };
    all().unwrap_or_else(|| vec![stored])
}

/// It goes by their stored form. One whose stored form cannot be had stays.
async fn drop_holds(vault: Vault<'_>, draft: &mut Draft, is_dropped: impl Fn(&str) -> bool) {
    for hold in draft.keyring.holds.clone() {
        if stored(vault, &hold).await.is_ok_and(|it| is_dropped(&it)) {
            draft.keyring.holds.remove(&hold);
        }
    }
}

impl Hold {
    /// As a keyring has it.
    fn to_text(&self) -> String {
        match self {
            Hold::Member(name) => name.clone(),
            Hold::Patient(Enrollee { payer, patient }) => format!("{payer}/{patient}"),
        }
    }

    pub async fn placed(&self, vault: Vault<'_>) -> Result<Draft, Error> {
        if let Hold::Patient(enrollee) = self {
            enrollee.require_insurer(vault.client())?;
        }
        let (mut draft, stored) = (vault.draft().await?, stored(vault, &self.to_text()).await?);
        Change::Hold(Memory::noted(&draft).all_tags(&draft, stored)).note_in(&mut draft);
        draft.keyring.holds.insert(self.to_text());
        Ok(draft)
    }

    pub async fn released(&self, vault: Vault<'_>) -> Result<Draft, Error> {
        let (mut draft, stored) = (vault.draft().await?, stored(vault, &self.to_text()).await?);
        let memory = Memory::noted(&draft);
        draft.keyring.holds.remove(&self.to_text());
        drop_holds(vault, &mut draft, |it| it == stored).await;
        if draft.keyring.holds == draft.before.keyring().holds && !memory.is_held(&stored) {
            return Err(Error::Missing("hold"));
        }
        Change::Release(memory.all_tags(&draft, stored)).note_in(&mut draft);
        Ok(draft)
    }

    /// Ends each hold whose name was lost with a keyring, unless a member or a claim bears that name. The keyring
    /// then has it again. It also says whether one that it ends may cover a link, which does not show that name.
    pub async fn nameless_released(vault: Vault<'_>) -> Result<(Draft, bool), Error> {
        let (client, mut draft) = (vault.client(), vault.draft().await?);
        let memory = Memory::of(vault, &draft).await?;
        let is_nameless =
            |name: &String| memory.is_held(name) && !memory.named_holds.contains(name);
        let members = client.charter().terms().members.iter().map(|it| it.name.clone());
        draft.keyring.holds.extend(members.filter(is_nameless));
        let (mut found, mut has_unseen) = (BTreeSet::new(), false);
        let find = |row: &Row, _| {
            found.extend(row.holds().filter(is_nameless));
            has_unseen |= row.hides_its_patient;
            Ok::<_, Error>(())
        };
        let mut rows = Rows::since(client.snapshot_of_all().await?);
        rows.look_for(&memory.named_holds);
        let may_be_held = |row: &Row| {
            row.hides_its_patient || row.holds().any(|it| it.contains('/') && is_nameless(&it))
        };
        rows.each(may_be_held, find).await?;
        for (payer, patient) in found.iter().filter_map(|it| it.split_once('/')) {
            let id =
                CoverageId { region: String::new(), patient: patient.into(), payer: payer.into() };
            draft.keyring.holds.insert(format!("{payer}/{}", id.revealed(vault).await?.patient));
        }
        let ended = Memory::of(vault, &draft).await?.nameless_holds();
        let may_cover_links = has_unseen && !ended.is_empty();
        Change::Release(ended).note_in(&mut draft);
        Ok((draft, may_cover_links))
    }

    /// How many holds are in force whose names were lost with a keyring.
    pub async fn count_nameless(vault: Vault<'_>) -> Result<usize, Error> {
        Ok(Memory::of(vault, &vault.draft().await?).await?.nameless_holds().len())
    }
}
