//! Erasing records by destroying their keys. `harbor/docs/privacy.md` is the guide.
//!
//! A secret opens much, so before it is destroyed, the narrower keys of all that must stay are derived from it. That goes
//! through all of the member's claims. What cannot be listed is kept whole, or else the erasure is refused. Only this
//! member's keyring changes: the other party must do the same.

mod enrollee;
mod memory;
mod narrowing;
mod recovering;
mod rows;

use std::collections::BTreeSet;
use std::time::Duration;

use ledgerline_client::secrecy::{CipherKey, Level, Locked};
use ledgerline_client::{
    Client, Draft, FormerRole, Key, SETTLING, Snapshot, TableTerms, Timestamp, Value,
};

use self::enrollee::{has_been, has_role};
use self::memory::{Change, Memory, Scope, Target};
use self::narrowing::{Narrowed, Narrowing};
use self::rows::{Kind, Records, Row, Rows};
use crate::history::figures::Figures;
use crate::model::days::to_the_second;
use crate::store::listing::is_insurer;
use crate::{
    Coverage, Day, Error, HOSPITAL, INSURER, Record, Split, reference, snapshot_after, tables,
};

pub use enrollee::Enrollee;
pub use memory::Hold;
pub use narrowing::Survivors;
pub use recovering::{Checked, check_recovery, give_back};

#[derive(Clone, Debug)]
pub enum Erase {
    /// The claims that were closed before this day, under keys that were retired before it.
    Before(Day),
    Patient(Enrollee),
}

/// What else an erasure may destroy.
#[derive(Clone, Debug, Default)]
pub struct Consent {
    /// A claim that is still being sent under a key that has only just been retired.
    pub is_hasty: bool,
    /// Whatever these tables, whose records cannot be listed, have under the same keys. `coverage` stands for
    /// the details of enrolments.
    pub tables: Vec<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum NotErased {
    #[error(transparent)]
    Harbor(#[from] Error),
    #[error("a hold covers some of this patient's records")]
    Held,
    #[error("one of this patient's claims is still to be ruled on, paid or reversed")]
    Open,
    #[error("some of it is under the key that is still in use: run `ledgerline keys rotate` first")]
    InUse,
    #[error("a key was retired under {} minutes ago, so clients may still be encrypting to it", SETTLING.as_secs() / 60)]
    Unsettled,
    #[error(
        "other applications' tables may have records under the same keys, which it cannot find to keep. If they have \
         none that you need, add `--including {}`", .0.join(",")
    )]
    OtherTables(Vec<String>),
    #[error(
        "a hold's name was lost with a keyring, so what it covers cannot all be found: place your holds again, \
         and end any others with `ledgerline keys release --unnamed`"
    )]
    NamelessHold,
}

impl From<ledgerline_client::Error> for NotErased {
    fn from(error: ledgerline_client::Error) -> NotErased {
        NotErased::Harbor(error.into())
    }
}

/// Nothing is erased until the `draft` has replaced every copy of the keyring.
pub struct Erasure {
    pub draft: Draft,
    /// How many of the member's keys it destroys, wholly or in part.
    pub keys: usize,
    pub survivors: Survivors,
    /// Whether the details of the patient's enrolment still open.
    pub spares_enrolment: bool,
    /// Whether it leaves what the member may have had in another role, and cannot list now.
    pub spares_other_role: bool,
    /// How many records under those keys a period's erasure keeps, because their claims are held, open or not yet due.
    pub kept: usize,
    /// Whether one of those keys is that of a former key file, which must be destroyed too.
    pub is_in_old_key_file: bool,
}

/// A member's retired keys, oldest first, each with when the next took over.
type Retired = [(CipherKey, Timestamp)];

