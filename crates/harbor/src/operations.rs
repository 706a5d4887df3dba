//! What happens to a claim. Each operation makes its reads at once, so it takes one round trip to read
//! and then the commit. Only an offer is read later, and it never changes, so it is nearly always cached.

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::{Client, Key, Options, Saved, Transaction};

use crate::{
    CROSSOVER_FEE, Cents, Claim, ClaimId, Contract, Coverage, CoverageId, Deductible, Error,
    FeeSchedule, Link, Payment, Procedure, Record, Refunded, Response, Ruling, Stage, Status,
    account_key,
};

pub trait Operation: Sync + BorshSerialize {
    const NAME: &str;

    type Output: Send;

    /// What an idempotency key stands for, if it is given with this operation.
    fn request(&self) -> Vec<u8> {
        borsh::to_vec(&(Self::NAME, self)).expect("encoding into memory cannot fail")
    }

    /// Makes the reads and writes in `transaction`, and leaves committing it to the caller.
    fn run(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send;

    /// The key at which it may [share a transaction](Options::batch_on) with others that are queued.
    fn batch_on(&self) -> Option<Key> {
        None
    }

    /// Runs it, again after each conflict, until there is a proof.
    fn save(
        &self,
        client: &Client,
    ) -> impl Future<Output = Result<Saved<Self::Output>, Error>> + Send {
        let options = Options { batch_on: self.batch_on(), ..Options::default() };
        client
            .transact_with(options, move |transaction| async move { self.run(&transaction).await })
    }
}

/// The hospital bills the insurer, and learns how much the contract allows.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Submit {
    pub claim: ClaimId,
    pub procedure: Procedure,
    pub billed: Cents,
    pub document: Vec<u8>,
    pub note: Vec<u8>,
}

impl Operation for Submit {
    const NAME: &str = "submit";

    type Output = Cents;

    async fn run(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let Submit { claim: id, procedure, billed, .. } = self;
        let (coverage, Contract { agreed: offer, schedule, .. }) = try_join!(
            require::<Coverage>(transaction, id.coverage().coverage_key()),
            require::<Contract>(transaction, id.contract().key()),
        )?;
        if !coverage.active {
            return Err(Error::NotCovered);
        }
        if offer == 0 {
            return Err(Error::Missing(Contract::NAME));
        }
        let allowed = schedule.allowed(*procedure, *billed).ok_or(Error::NoFee(*procedure))?;

        let claim = Claim {
            procedure: *procedure,
            billed: *billed,
            offer,
            document: self.document.clone(),
        };
        let status = Status { stage: Stage::Submitted, note: self.note.clone() };
        transaction.create(id.claim_key(), claim.to_value());
        transaction.create(id.status_key(), status.to_value());
        Ok(allowed)
    }
}

/// The insurer prices a claim, or denies it.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Adjudicate {
    pub claim: ClaimId,
    pub document: Vec<u8>,
    pub note: Vec<u8>,
}

impl Operation for Adjudicate {
    const NAME: &str = "adjudicate";

    type Output = Ruling;

    /// Every one of a patient's claims updates the deductible.
    fn batch_on(&self) -> Option<Key> {
        Some(self.claim.coverage().deductible_key())
    }

    async fn run(&self, transaction: &Transaction) -> Result<Ruling, Error> {
        let id = &self.claim;
        let deductible_key = id.coverage().deductible_key();
        let (allowed, status, deductible) = try_join!(
            price(transaction, id),
            require::<Status>(transaction, id.status_key()),
            find::<Deductible>(transaction, deductible_key.clone()),
        )?;
        expect(&status, Stage::Submitted)?;

        // The hospital may have skipped its checks, so only the insurer's own records count: a
        // patient who was never enrolled has no deductible.
        let (ruling, stage) = match allowed.zip(deductible) {
            Some((allowed, mut deductible)) => {
                let ruling = deductible.share(allowed);
                transaction.put(deductible_key, deductible.to_value());
                (ruling, Stage::Approved)
            }
            None => (Ruling::Denied, Stage::Denied),
        };
        let response = Response { ruling, document: self.document.clone() };
        transaction.create(id.response_key(), response.to_value());
        transaction.put(id.status_key(), Status { stage, note: self.note.clone() }.to_value());
        Ok(ruling)
    }
}

