//! What a hospital remembers of what its billing systems have sent, in its own `request` table.
//!
//! That table is in no region, so a note holds no patient's id, and nothing of a bill. Where there are pseudonyms its key
//! is keyed and its value encrypted, or an operator could test guesses at a claim against those digests.
//!
//! Each note has a shard of its own. So once a lost shard has been loaded from a backup, any note may
//! have outlived its claim, or be missing beside it.

use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::secrecy::PrivateKey;
use ledgerline_client::{Charter, Client, IDEMPOTENCY_TABLE, Key, Options, Transaction, Value};
use sha2::{Digest, Sha256};

use crate::model::tables::kept_since;
use crate::{ClaimId, Error};

/// Ids stay below 2^53, so that they survive every JSON reader.
const ID_BITS: u32 = 53;

const FILED: &str = "filed";

/// Since when the charter has had the table [`FILED`], if it has that.
pub(crate) fn keys_noted_since(charter: &Charter) -> Option<SystemTime> {
    kept_since(charter, FILED, "/{region}/{member}/{digest}")
}

pub(crate) fn has_regional_notes(client: &Client) -> bool {
    keys_noted_since(client.charter().at(client.now())).is_some()
}

/// That of a record in [`FILED`] that is no [`Note`], since what it is known by is no secret in its region.
pub(crate) fn filed_key(client: &Client, region: &str, known_by: &impl BorshSerialize) -> Key {
    format!("{FILED}/{region}/{}/{}", client.name(), hex::encode(Name::of_all(known_by).0)).into()
}

/// The digest of what something is known by. A claim's id follows from its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Name([u8; 32]);

impl Name {
    pub fn of(text: &str) -> Name {
        Name(Sha256::digest(text).into())
    }

    pub fn of_all(parts: &impl BorshSerialize) -> Name {
        Name(Sha256::digest(encode(parts)).into())
    }

    /// What another claim is called that would have had this name.
    pub fn next(self) -> Name {
        Name::of_all(&("next", self))
    }

    /// Its first bytes.
    pub fn start<const N: usize>(self) -> [u8; N] {
        self.0.as_chunks().0[0]
    }

    pub fn id(self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0]) >> (u64::BITS - ID_BITS)
    }
}

/// Where the first Claim with this `name` is noted, of those to the plan of `claim`.
pub(crate) fn alias(name: Name, claim: &ClaimId) -> Name {
    Name::of_all(&(name, claim.coverage()))
}

fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}

/// How a note names a claim.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pointer {
    pub id: u64,
    /// Tells a claim that has been lost from one that is another patient's or insurer's.
    whole: Name,
}

impl Pointer {
    pub fn to(claim: &ClaimId) -> Pointer {
        Pointer { id: claim.id, whole: Name::of_all(claim) }
    }

    pub fn is_to(self, claim: &ClaimId) -> bool {
        self.whole == Name::of_all(claim)
    }
}

/// Each is written once. Its number is part of its key, and those that are missing were earlier releases'.
#[derive(Clone, Copy, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Note<'a> {
    /// Points to the claim that has this name. The claim's own key would not do, since it changes
    /// with the patient and the insurer.
    Claim(Name),
    /// That an interim bill or a late charge goes by this name too.
    Shared(Name),
    /// Points to the claim that this entry has made or voided, and has the entry's edition.
    Entry(Name),
    /// When this part of a file first arrived.
    Arrival(Name),
    /// One of the marks that repeats have left on a version of a claim, which are numbered from 0.
    Mark(&'a ClaimId, u32),
    /// The reference of the claims that an insurer's 835s report under this number.
    Posting(Name),
    /// Points to an original Claim that has this `id`.
    Alias(Name),
    /// That stored claims to one insurer have this number, though their references differ.
    SharedNumber(Name) = 8,
    /// The time and the total of one of a claim's refunds that has left no trace, as either party's 835 has found it.
    /// They are numbered from 0. The shards of the two accounts, which are in no region either, have seen both figures.
    Refund(Pointer, u32) = 10,
    /// The number of the Claim at the head of the account that this name's own Claim is in.
    Head(Name),
}

impl Note<'_> {
    fn key(self, transaction: &Transaction, private: Option<&PrivateKey>) -> Key {
        let Name(name) = Name::of_all(&self);
        let name = hex::encode(private.map_or(name, |key| key.digest(&name)));
        format!("{IDEMPOTENCY_TABLE}/{}/claim-{name}", transaction.client().name()).into()
    }

    /// What it says, under whichever digest key it was written. That is nothing if it does not open.
    async fn find(self, transaction: &Transaction) -> Result<Option<Vec<u8>>, Error> {
        let all = transaction.vault().digest_keys().await?;
        if all.is_empty() {
            return Ok(transaction.get(self.key(transaction, None)).await?.map(|it| it.to_vec()));
        }
        for private in &all {
            let key = self.key(transaction, Some(private));
            if let Some(value) = transaction.get(&key).await? {
                return Ok(Some(private.open(key.as_str(), &value).unwrap_or_default()));
            }
        }
        Ok(None)
    }

    pub async fn read<T: BorshDeserialize>(
        self,
        transaction: &Transaction,
    ) -> Result<Option<T>, Error> {
        let Some(bytes) = self.find(transaction).await? else { return Ok(None) };
        borsh::from_slice(&bytes).map(Some).map_err(|_| Error::Malformed("note"))
    }

    pub fn write(
        self,
        transaction: &Transaction,
        value: &impl BorshSerialize,
    ) -> Result<(), Error> {
        let private = transaction.vault().private_key().map_err(Error::Locked)?;
        let key = self.key(transaction, private.as_ref());
        match private {
            Some(private) => transaction.create(&key, private.encrypt(key.as_str(), encode(value))),
            None => transaction.create(key, encode(value)),
        }
        Ok(())
    }

    /// Writes it unless it is there.
    pub async fn keep(
        self,
        transaction: &Transaction,
        value: impl BorshSerialize,
    ) -> Result<(), Error> {
        match self.find(transaction).await? {
            Some(_) => Ok(()),
            None => self.write(transaction, &value),
        }
    }
}

/// Writes those of these `records` that are not there, in one transaction. Their tables are write-once, and another
/// program may have been first.
pub(crate) async fn create_missing(
    client: &Client,
    options: Options,
    records: &[(Key, Value)],
) -> Result<(), Error> {
    let work = |transaction: Transaction| async move {
        let found =
            transaction.get_many(Vec::from_iter(records.iter().map(|it| it.0.clone()))).await?;
        for ((key, value), _) in records.iter().zip(found).filter(|it| it.1.is_none()) {
            transaction.create(key, value.clone());
        }
        Ok(())
    };
    client.transact_with(options, work).await.map(drop)
}

/// The last of a series that is numbered from 0, which is found by doubling strides, and how many there are.
pub(crate) async fn last_of<T, E: Into<Error>, Read: Future<Output = Result<Option<T>, E>>>(
    read: impl Fn(u32) -> Read,
) -> Result<(Option<T>, u32), Error> {
    let (mut last, mut count, mut stride) = (None, 0, 1);
    while stride > 0 {
        match read(count + stride - 1).await.map_err(Into::into)? {
            Some(next) => (last, count, stride) = (Some(next), count + stride, stride * 2),
            None => stride /= 2,
        }
    }
    Ok((last, count))
}