impl Erase {
    /// It takes account of all that was saved before `snapshot`. It stores the figures of rulings that must outlast it.
    pub async fn plan(&self, snapshot: Snapshot, consent: &Consent) -> Result<Erasure, NotErased> {
        let (client, vault) = (snapshot.client(), snapshot.client().vault());
        let mut draft = vault.draft().await.map_err(Error::from)?;
        if draft.keyring.names().is_none_or(|it| it.private.is_none()) {
            return Err(Error::Locked(Locked::NoDigestKey).into());
        }
        let (memory, retired) = (Memory::of(vault, &draft).await?, vault.retired().await?);
        let (mut rows, mut enrolment) = (Rows::since(snapshot.clone()), Vec::new());
        let mut scope = match self {
            Erase::Before(day) => {
                // An index has whole seconds, and no claim may become due while the records are gone through.
                let began = snapshot.as_of().date() + Duration::from_secs(1);
                rows = Rows::since(snapshot_after(client, began).await?);
                let before = day.to_string().min(to_the_second(began));
                let due = retired.iter().filter(|(_, at)| at.date() < day.start());
                let members = client.charter().terms().members.iter().map(|it| it.name.clone());
                let members =
                    members.filter(|it| !memory.is_held(it) && !memory.is_held(client.name()));
                let peers = members.filter(|it| it != client.name() || consent.has_enrolments());
                let (keys, peers) = (due.map(|(key, _)| *key).collect(), peers.collect());
                let target = Target::Period { before, held: memory.holds.clone() };
                Scope { keys, peers, ..Scope::new(client, target, rows.as_of()) }
            }
            Erase::Patient(enrollee @ Enrollee { payer, patient }) => {
                enrollee.require_insurer(client)?;
                let patient = reference(vault, payer, patient).await?;
                let name = format!("{payer}/{patient}");
                if memory.is_held(&name) || memory.is_held(payer) {
                    return Err(NotErased::Held);
                }
                if payer == client.name() && is_insurer(client) {
                    enrolment = rows.enrolments(&patient).await?;
                }
                let target = Target::Patient {
                    payer: payer.clone(),
                    tags: BTreeSet::from_iter(memory.all_tags(&draft, name)),
                };
                let details = if consent.has_enrolments() { enrolment.clone() } else { Vec::new() };
                scope_of_patient(client, &memory, &mut rows, &retired, target, details).await?
            }
        };
        scope.keys.remove(&vault.identity());
        let spares_other_role =
            spare_other_role(client, &vault.former_roles().await?, &retired, &mut scope);
        consent.check(client, &memory, &retired, &scope)?;

        let scopes = std::slice::from_ref(&scope);
        let Narrowed { survivors, spared, figures, .. } =
            Narrowing::apply(vault, &memory, scopes, &mut rows, &mut draft.keyring).await?;
        Figures::store(client, &figures).await?;
        scope.spared = matches!(self, Erase::Before(_)).then_some(spared);
        Change::Erase(scope.clone()).note_in(&mut draft);
        draft.erases.clone_from(&scope.keys);
        let after = vault.keys_with(draft.keyring.clone());
        let mut details = enrolment.iter().map(|(key, value)| Split::of(key, value));
        let kept = draft.keyring.kept.iter().filter(|it| {
            matches!(self, Erase::Before(_))
                && it.reach.level == Level::Record
                && scope.covers(&it.reach.pair)
        });
        let key_files = vault.former_keys().await?;
        Ok(Erasure {
            keys: scope.keys.len(),
            survivors,
            spares_enrolment: details
                .any(|it| it.is_in_the_clear() || !it.keys_in(&after).is_empty()),
            spares_other_role,
            kept: kept.count(),
            is_in_old_key_file: key_files.iter().any(|it| scope.keys.contains(it)),
            draft,
        })
    }
}