/// What a claim's contract allowed for it when it was submitted. `None` if that had no such fee.
pub async fn price(transaction: &Transaction, id: &ClaimId) -> Result<Option<Cents>, Error> {
    let claim: Claim = require(transaction, id.claim_key()).await?;
    let schedule: FeeSchedule = require(transaction, id.contract().offer_key(claim.offer)).await?;
    Ok(schedule.allowed(claim.procedure, claim.billed))
}

/// The insurer pays the hospital what its response says.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Pay {
    pub claim: ClaimId,
    pub note: Vec<u8>,
}

impl Operation for Pay {
    const NAME: &str = "pay";

    type Output = Cents;

    async fn run(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let Pay { claim: id, note } = self;
        let (response, status) = try_join!(
            require::<Response>(transaction, id.response_key()),
            require::<Status>(transaction, id.status_key()),
        )?;
        let Ruling::Approved { insurer_owes: amount, .. } = response.ruling else {
            return Err(Error::ClaimDenied);
        };
        expect(&status, Stage::Approved)?;

        let paid = Status { stage: Stage::Paid, note: note.clone() };
        transaction.create(id.payment_key(), Payment { amount, note: note.clone() }.to_value());
        transaction.put(id.status_key(), paid.to_value());
        transfer(transaction, &id.payer, &id.provider, amount);
        Ok(amount)
    }
}

/// The hospital gives back some or all of a payment, and learns how much it has given back in all.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Refund {
    pub claim: ClaimId,
    pub amount: Cents,
    pub note: Vec<u8>,
}

impl Operation for Refund {
    const NAME: &str = "refund";

    type Output = Cents;

    async fn run(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let Refund { claim: id, amount, note } = self;
        let (payment, before) = try_join!(
            require::<Payment>(transaction, id.payment_key()),
            find::<Refunded>(transaction, id.refund_key()),
        )?;
        let before = before.map_or(0, |before| before.total);
        if !(1..=payment.amount.saturating_sub(before)).contains(amount) {
            return Err(Error::Refundable(payment.amount.saturating_sub(before)));
        }
        let refunded = Refunded { total: before + amount, note: note.clone() };
        transaction.put(id.refund_key(), refunded.to_value());
        transfer(transaction, &id.provider, &id.payer, *amount);
        Ok(refunded.total)
    }
}

/// The primary insurer passes the patient's share of a claim to the patient's other plan, which
/// may be in another region.
///
/// It falls to the primary insurer because no other may read the response or debit its account.
/// The secondary one sees the link and the fee, and never the claim.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Coordinate {
    pub claim: ClaimId,
    pub secondary: CoverageId,
    pub note: Vec<u8>,
}

impl Operation for Coordinate {
    const NAME: &str = "coordinate";

    type Output = Link;

    async fn run(&self, transaction: &Transaction) -> Result<Link, Error> {
        let Coordinate { claim: id, secondary, note } = self;
        if secondary.payer == id.payer {
            return Err(Error::SameInsurer);
        }
        let (response, coverage) = try_join!(
            require::<Response>(transaction, id.response_key()),
            require::<Coverage>(transaction, secondary.coverage_key()),
        )?;
        let Ruling::Approved { patient_owes: balance, .. } = response.ruling else {
            return Err(Error::ClaimDenied);
        };
        if !coverage.active {
            return Err(Error::NotCovered);
        }

        let link = Link { balance, fee: CROSSOVER_FEE, note: note.clone() };
        transaction.create(id.link_key(&secondary.payer), link.to_value());
        transfer(transaction, &id.payer, &secondary.payer, link.fee);
        Ok(link)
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

fn expect(status: &Status, needed: Stage) -> Result<(), Error> {
    let found = status.stage;
    (found == needed).then_some(()).ok_or(Error::WrongStage { found, needed })
}

/// Adds commute, so any number of transfers can meet in one account without a conflict.
fn transfer(transaction: &Transaction, from: &str, to: &str, amount: Cents) {
    // An add of 0 is not a credit, so the rules would refuse it on someone else's account.
    if amount > 0 {
        transaction.add(account_key(from), -i64::from(amount));
        transaction.add(account_key(to), i64::from(amount));
    }
}
