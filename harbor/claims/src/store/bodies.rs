//! Which part of each record is encrypted, and for whom.
//!
//! That is all that follows its line of fields, or the `details` of a coverage or a deductible. So whatever needs only
//! amounts and stages, as paying and voiding do, needs no key.

use std::borrow::Cow;

use ledgerline_client::secrecy::{
    Binding, Context, Envelope, Kept, Keys, Level, Locked, Pair, Secret,
};
use ledgerline_client::{Fields, Key, Transaction, Value, Vault, VaultError, Violation};

use crate::model::tables::declares;
use crate::{Coverage, Deductible, Error, Record, Refunded, Response};

/// A record, cut where its encryption begins.
pub struct Split<'a> {
    binding: Binding<'a>,
    pub(crate) body: Cow<'a, [u8]>,
}

impl<'a> Split<'a> {
    pub fn of(key: &'a Key, value: &'a [u8]) -> Split<'a> {
        let (clear, body) = match key.as_str().split('/').next() {
            Some(Coverage::NAME) => (0, Coverage::from_value(value).map(|it| it.details.into())),
            Some(Deductible::NAME) => {
                (0, Deductible::from_value(value).map(|it| it.details.into()))
            }
            _ => {
                let body = Fields::split(value).map_or(value, |(_, body)| body);
                (value.len() - body.len(), Some(body.into()))
            }
        };
        let binding = Binding { key: key.as_str(), clear: &value[..clear] };
        Split { binding, body: body.unwrap_or_default() }
    }

    pub fn is_encrypted(&self) -> bool {
        Envelope::is_marked(&self.body)
    }

    pub(crate) fn is_in_the_clear(&self) -> bool {
        // A refund's history only repeats its earlier fields.
        let is_refund = self.binding.key.split('/').next() == Some(Refunded::NAME);
        let body = if is_refund { Refunded::split(&self.body).1 } else { &self.body };
        !self.is_encrypted() && !body.trim_ascii().is_empty()
    }

    /// Those of `keys` that open it, widest first.
    pub(crate) fn keys_in(&self, keys: &Keys) -> Vec<Kept> {
        let context = self.context(&keys.keyring().member);
        context.and_then(|it| keys.keys_of(it, &self.body).ok()).unwrap_or_default()
    }

    pub(crate) fn opened_by(&self, keys: &Keys) -> Option<Vec<u8>> {
        keys.open(self.context(&keys.keyring().member)?, &self.body).ok()
    }

    /// A claim's record with its body, and `true`, or else without it.
    pub(crate) fn as_opened_by(&self, keys: &Keys) -> (Vec<u8>, bool) {
        let body =
            if self.is_encrypted() { self.opened_by(keys) } else { Some(self.body.to_vec()) };
        ([self.binding.clear, body.as_deref().unwrap_or_default()].concat(), body.is_some())
    }

    /// Whether it is a ruling's, and says only what was left of each line. Amounts are never erased.
    pub(crate) fn has_only_amounts(&self, keys: &Keys) -> bool {
        let ruling = || {
            let body = self.opened_by(keys)?;
            let value = [self.binding.clear, &body].concat();
            Response::from_value(&value)
                .filter(|it| it.document.is_empty() && *it.to_value() == value)
        };
        self.binding.key.split('/').next() == Some(Response::NAME) && ruling().is_some()
    }

    /// The two keys that it is encrypted between, whether or not it opens.
    pub(crate) fn pair_in(&self, keys: &Keys) -> Option<Pair> {
        keys.pair_of(self.context(&keys.keyring().member)?.peer, &Envelope::parse(&self.body)?).ok()
    }

    /// `None` unless `member` is one of those that it is for.
    fn context(&self, member: &str) -> Option<Context<'a>> {
        let (subject, parties) = match Vec::from_iter(self.binding.key.split('/'))[..] {
            [_, _, patient, payer] => (patient, [payer, payer]),
            [_, _, patient, provider, payer, _] => (patient, [provider, payer]),
            [_, _, patient, secondary, _, payer, _] => (patient, [secondary, payer]),
            _ => return None,
        };
        let peer = parties[1 - parties.iter().position(|party| *party == member)?];
        Some(Context { peer, subject, binding: self.binding })
    }

    fn context_of(&self, vault: Vault, or: Violation) -> Result<Context<'a>, VaultError> {
        self.context(vault.member()).ok_or(VaultError::Ledger(or.into()))
    }

    /// Its body, whether or not that is encrypted.
    pub async fn open(&self, vault: Vault<'_>) -> Result<Vec<u8>, VaultError> {
        match self.is_encrypted() {
            true => vault.open(self.context_of(vault, Violation::MayNotRead)?, &self.body).await,
            false => Ok(self.body.to_vec()),
        }
    }

    /// The secret with which anyone can open this body, and no other.
    pub async fn disclose(&self, vault: Vault<'_>) -> Result<Secret, VaultError> {
        self.open(vault).await?;
        let context = self.context_of(vault, Violation::MayNotRead)?;
        Ok(vault.keys().key_of(context, &self.body, Level::Record)?.secret().clone())
    }

    pub fn open_with(&self, disclosed: &Secret) -> Option<Vec<u8>> {
        Envelope::parse(&self.body)?.open(disclosed, self.binding)
    }

    /// `None` if it is to stay as it is.
    async fn encrypt(&self, vault: Vault<'_>) -> Result<Option<Vec<u8>>, VaultError> {
        // The first release's charter has no table for encryption, but key files need none.
        let is_wanted = vault.encrypts() || !declares(vault.client(), "claim", "place");
        if self.body.is_empty() || !is_wanted {
            return Ok(None);
        }
        vault.encrypt(self.context_of(vault, Violation::MayNotWrite)?, &self.body).await.map(Some)
    }
}

/// What to store of a claim's record at `key`, which is in its stored form.
pub async fn encrypted(vault: Vault<'_>, key: &Key, value: Value) -> Result<Value, Error> {
    let split = Split::of(key, &value);
    let whole = split.encrypt(vault).await?.map(|body| [split.binding.clear, &body].concat());
    Ok(whole.map_or(value, Value::from))
}

/// A claim's record as its author wrote it. If that cannot be had, it is its fields alone, with the reason.
///
/// It fails if this client only lacks a key, since the record would then pass for one with no body.
pub async fn opened(
    vault: Vault<'_>,
    key: &Key,
    value: Value,
) -> Result<(Value, Option<Locked>), Error> {
    let split = Split::of(key, &value);
    if !split.is_encrypted() {
        return Ok((value, None));
    }
    match split.open(vault).await {
        Ok(body) => Ok(([split.binding.clear, &body].concat().into(), None)),
        Err(VaultError::Locked(why)) if !why.is_ours_to_mend() => {
            Ok((split.binding.clear.into(), Some(why)))
        }
        Err(error) => Err(error.into()),
    }
}

pub(crate) async fn create(transaction: &Transaction, key: Key, value: Value) -> Result<(), Error> {
    encrypted(transaction.vault(), &key, value).await.map(|value| transaction.create(key, value))
}

pub(crate) async fn put(transaction: &Transaction, key: Key, value: Value) -> Result<(), Error> {
    encrypted(transaction.vault(), &key, value).await.map(|value| transaction.put(key, value))
}
