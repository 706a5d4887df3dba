//! What a recovery must not do: bring back what was erased, or hide claims behind a false key of pseudonyms.

use std::collections::BTreeSet;

use ledgerline_client::secrecy::Pair;
use ledgerline_client::{Draft, Vault};

use super::memory::{Change, Memory, Scope};
use super::narrowing::{Narrowed, Narrowing};
use super::rows::{Kind, Records, Row, Rows};
use crate::history::figures::Figures;
use crate::store::listing::is_insurer;
use crate::store::notes::has_regional_notes;
use crate::store::origin;
use crate::{Error, Split};

/// What [`check_recovery`] has done to a draft.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checked {
    /// Whether it brings back keys under which something may have been erased, by an erasure that cannot be repeated.
    pub may_reopen: bool,
    /// Whether a key of pseudonyms was left out, because it fits none of the claims to its owner.
    pub has_dropped_pseudonyms: bool,
    /// Whether the member has claims under two keys of its own pseudonyms, and can name those of only one.
    pub has_split_pseudonyms: bool,
}

/// As [`Vault::give_back`]. In a loaded consortium it goes through the claims with `peer`, for keys that no list has.
pub async fn give_back(vault: Vault<'_>, peer: &str) -> Result<Vec<u8>, Error> {
    let (client, keys, mut under) = (vault.client(), vault.keys(), BTreeSet::new());
    if origin::loaded_before(client.charter()) > std::time::UNIX_EPOCH {
        let note = |_: &Row, records: Records| {
            let pairs =
                records.own.iter().filter_map(|(key, value)| Split::of(key, value).pair_in(&keys));
            under.extend(pairs.map(|it| it.theirs));
            Ok::<_, Error>(())
        };
        let mut rows = Rows::since(client.snapshot_of_all().await?);
        rows.each(|row| row.peer == peer, note).await?;
    }
    Ok(vault.give_back_with(peer, under).await?)
}

/// Takes out of a `draft` whatever it should not have regained from a backup, a key file or another member.
pub async fn check_recovery(vault: Vault<'_>, draft: &mut Draft) -> Result<Checked, Error> {
    let (client, mut checked) = (vault.client(), Checked::default());
    let rows = async || client.snapshot_of_all().await.map(Rows::since);
    let before = draft.before.clone();
    for (owner, key) in draft.keyring.lasting_mut().given.clone() {
        let earlier = before.keyring().given_by(&owner);
        // The keyring keeps other secrets there too, under names with a space, which no member's has.
        if earlier == Some(&key) || owner.contains(' ') {
            continue;
        }
        let mut fits = BTreeSet::new();
        let try_out = |row: &Row, _| {
            fits.insert(key.reveal(&row.id.patient).is_some());
            Ok::<_, Error>(())
        };
        rows().await?.each(|row| row.kind != Kind::Link && row.id.payer == owner, try_out).await?;
        if fits.last() == Some(&false) {
            let given = &mut draft.keyring.lasting_mut().given;
            given.remove(&owner);
            given.extend(earlier.map(|key| (owner, key.clone())));
            checked.has_dropped_pseudonyms = true;
        }
    }

    let [earlier, names] =
        [before.keyring(), &draft.keyring].map(|it| it.names().cloned().unwrap_or_default());
    if let Some((old, new)) = earlier.pseudonyms.as_ref().zip(names.pseudonyms.as_ref())
        && old != new
    {
        // A hospital cannot change keys once it has billed, so the one with more claims stays in use.
        let mut claims = [0; 2];
        let count = |row: &Row, _| {
            for (claims, key) in claims.iter_mut().zip([old, new]) {
                *claims += usize::from(key.reveal(&row.id.patient).is_some());
            }
            Ok::<_, Error>(())
        };
        if is_insurer(client) {
            rows().await?.each(|_| true, count).await?;
        }
        if claims[0] > claims[1] {
            draft.keyring.lasting_mut().names.use_pseudonyms(old.clone());
        }
        checked.has_split_pseudonyms = !claims.contains(&0);
    }

    // Without its digest key, an earlier recovery could not read the notes.
    let were_unread = names.digest_keys().any(|key| earlier.digest_keys().all(|it| it != key));
    let unrepeated = repeat_erasures(vault, draft, were_unread).await?;
    let (unexplained, since_copy) = (draft.unexplained(), draft.unexplained_since_copy());
    let mut secrets = draft.keyring.secrets.iter().map(|secret| secret.public());
    let holds_more =
        |scope: &Scope| has_regained(draft, scope) || scope.keys.iter().any(|it| before.holds(it));
    checked.may_reopen = unrepeated.iter().any(holds_more)
        || keeps_more(draft, |pair| unexplained.contains(&pair.ours))
        || secrets.any(|key| unexplained.contains(&key) || since_copy.contains(&key))
        || draft.keyring.kept.iter().any(|it| since_copy.contains(&it.reach.pair.ours));
    Ok(checked)
}

