//! Encrypting records so that two members can open them, and no replica can. `docs/internals/cryptography.md` is the guide.

mod changing;
mod gifts;
mod history;
mod holding;
mod naming;
mod past;
mod recovery;
mod rotation;

use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::try_join;
use ledgerline_protocol::{
    Charter, Entry, Header, Key, Kind, PartsKey, PublicKey, TableTerms, Value, Violation,
};
use ledgerline_secrecy::{CipherKey, Context, Envelope, Keyring, Keys, Locked, Published};

pub use changing::{Draft, NotSaved};
pub use past::{FormerRole, past_records};
pub use rotation::SETTLING;

use crate::attempt::holding::{CIPHER_KEYS, NAME_KEYS, has_table, is_loading, was_loaded};
use crate::{Client, Error, Options, Transaction};

/// For how long a client goes on encrypting to the key that it has last seen published.
const FRESH_FOR: Duration = Duration::from_secs(600);

/// The tables that a charter needs for a [`Vault`]. Pseudonyms are used only if it has been founded with theirs.
pub fn secrecy_tables(with_pseudonyms: bool) -> Vec<TableTerms> {
    let cipher = TableTerms::new("cipherkey/{member}", Kind::Record, &["member"])
        .read_by(&["anyone"])
        .written_by(&["{member}"]);
    let names = TableTerms::new("namekey/{owner}/{holder}", Kind::WriteOnce, &["owner", "holder"])
        .read_by(&["{owner}", "{holder}"])
        .written_by(&["{owner}"]);
    [cipher].into_iter().chain(with_pseudonyms.then_some(names)).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VaultError {
    #[error(transparent)]
    Ledger(#[from] Error),
    #[error(transparent)]
    Locked(#[from] Locked),
}

/// A client's keys, and what it knows of other members'.
#[derive(Clone, Copy)]
pub struct Vault<'a> {
    client: &'a Client,
    /// What it must read then keeps to this one's timeout, but is no part of it.
    transaction: Option<&'a Transaction>,
}

struct Newest {
    key: CipherKey,
    /// Whether a loader wrote its list. The member may have erased that key after the backup.
    may_be_set_back: bool,
}

impl Client {
    pub fn vault(&self) -> Vault<'_> {
        Vault { client: self, transaction: None }
    }
}

impl Transaction {
    pub fn vault(&self) -> Vault<'_> {
        Vault { client: self.client(), transaction: Some(self) }
    }
}