/// It has every key that was retired since the patient's first record. A note that has been replaced may be under any.
async fn scope_of_patient(
    client: &Client,
    memory: &Memory,
    rows: &mut Rows,
    retired: &Retired,
    target: Target,
    mut found: Vec<(Key, Value)>,
) -> Result<Scope, NotErased> {
    let mut scope = Scope::new(client, target, rows.as_of());
    let take = |row: &Row, records: Records| {
        found.extend(records.own);
        match row.kind {
            _ if row.holds().any(|it| memory.is_held(&it)) => Err(NotErased::Held),
            _ if memory.may_hold_unseen(row) => Err(NotErased::NamelessHold),
            Kind::Open => Err(NotErased::Open),
            _ => Ok(()),
        }
    };
    rows.look_for(&memory.named_holds);
    rows.each(|row| memory.is_target(&scope, row), take).await?;
    let (keys, identity) = (client.vault().keys(), client.vault().identity());
    for pair in found.iter().filter_map(|(key, value)| Split::of(key, value).pair_in(&keys)) {
        let since = retired.iter().map(|(key, _)| *key).skip_while(|key| *key != pair.ours);
        scope.keys.extend(since);
        if !scope.keys.contains(&pair.ours) && pair.ours != identity {
            return Err(NotErased::InUse);
        }
        scope.peers.insert(pair.peer);
    }
    Ok(scope)
}

/// Takes out of `scope` whatever may open the claims of a role that the member no longer has, and says whether
/// some of its target may be among those.
fn spare_other_role(
    client: &Client,
    former: &[FormerRole],
    retired: &Retired,
    scope: &mut Scope,
) -> bool {
    let (charter, name) = (client.charter().at(client.now()), client.name());
    let other = if scope.as_insurer { HOSPITAL } else { INSURER };
    let ends = former.iter().filter(|it| it.member == name && it.role == other).map(|it| it.until);
    let until = ends
        .chain(has_role(charter, name, other).then_some(Timestamp(u64::MAX)))
        .max()
        .unwrap_or_default();
    let was_insurer = |member: &str| {
        has_been(client, member, INSURER)
            || former.iter().any(|it| it.member == member && it.role == INSURER)
    };
    let starts = [Timestamp(0)].into_iter().chain(retired.iter().map(|(_, at)| *at));
    let used = retired.iter().zip(starts).filter(|(_, start)| *start < until);
    let used = BTreeSet::from_iter(used.map(|((key, _), _)| *key));
    let is_touched = !scope.keys.is_disjoint(&used);
    match scope.as_insurer {
        true => scope.peers.retain(|it| !is_touched || it == name || !was_insurer(it)),
        false => scope.keys.retain(|key| !used.contains(key)),
    }
    match &scope.target {
        Target::Patient { payer, .. } => until.0 > 0 && (payer == name) != scope.as_insurer,
        Target::Period { .. } => is_touched,
    }
}

impl Consent {
    fn has_enrolments(&self) -> bool {
        self.tables.iter().any(|it| it == Coverage::NAME)
    }

    fn check(
        &self,
        client: &Client,
        memory: &Memory,
        retired: &Retired,
        scope: &Scope,
    ) -> Result<(), NotErased> {
        let is_unsettled =
            |(key, at): &_| scope.keys.contains(key) && client.now().since(*at) < SETTLING;
        // An application's table may be older than Harbor's of that name.
        let layout = |table: &TableTerms| table.pattern.replace('~', "");
        let known = Vec::from_iter(tables().iter().map(layout));
        let all = client.charter().terms().tables.iter().filter(|it| !it.kind.is_counter());
        let others = all.filter(|it| !known.contains(&layout(it))).map(|it| it.name().to_owned());
        let others = Vec::from_iter(others.filter(|it| !self.tables.contains(it)));
        if scope.keys.is_empty() {
            Ok(())
        } else if !self.is_hasty && retired.iter().any(is_unsettled) {
            Err(NotErased::Unsettled)
        } else if !others.is_empty() {
            Err(NotErased::OtherTables(others))
        } else if self.has_enrolments() && !memory.nameless_holds().is_empty() {
            Err(NotErased::NamelessHold)
        } else {
            Ok(())
        }
    }
}
