//! Replacing a keyring's secrets with narrower keys, which open all that they did but for what is to be erased.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_client::secrecy::{CipherKey, Kept, Keyring, Keys, Level, Reach};
use ledgerline_client::{Key, Value, Vault};

use super::memory::{Memory, Scope, Target};
use super::rows::{Kind, Records, Row, Rows};
use crate::history::figures::Figures;
use crate::{ClaimId, Error, Split};

const READS_AT_ONCE: usize = 32;

/// How many records of an erasure's target still open after it, by the reason.
#[derive(Clone, Copy, Debug, Default)]
pub struct Survivors {
    pub in_the_clear: usize,
    /// Under the secret of the member's key file.
    pub under_key_file: usize,
    /// Under keys that it was not to destroy, or could not.
    pub under_other_keys: usize,
    /// Whether any record, of the target or not, was stored in the clear.
    pub has_met_clear: bool,
}

pub(super) struct Narrowed {
    pub survivors: Survivors,
    /// The numbers of the rows within the scopes that it has spared.
    pub spared: BTreeSet<u64>,
    /// Those among them that were spared only for having been sent later.
    pub later: BTreeSet<u64>,
    /// What must be stored before the keys are destroyed.
    pub figures: Vec<Figures>,
}

pub(super) struct Narrowing<'a> {
    vault: Vault<'a>,
    memory: &'a Memory,
    scopes: &'a [Scope],
    before: Keys,
    doomed: BTreeSet<CipherKey>,
    /// The keys that every scope [spares](Memory::spares), and those that records have been found to need.
    spared: Vec<Kept>,
    needed: BTreeMap<Reach, Kept>,
    /// For each scope, the claims that are kept for the sake of a later version, or of a refund.
    reprieved: Vec<HashSet<ClaimId>>,
}

impl<'a> Narrowing<'a> {
    /// Makes the erasures of `scopes` in `keyring`.
    ///
    /// It goes through the records twice: to find the keys that they need, and then to try the result on them.
    pub async fn apply(
        vault: Vault<'a>,
        memory: &'a Memory,
        scopes: &'a [Scope],
        rows: &mut Rows,
        keyring: &mut Keyring,
    ) -> Result<Narrowed, Error> {
        let mut this = Narrowing {
            vault,
            memory,
            scopes,
            before: vault.keys_with(keyring.clone()),
            doomed: scopes.iter().flat_map(|it| &it.keys).copied().collect(),
            spared: Vec::new(),
            needed: BTreeMap::new(),
            reprieved: vec![HashSet::new(); scopes.len()],
        };
        rows.keys = vault.keys_with(keyring.clone()).into();
        rows.look_for(&memory.named_holds);
        this.spared = this.widest_spared().await?;
        let wide = this.result();
        let is_kept = |row: &Row| scopes.iter().any(|it| !memory.is_target(it, row));
        let find = |row: &Row, records| {
            this.keep_row(row, &records, &wide);
            Ok::<_, Error>(())
        };
        rows.each(is_kept, find).await?;
        if scopes.iter().any(|it| it.as_insurer && it.peers.contains(vault.member())) {
            let held = memory.named_holds.iter().filter_map(|it| it.split_once('/'));
            for (_, patient) in held.filter(|(payer, _)| *payer == vault.member()) {
                this.keep(&rows.enrolments(patient).await?, &[], &wide);
            }
        }

        let (tried, mut survivors) = (this.result(), Survivors::default());
        let (mut spared, mut later, mut figures) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        let try_out = |row: &Row, records: Records| {
            survivors.has_met_clear |=
                records.own.iter().any(|(key, it)| Split::of(key, it).is_in_the_clear());
            if !this.keep_row(row, &records, &tried) {
                let all = records.own.iter().chain(&records.related);
                let mut pairs =
                    all.filter_map(|(key, value)| Split::of(key, value).pair_in(&tried));
                let is_within = pairs.any(|pair| scopes.iter().any(|it| it.covers(&pair)));
                spared.extend(is_within.then(|| row.number()));
                let is_later = is_within && scopes.iter().any(|it| memory.is_target(it, row));
                later.extend(is_later.then(|| row.number()));
            } else if row.kind != Kind::Refund {
                records.own.iter().for_each(|record| survivors.count(vault, &tried, record));
                figures.extend(Figures::at_stake(&row.id, &records.own, [&this.before, &tried]));
            }
            Ok::<_, Error>(())
        };
        rows.each(|_| true, try_out).await?;
        *keyring = this.result().keyring().clone();
        Ok(Narrowed { survivors, spared, later, figures })
    }

