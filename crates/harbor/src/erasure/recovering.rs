//! What a recovery must not do: bring back what was erased, or hide claims behind a false key of pseudonyms.

use std::collections::BTreeSet;

use ledgerline_client::{Draft, Vault};

use super::memory::{Memory, Scope};
use super::narrowing::Narrowing;
use super::rows::{Kind, Row, Rows};
use crate::listing::is_insurer;
use crate::{Error, snapshot_after};

/// What [`check_recovery`] has done to a draft.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checked {
    /// How many erasures it could not repeat, because they were made in another role, whose claims the member cannot list now.
    pub unrepeated_erasures: usize,
    /// Whether a key of pseudonyms was left out, because it fits none of the claims to its owner.
    pub has_dropped_pseudonyms: bool,
    /// Whether the member has claims under two keys of its own pseudonyms, and can name those of only one.
    pub has_split_pseudonyms: bool,
}

/// Takes out of a `draft` whatever it should not have regained from a backup, a key file or another member.
pub async fn check_recovery(vault: Vault<'_>, draft: &mut Draft) -> Result<Checked, Error> {
    let (client, mut checked) = (vault.client(), Checked::default());
    let rows = async || snapshot_after(client, client.now().date()).await.map(Rows::since);
    let before = draft.before.clone();
    for (owner, key) in draft.keyring.lasting_mut().given.clone() {
        let earlier = before.keyring().given_by(&owner);
        if earlier == Some(&key) {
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
    let mut memory = Memory::noted(draft);
    memory.reconcile_holds(vault, draft).await;
    let erasures = std::mem::take(&mut memory.erasures).into_iter();
    let undone = erasures.filter(|(edition, scope)| {
        were_unread || *edition > before.keyring().edition || has_regained(draft, scope)
    });
    let (mut scopes, others): (Vec<_>, Vec<_>) =
        undone.map(|(_, scope)| scope).partition(|it| it.as_insurer == is_insurer(client));
    checked.unrepeated_erasures = others.len();
    if scopes.is_empty() {
        return Ok(checked);
    }
    // The details of a held enrolment are found only by the hold's name.
    if scopes.iter().any(|it| it.as_insurer && it.peers.contains(client.name())) {
        memory = Memory::of(vault, draft).await?;
        for scope in scopes.iter_mut().filter(|_| memory.nameless_holds() > 0) {
            scope.peers.remove(client.name());
        }
    }
    Narrowing::apply(vault, &memory, &scopes, &mut rows().await?, &mut draft.keyring).await?;
    Ok(checked)
}

/// Whether a draft has any key within `scope` that its copy had not.
fn has_regained(Draft { keyring, before, .. }: &Draft, scope: &Scope) -> bool {
    let [now, earlier] = [keyring, before.keyring()]
        .map(|it| it.kept.iter().filter(|kept| scope.covers(&kept.reach.pair)).count());
    let mut secrets = keyring.secrets.iter().map(|secret| secret.public());
    now > earlier || secrets.any(|key| scope.keys.contains(&key) && !before.holds(&key))
}
