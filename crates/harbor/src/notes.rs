//! What a hospital remembers of what its billing systems have sent, in its own `request` table.
//!
//! That table is in no region, so a note holds only digests, numbers and times.
//!
//! Each note has a shard of its own. So once a lost shard has been loaded from a backup, any note may
//! have outlived its claim, or be missing beside it.

use borsh::{BorshDeserialize, BorshSerialize};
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
    fn key(self, transaction: &Transaction) -> Key {
        let (hospital, name) = (transaction.client().name(), hex::encode(Name::of_all(&self).0));
        format!("{IDEMPOTENCY_TABLE}/{hospital}/claim-{name}").into()
    }

    pub async fn read<T: BorshDeserialize>(
        self,
        transaction: &Transaction,
    ) -> Result<Option<T>, Error> {
        let value = transaction.get(self.key(transaction)).await?;
        value.map(|it| borsh::from_slice(&it).map_err(|_| Error::Malformed("note"))).transpose()
    }

    pub fn write(self, transaction: &Transaction, value: &impl BorshSerialize) {
        transaction.create(self.key(transaction), encode(value));
    }

    /// Writes it unless it is there.
    pub async fn keep(
        self,
        transaction: &Transaction,
        value: impl BorshSerialize,
    ) -> Result<(), Error> {
        if transaction.get(self.key(transaction)).await?.is_none() {
            self.write(transaction, &value);
        }
        Ok(())
    }
}
