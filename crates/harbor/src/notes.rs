//! What a hospital remembers of what its billing systems have sent, in its own `request` table.
//!
//! That table is in no region, so a note holds only digests, numbers and times. Where there are pseudonyms its key
//! is keyed and its value encrypted, or an operator could test guesses at a claim against those digests.
//!
//! Each note has a shard of its own. So once a lost shard has been loaded from a backup, any note may
//! have outlived its claim, or be missing beside it.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_client::secrecy::PrivateKey;
use ledgerline_client::{IDEMPOTENCY_TABLE, Key, Transaction};
use sha2::{Digest, Sha256};

use crate::{ClaimId, Error};

/// Ids stay below 2^53, so that they survive every JSON reader.
const ID_BITS: u32 = 53;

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

    pub fn id(self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0]) >> (u64::BITS - ID_BITS)
    }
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

/// Each is written once.
#[derive(Clone, Copy, BorshSerialize)]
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
}

impl Note<'_> {
    fn place(self, transaction: &Transaction) -> Result<(Key, Option<PrivateKey>), Error> {
        let private = transaction.vault().private_key().map_err(Error::Locked)?;
        let Name(name) = Name::of_all(&self);
        let name = hex::encode(private.as_ref().map_or(name, |key| key.digest(&name)));
        let hospital = transaction.client().name();
        Ok((format!("{IDEMPOTENCY_TABLE}/{hospital}/claim-{name}").into(), private))
    }

    pub async fn read<T: BorshDeserialize>(
        self,
        transaction: &Transaction,
    ) -> Result<Option<T>, Error> {
        let (key, private) = self.place(transaction)?;
        let Some(value) = transaction.get(&key).await? else { return Ok(None) };
        let bytes =
            private.map_or_else(|| Some(value.to_vec()), |it| it.open(key.as_str(), &value));
        bytes.and_then(|it| borsh::from_slice(&it).ok()).map(Some).ok_or(Error::Malformed("note"))
    }

    pub fn write(
        self,
        transaction: &Transaction,
        value: &impl BorshSerialize,
    ) -> Result<(), Error> {
        match self.place(transaction)? {
            (key, Some(private)) => {
                transaction.create(&key, private.encrypt(key.as_str(), encode(value)))
            }
            (key, None) => transaction.create(key, encode(value)),
        }
        Ok(())
    }

    /// Writes it unless it is there.
    pub async fn keep(
        self,
        transaction: &Transaction,
        value: impl BorshSerialize,
    ) -> Result<(), Error> {
        match transaction.get(self.place(transaction)?.0).await? {
            Some(_) => Ok(()),
            None => self.write(transaction, &value),
        }
    }
}
