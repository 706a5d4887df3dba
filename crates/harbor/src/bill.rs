//! A claim that has come from a billing system, which may send it any number of times.

use borsh::BorshSerialize;
use ledgerline_client::{IDEMPOTENCY_TABLE, Key, Transaction};
use sha2::{Digest, Sha256};

use crate::{ClaimId, Correct, Error, Operation, Story, Submit, Void};

/// Ids stay below 2^53, so that they survive every JSON reader.
const ID_BITS: u32 = 53;

/// The digest of what a billing system calls a claim. The claim's id follows from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) struct Name([u8; 32]);

impl Name {
    pub fn of(text: &str) -> Name {
        Name(Sha256::digest(text).into())
    }

    pub fn id(self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0]) >> (u64::BITS - ID_BITS)
    }
}

/// A FHIR or X12 claim, mapped and ready to save. Saving it again does nothing.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Bill {
    /// Its id is that of its name.
    pub(crate) submit: Submit,
    pub(crate) name: Name,
    /// The digest of what it says, and of what the directory made of that.
    pub(crate) content: [u8; 32],
    pub(crate) purpose: Purpose,
    /// What a replacement's billing system calls the claim from now on, if that is not its `name`.
    pub(crate) alias: Option<Name>,
}

/// Each lists what the earlier claim may be, the likeliest first. Whichever version of it is
/// named, it is the latest that is replaced or voided.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Purpose {
    Original,
    Replace(Vec<Earlier>),
    Void(Vec<Earlier>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) enum Earlier {
    Numbered(u64),
    /// By a name or an alias that the hospital has noted.
    Named(Name),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Billed {
    /// The claim that it made, or voided.
    pub claim: ClaimId,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Submitted,
    Corrected,
    Voided,
    /// It had been saved before.
    Repeated,
}

impl Effect {
    pub fn word(self) -> &'static str {
        match self {
            Effect::Submitted => "submitted",
            Effect::Corrected => "corrected",
            Effect::Voided => "voided",
            Effect::Repeated => "repeated",
        }
    }
}

impl Bill {
    /// The id that it takes if it makes a claim. The same name always gives the same id.
    pub fn id(&self) -> &ClaimId {
        &self.submit.claim
    }

    /// Where the hospital notes the content that it has sent under a name, and the id that came
    /// of it. The claim's own key would not do, since it changes with the patient and the insurer.
    fn note_key(&self, name: Name) -> Key {
        let (hospital, name) = (&self.id().provider, hex::encode(name.0));
        format!("{IDEMPOTENCY_TABLE}/{hospital}/claim-{name}").into()
    }

    fn note(&self, transaction: &Transaction, name: Name, id: u64) {
        transaction.create(self.note_key(name), [&self.content[..], &id.to_be_bytes()].concat());
    }

    async fn noted(&self, transaction: &Transaction, name: Name) -> Result<Option<u64>, Error> {
        let note = transaction.get(self.note_key(name)).await?;
        Ok(note.and_then(|note| note.last_chunk().copied()).map(u64::from_be_bytes))
    }

    async fn earlier(&self, transaction: &Transaction, ids: &[Earlier]) -> Result<Story, Error> {
        for earlier in ids {
            let id = match *earlier {
                Earlier::Numbered(id) => Some(id),
                Earlier::Named(name) => self.noted(transaction, name).await?,
            };
            if let Some(id) = id.map(|id| self.id().numbered(id))
                && transaction.get(id.claim_key()).await?.is_some()
            {
                return Story::read(transaction, id).await;
            }
        }
        Err(Error::NoOriginal)
    }

    async fn void(&self, transaction: &Transaction, ids: &[Earlier]) -> Result<Billed, Error> {
        let story = self.earlier(transaction, ids).await?;
        let claim = story.latest().id.clone();
        if story.latest().void.is_some() {
            return Ok(Billed { claim, effect: Effect::Repeated });
        }
        Void { claim: claim.clone(), note: Vec::new() }.run(transaction).await?;
        Ok(Billed { claim, effect: Effect::Voided })
    }

    async fn replace(&self, transaction: &Transaction, ids: &[Earlier]) -> Result<Billed, Error> {
        let story = self.earlier(transaction, ids).await?;
        let (latest, with) = (story.latest(), self.submit.clone());
        let standing = &latest.claim.record;
        // A billing system that exports a correction again may give it a new name.
        if latest.void.is_none()
            && standing.document == with.document
            && standing.lines == with.lines
        {
            return Ok(Billed { claim: latest.id.clone(), effect: Effect::Repeated });
        }
        // A replacement that renames its claim takes the new name, or an original could bill it again.
        let is_renamed =
            story.versions.iter().all(|it| it.claim.record.reference != with.reference);
        if let Some(alias) = self.alias.filter(|_| is_renamed) {
            if self.noted(transaction, alias).await?.is_some() {
                return Err(Error::IdentifierReused);
            }
            self.note(transaction, alias, self.id().id);
        }
        Correct { replaces: latest.id.id, with }.run(transaction).await?;
        Ok(Billed { claim: self.id().clone(), effect: Effect::Corrected })
    }

    async fn save_under_its_name(&self, transaction: &Transaction) -> Result<Billed, Error> {
        let replaces = match &self.purpose {
            Purpose::Void(ids) => return self.void(transaction, ids).await,
            Purpose::Replace(ids) => Some(ids),
            Purpose::Original => None,
        };
        match &transaction.get_many([self.note_key(self.name), self.id().claim_key()]).await?[..] {
            [None, None] => {}
            [Some(note), _] => {
                let id = note.strip_prefix(&self.content).and_then(|id| id.try_into().ok());
                let id = u64::from_be_bytes(id.ok_or(Error::IdentifierReused)?);
                return Ok(Billed { claim: self.id().numbered(id), effect: Effect::Repeated });
            }
            _ => return Err(Error::IdentifierReused),
        }
        let billed = match replaces {
            Some(ids) => self.replace(transaction, ids).await?,
            None => {
                self.submit.run(transaction).await?;
                Billed { claim: self.id().clone(), effect: Effect::Submitted }
            }
        };
        self.note(transaction, self.name, billed.claim.id);
        Ok(billed)
    }
}

impl Operation for Bill {
    const NAME: &str = "bill";

    type Output = Billed;

    async fn run(&self, transaction: &Transaction) -> Result<Billed, Error> {
        match (self.save_under_its_name(transaction).await, &self.purpose) {
            // A correction that keeps the name of an earlier version is told from it by what it says.
            (Err(Error::IdentifierReused), Purpose::Replace(_)) => {
                let name = Name::of(&hex::encode([self.name.0, self.content].concat()));
                let submit = Submit { claim: self.id().numbered(name.id()), ..self.submit.clone() };
                Bill { name, submit, ..self.clone() }.save_under_its_name(transaction).await
            }
            (result, _) => result,
        }
    }
}