    /// These serve other applications' records too.
    async fn widest_spared(&self) -> Result<Vec<Kept>, Error> {
        let (vault, members) = (self.vault, &self.vault.client().charter().terms().members);
        let in_common = stream::iter(members).map(async |peer| {
            let theirs = vault.all_keys_of(&peer.name).await?;
            Ok::<_, Error>(self.before.in_common_with(&peer.name, &theirs))
        });
        let mut all = in_common.buffer_unordered(READS_AT_ONCE).try_concat().await?;
        all.retain(|it| self.is_spared(&it.reach));
        all.extend(vault.keys_of_gifts(&self.before).await?);
        Ok(all)
    }

    fn is_spared(&self, reach: &Reach) -> bool {
        self.scopes.iter().all(|scope| self.memory.spares(scope, reach))
    }

    fn result(&self) -> Keys {
        let mut keyring = self.before.keyring().clone();
        keyring.forget(&self.doomed, self.spared.iter().chain(self.needed.values()).cloned());
        self.vault.keys_with(keyring)
    }

    /// Says whether the row is any scope's target.
    fn keep_row(&mut self, row: &Row, records: &Records, so_far: &Keys) -> bool {
        let (mut erasing, mut erasing_related) = (Vec::new(), Vec::new());
        for (scope, reprieved) in self.scopes.iter().zip(&mut self.reprieved) {
            let is_reprieved = row.kind != Kind::Link && reprieved.contains(&row.id);
            if !is_reprieved && self.memory.is_target(scope, row) {
                // A later correction is kept, but brings back no version that had been erased.
                let is_later =
                    records.sent >= Some(scope.as_of.date()) || scope.later.contains(&row.number());
                erasing.extend((!is_later).then_some(scope));
                erasing_related.push(scope);
            } else if let (Target::Period { .. }, None) = (&scope.target, &scope.spared) {
                reprieved.extend(records.earlier.iter().cloned());
                reprieved.extend((row.kind == Kind::Refund).then(|| row.id.clone()));
            }
        }
        self.keep(&records.own, &erasing, so_far);
        self.keep(&records.related, &erasing_related, so_far);
        !erasing.is_empty()
    }

    /// Keeps the widest key that it may for each body that opened before, does not `so_far`, and is not to be erased.
    fn keep(&mut self, records: &[(Key, Value)], erasing: &[&Scope], so_far: &Keys) {
        for body in records.iter().map(|(key, value)| Split::of(key, value)) {
            let is_erased = |key: &Kept| {
                erasing.iter().any(|scope| scope.covers(&key.reach.pair))
                    && !body.has_only_amounts(&self.before)
            };
            if !body.keys_in(so_far).is_empty() {
                continue;
            }
            let mut keys = body.keys_in(&self.before).into_iter();
            let key = keys.find(|it| it.reach.level == Level::Record || self.is_spared(&it.reach));
            let key = key.filter(|it| !is_erased(it));
            self.needed.extend(key.map(|it| (it.reach.clone(), it)));
        }
    }
}

impl Survivors {
    fn count(&mut self, vault: Vault, keys: &Keys, (key, value): &(Key, Value)) {
        let split = Split::of(key, value);
        match split.keys_in(keys).first() {
            _ if split.has_only_amounts(keys) => {}
            Some(key) if key.reach.pair.ours == vault.identity() => self.under_key_file += 1,
            Some(_) => self.under_other_keys += 1,
            None => self.in_the_clear += usize::from(split.is_in_the_clear()),
        }
    }
}