impl<'a> Vault<'a> {
    pub fn client(self) -> &'a Client {
        self.client
    }

    /// Whose it is.
    pub fn member(self) -> &'a str {
        self.client.name()
    }

    /// Whether the charter that is in force has the table for encryption.
    pub fn encrypts(self) -> bool {
        has_table(self.client.charter().at(self.client.now()), CIPHER_KEYS)
    }

    /// A body for this member and the context's peer, under the newest key of each.
    pub async fn encrypt(self, context: Context<'_>, text: &[u8]) -> Result<Vec<u8>, VaultError> {
        let [ours, theirs] = [self.member(), context.peer].map(|it| self.newest(it, true));
        let (ours, theirs) = try_join!(ours, theirs)?;
        if theirs.may_be_set_back {
            return Err(Locked::Unpublished.into());
        }
        let pair = [ours.key, theirs.key];
        match self.keys().encrypt(pair, context, text) {
            Err(Locked::Missing) => {}
            body => return Ok(body?),
        }
        match self.reload().encrypt(pair, context, text) {
            Err(Locked::Missing) => Err(self.unless_unreadable(Locked::Missing).into()),
            body => Ok(body?),
        }
    }

    pub async fn open(self, context: Context<'_>, body: &[u8]) -> Result<Vec<u8>, VaultError> {
        let keys = match self.keys().open(context, body) {
            Err(Locked::Missing) => self.reload(),
            text => return Ok(text?),
        };
        let text = keys.open(context, body);
        if let (Err(Locked::Missing), Some(envelope)) = (&text, Envelope::parse(body)) {
            return Err(Box::pin(self.why_missing(&keys, context, &envelope)).await?.into());
        }
        Ok(text?)
    }

    /// An author must not be able to stop this member by naming a key that never was, or is yet to take over.
    async fn why_missing(
        self,
        keys: &Keys,
        Context { peer, binding, .. }: Context<'_>,
        envelope: &Envelope<'_>,
    ) -> Result<Locked, Error> {
        let listed = self.published(self.member()).await?.generations;
        let mut all = self.former_keys().await?;
        all.extend(listed.iter().map(|it| it.key));
        // After a reload, a secret that was lost with those may be in no list.
        let may_be_unlisted = was_loaded(self.client.charter());
        let is_lacking = |key: &CipherKey| !keys.holds(key) && !keys.keyring().gone.contains(key);
        let is_named = |key: &CipherKey| keys.pair_with(*key, peer, envelope).is_some();
        Ok(if all.iter().any(|key| is_named(key) || may_be_unlisted && is_lacking(key)) {
            self.unless_unreadable(Locked::Missing)
        } else if may_be_unlisted
            && keys.keyring().awaits_any_from(peer)
            && !self.is_newer_than_loading(binding.key.into()).await?
        {
            Locked::Lost
        } else {
            Locked::Garbled
        })
    }

    /// Whether the body at `key` is known to have been made in this consortium, and so for a key that is listed.
    async fn is_newer_than_loading(self, key: Key) -> Result<bool, Error> {
        let charter = self.client.charter();
        // Any other record may have been written again, with the body that it had.
        if !charter.locate(&key).is_ok_and(|it| it.kind() == Kind::WriteOnce) {
            return Ok(false);
        }
        match self.client.entry(key).await {
            Ok(Entry::Record { stamp, .. }) => Ok(!is_loading(charter.at(stamp.ts))),
            Ok(_) | Err(Error::Denied(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Every key that a member has had, in the charter or of its own publishing.
    pub async fn all_keys_of(self, member: &str) -> Result<Vec<CipherKey>, Error> {
        let published = self.published(member).await?.generations;
        Ok(self.charter_keys(member).into_iter().chain(published.iter().map(|it| it.key)).collect())
    }

    /// The one that is in force.
    fn signing_key(self, member: &str) -> Result<PublicKey, Error> {
        let charter = self.client.charter().at(self.client.now());
        Ok(charter.member(charter.member_named(member).ok_or(Violation::BadKey)?).key)
    }

    /// Those of a member's key files, oldest first.
    pub fn charter_keys(self, member: &str) -> Vec<CipherKey> {
        key_files_of(self.client.charter(), member)
    }

    /// The key that a member has last published, or else that which the charter has for it.
    pub async fn current(self, member: &str) -> Result<CipherKey, Error> {
        Ok(self.newest(member, false).await?.key)
    }

    /// A key file's key is remembered only if it `is_for_a_body`. An offer looks it up just before its hospital
    /// publishes a keyring, which the first ruling must then be under.
    async fn newest(self, member: &str, is_for_a_body: bool) -> Result<Newest, Error> {
        // The client's file may name a key that has leaked. A transaction has seen to that already.
        if self.transaction.is_none() {
            Box::pin(self.client.learn_charter(Options::default().timeout)).await?;
        }
        let signing = self.signing_key(member)?;
        let known = || self.client.holding().current.lock();
        if let Some((at, signer, key)) = known().get(member)
            && at.elapsed() < FRESH_FOR
            && *signer == signing
        {
            return Ok(Newest { key: *key, may_be_set_back: false });
        }
        let (at, published) = (Instant::now(), Box::pin(self.published(member)).await?);
        let key = published.current(member, &signing.0);
        // A key file's key is never erased, a member knows of its own erasures, and an expelled one cannot publish.
        let may_be_set_back = key.is_some()
            && self.loaded_consortium().is_some_and(|it| it != published.consortium)
            && member != self.member()
            && self.is_in_good_standing(member);
        let of_file = CipherKey::of_signing_key(&signing.0);
        let key = key.unwrap_or(of_file);
        if !may_be_set_back && (is_for_a_body || key != of_file) {
            known().insert(member.into(), (at, signing, key));
        }
        Ok(Newest { key, may_be_set_back })
    }

    /// Its id, if it was founded with the clause `loading`. That takes level 2, so all its clients know to state it.
    fn loaded_consortium(self) -> Option<Vec<u8>> {
        let founding = self.client.charter().chain().last()?;
        founding.terms().loading.then(|| founding.consortium().0.into())
    }

    fn is_in_good_standing(self, member: &str) -> bool {
        let charter = self.client.charter().at(self.client.now());
        charter.member_named(member).is_some_and(|it| charter.in_good_standing(it).is_some())
    }

    async fn published(self, member: &str) -> Result<Published, Error> {
        if !self.encrypts() {
            return Ok(Published::default());
        }
        // This has a transaction wait out an outage by its own timeout. But two replicas that lag could answer it.
        if let Some(transaction) = self.transaction {
            transaction.peek(list_of(member)).await?;
        }
        let list = self.read_apart(&[list_of(member)]).await?;
        Ok(Published::decode(list[0].as_deref().unwrap_or_default()))
    }

    /// Reads in a transaction of its own, and so sees all that was saved before.
    fn read_apart(self, keys: &[Key]) -> BoxFuture<'a, Result<Vec<Option<Value>>, Error>> {
        let keys = keys.to_vec();
        Box::pin(async move { self.client.get_many(&keys).await })
    }

    async fn peek(self, key: Key) -> Result<Option<Value>, Error> {
        match self.transaction {
            Some(transaction) => transaction.peek(key).await,
            None => self.client.get(key).await,
        }
    }
}

/// Parts that a member's gateway has encrypted, with its present `key` or under a former key file that its `keyring` has seen.
pub fn decrypt_parts(
    key: &PartsKey,
    keyring: &Keyring,
    header: &Header,
    parts: &[u8],
) -> Option<Vec<u8>> {
    let former = || keyring.parts_secrets().find_map(|it| PartsKey::new(it).decrypt(header, parts));
    key.decrypt(header, parts).or_else(former)
}

fn key_files_of(charter: &Charter, member: &str) -> Vec<CipherKey> {
    let key_in = |charter: &Charter| Some(charter.member(charter.member_named(member)?).key);
    let mut keys = Vec::from_iter(charter.chain().filter_map(key_in));
    keys.dedup();
    keys.iter().rev().map(|key| CipherKey::of_signing_key(&key.0)).collect()
}

fn list_of(member: &str) -> Key {
    format!("{CIPHER_KEYS}/{member}").into()
}
