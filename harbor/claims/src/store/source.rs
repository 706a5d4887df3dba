//! Reading records, from a transaction or a snapshot.

use std::time::SystemTime;

use ledgerline_client::secrecy::Locked;
use ledgerline_client::{Charter, Entry, Key, Snapshot, Transaction, Value, Vault};

use crate::model::days::to_the_second;
use crate::{Claim, ClaimId, Error, Line, Record, opened};

/// A record, and the timestamp of the transaction that wrote it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dated<R> {
    pub at: SystemTime,
    pub record: R,
}

impl<R> Dated<R> {
    /// What a transaction is about to save.
    pub(crate) fn now(transaction: &Transaction, record: R) -> Dated<R> {
        Dated { at: transaction.client().now().date(), record }
    }

    /// As `2030-01-31T09:30:00Z`.
    pub fn time(&self) -> String {
        to_the_second(self.at)
    }
}

impl Dated<Value> {
    pub(crate) fn of(entry: Entry) -> Option<Self> {
        let Entry::Record { stamp, value } = entry else { return None };
        Some(Dated { at: stamp.ts.date(), record: value })
    }
}

/// A transaction or a snapshot.
pub trait Source: Sync {
    fn charter(&self) -> &Charter;

    fn vault(&self) -> Vault<'_>;

    fn dated(&self, key: Key) -> impl Future<Output = Result<Option<Dated<Value>>, Error>> + Send;
}

impl Source for Snapshot {
    fn vault(&self) -> Vault<'_> {
        self.client().vault()
    }

    fn charter(&self) -> &Charter {
        self.client().charter()
    }

    async fn dated(&self, key: Key) -> Result<Option<Dated<Value>>, Error> {
        Ok(Dated::of(self.entry(key).await?))
    }
}

impl Source for Transaction {
    fn vault(&self) -> Vault<'_> {
        Transaction::vault(self)
    }

    fn charter(&self) -> &Charter {
        self.client().charter()
    }

    /// What the transaction or its batch has written has no timestamp yet, and is dated now.
    async fn dated(&self, key: Key) -> Result<Option<Dated<Value>>, Error> {
        let Some(record) = self.get(key.clone()).await? else { return Ok(None) };
        let at = match self.entry(key.clone()).await? {
            Entry::Record { stamp, .. } if !self.has_written(&key) && stamp.ts.0 > 0 => stamp.ts,
            _ => self.client().now(),
        };
        Ok(Some(Dated { at: at.date(), record }))
    }
}

pub(crate) async fn find<R: Record>(
    transaction: &Transaction,
    key: Key,
) -> Result<Option<R>, Error> {
    let value = transaction.get(key).await?;
    value.map(|value| R::from_value(&value).ok_or(Error::Malformed(R::NAME))).transpose()
}

pub(crate) async fn require<R: Record>(transaction: &Transaction, key: Key) -> Result<R, Error> {
    find(transaction, key).await?.ok_or(Error::Missing(R::NAME))
}

/// It does not open the body.
pub(crate) async fn find_dated<R: Record>(
    source: &impl Source,
    key: Key,
) -> Result<Option<Dated<R>>, Error> {
    let Some(Dated { at, record }) = source.dated(key).await? else { return Ok(None) };
    Ok(Some(Dated { at, record: R::from_value(&record).ok_or(Error::Malformed(R::NAME))? }))
}

/// With its body, or else with why that cannot be had.
pub(crate) async fn find_opened<R: Record>(
    source: &impl Source,
    key: Key,
) -> Result<Option<(Dated<R>, Option<Locked>)>, Error> {
    let Some(Dated { at, record }) = source.dated(key.clone()).await? else { return Ok(None) };
    let (value, why) = opened(source.vault(), &key, record).await?;
    Ok(Some((Dated { at, record: R::from_value(&value).ok_or(Error::Malformed(R::NAME))? }, why)))
}

/// One that has been reopened comes with the body of the version that it stands for.
pub(crate) async fn opened_claim(
    source: &impl Source,
    id: &ClaimId,
) -> Result<Dated<Claim>, Error> {
    let found = find_opened::<Claim>(source, id.claim_key()).await?;
    let (mut claim, why) = found.ok_or(Error::Missing(Claim::NAME))?;
    claim.record.unopened = why.or(claim.record.unopened);
    if let Some(earlier) = claim.record.replaces.filter(|_| claim.record.is_reopened) {
        let earlier = Box::pin(opened_claim(source, &id.numbered(earlier))).await?;
        claim.record.take_body_of(earlier.record);
    }
    Ok(claim)
}

impl Claim {
    /// Earlier releases stored a copy of the body, which is kept if the `earlier` one does not open.
    fn take_body_of(&mut self, earlier: Claim) {
        let Claim { lines, reference, mark, document, unopened, .. } = earlier;
        let stated = |it: &Line| (it.procedure.clone(), it.units, it.billed);
        if unopened.is_some() {
            self.unopened = unopened.filter(|_| self.reference.is_none());
        } else if lines.iter().map(stated).eq(self.lines.iter().map(stated)) {
            (self.lines, self.reference, self.mark, self.document) =
                (lines, reference, mark, document);
        }
    }
}

/// The [`lineage`] of a claim, with their bodies.
pub(crate) async fn opened_lineage(
    source: &impl Source,
    id: &ClaimId,
) -> Result<Vec<Dated<Claim>>, Error> {
    let mut claims = vec![opened_claim(source, id).await?];
    while let Some(number) = claims[claims.len() - 1].record.replaces {
        claims.push(opened_claim(source, &id.numbered(number)).await?);
    }
    Ok(claims)
}

/// That of the first version in the `lineage` of the stored claim `id`.
pub(crate) fn first_id(id: &ClaimId, lineage: &[Dated<Claim>]) -> ClaimId {
    id.numbered(lineage.iter().rev().find_map(|it| it.record.replaces).unwrap_or(id.id))
}

/// The claim `id`, and then each one before it that has been corrected.
pub(crate) async fn lineage(
    source: &impl Source,
    id: &ClaimId,
) -> Result<Vec<Dated<Claim>>, Error> {
    let (mut claims, mut next) = (Vec::new(), Some(id.id));
    while let Some(number) = next {
        let claim = find_dated::<Claim>(source, id.numbered(number).claim_key()).await?;
        let claim = claim.ok_or(Error::Missing(Claim::NAME))?;
        next = claim.record.replaces;
        claims.push(claim);
    }
    Ok(claims)
}