/// Gives those that it could not repeat in full: the member has another role now, or a held enrolment cannot be found.
async fn repeat_erasures(
    vault: Vault<'_>,
    draft: &mut Draft,
    were_unread: bool,
) -> Result<Vec<Scope>, Error> {
    let (client, mut memory) = (vault.client(), Memory::noted(draft));
    memory.reconcile_holds(vault, draft).await?;
    let is_behind =
        memory.erasures.iter().any(|(edition, _)| *edition > draft.before.keyring().edition);
    let erasures = std::mem::take(&mut memory.erasures).into_iter();
    let undone = erasures.filter(|(edition, scope)| {
        were_unread || *edition > draft.before.keyring().edition || has_regained(draft, scope)
    });
    let (mut scopes, mut unrepeated): (Vec<_>, Vec<_>) =
        undone.map(|(_, scope)| scope).partition(|it| it.as_insurer == is_insurer(client));
    let has_enrolments = |scope: &Scope| scope.as_insurer && scope.peers.contains(client.name());
    if scopes.iter().any(has_enrolments) {
        memory = Memory::of(vault, draft).await?;
        // The details of a held enrolment are found only by the hold's name.
        for scope in
            scopes.iter_mut().filter(|it| has_enrolments(it) && !memory.nameless_holds().is_empty())
        {
            unrepeated.push(Scope {
                peers: scope.peers.take(client.name()).into_iter().collect(),
                ..scope.clone()
            });
        }
    }
    if !scopes.is_empty() {
        let mut rows = Rows::since(client.snapshot_of_all().await?);
        let Narrowed { later, figures, .. } =
            Narrowing::apply(vault, &memory, &scopes, &mut rows, &mut draft.keyring).await?;
        // The erasure has been made already, so a charter with no place for them holds up no recovery.
        if has_regional_notes(client) {
            Figures::store(client, &figures).await?;
        }
        if !later.is_empty() && draft.note.is_none() {
            Change::Later(later).note_in(draft);
        }
        // A copy that has been through them all loses nothing by their repeat.
        if !were_unread && !is_behind {
            draft.keyring.keep(draft.before.keyring().kept.clone());
        }
    }
    Ok(unrepeated)
}

/// Whether a draft has any key within `scope` that its copy had not.
fn has_regained(draft: &Draft, scope: &Scope) -> bool {
    let mut secrets = draft.keyring.secrets.iter().map(|secret| secret.public());
    keeps_more(draft, |pair| scope.covers(pair))
        || secrets.any(|key| scope.keys.contains(&key) && !draft.before.holds(&key))
}

fn keeps_more(Draft { keyring, before, .. }: &Draft, is_within: impl Fn(&Pair) -> bool) -> bool {
    let earlier = BTreeSet::from_iter(before.keyring().kept.iter().map(|it| it.secret().expose()));
    keyring
        .kept
        .iter()
        .any(|it| is_within(&it.reach.pair) && !earlier.contains(it.secret().expose()))
}
