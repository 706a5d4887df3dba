//! What happens to a claim. Each operation makes its reads at once, so it takes one round trip to read
//! and then the commit. Only an offer is read later, and it never changes, so it is nearly always cached.

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::{Client, Key, Options, Saved, Transaction};

use crate::amending::reverse_from;
use crate::document::{self, Shown};
use crate::enrolment::{Plan, first_under};
use crate::pricing;
use crate::story::{first_version, lineage};
use crate::{
    CROSSOVER_FEE, Cents, Claim, ClaimId, Contract, Coverage, CoverageId, Dated, Denial, Error,
    FeeSchedule, Group, Line, LineRuling, Link, OfferNumber, Payment, Reason, Record, Referral,
    Refunded, Response, Ruling, Stage, Status, Voided, account_key,
};

/// The standard reason codes for a plan that has ended, a patient who is not enrolled, and a service
/// that is not covered.
const PLAN_ENDED: &str = "27";
const NOT_INSURED: &str = "31";
const NOT_COVERED: &str = "96";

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
    pub lines: Vec<Line>,
    /// The hospital's own name for it.
    pub reference: Option<String>,
    /// See [`Claim::mark`]. Only a [`Bill`](crate::Bill) has one.
    pub mark: Option<String>,
    pub document: Vec<u8>,
    pub note: Vec<u8>,
}

impl Submit {
    pub fn new(claim: ClaimId, lines: Vec<Line>) -> Submit {
        Submit { claim, lines, reference: None, mark: None, document: Vec::new(), note: Vec::new() }
    }

    pub(crate) fn under(&self, offer: OfferNumber) -> Claim {
        let Submit { lines, reference, mark, document, .. } = self.clone();
        Claim { lines, offer, replaces: None, revision: 0, reference, mark, document }
    }

    /// A line that has no fee goes in, to be denied, unless the whole bill is like that.
    pub(crate) fn file(
        &self,
        transaction: &Transaction,
        claim: &Claim,
        schedule: &FeeSchedule,
    ) -> Result<Cents, Error> {
        Line::check_all(&claim.lines)?;
        let allowed = claim.lines.iter().filter_map(|line| schedule.allowed(line));
        let allowed = allowed.reduce(|sum, next| sum + next);
        let allowed = allowed.ok_or_else(|| Error::NoFee(claim.lines[0].procedure.clone()))?;
        let status = Status { stage: Stage::Submitted, note: self.note.clone() };
        transaction.create(self.claim.claim_key(), claim.to_value());
        transaction.create(self.claim.status_key(), status.to_value());
        Ok(allowed)
    }
}

impl Operation for Submit {
    const NAME: &str = "submit";

    type Output = Cents;

    async fn run(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let id = &self.claim;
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
        self.file(transaction, &self.under(offer), &schedule)
    }
}

/// The insurer prices each line of a claim, or denies it.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Adjudicate {
    pub claim: ClaimId,
    pub denials: Vec<Denial>,
    pub document: Vec<u8>,
    pub note: Vec<u8>,
}

impl Adjudicate {
    pub fn new(claim: ClaimId) -> Adjudicate {
        Adjudicate { claim, denials: Vec::new(), document: Vec::new(), note: Vec::new() }
    }

    fn denial_of(&self, line: usize) -> Option<Reason> {
        let find = |line| self.denials.iter().find(|it| it.line.map(usize::from) == line);
        find(Some(line)).or(find(None)).map(|denial| denial.reason.clone())
    }

    /// The hospital may have skipped its checks, so only the insurer's own records count.
    fn rule(
        &self,
        (lineage, first): (&[Dated<Claim>], &Dated<Claim>),
        schedule: &FeeSchedule,
        mut plan: Option<&mut Plan>,
    ) -> Result<Vec<LineRuling>, Error> {
        let claim = &lineage[0].record;
        // To deny a claim takes no belief in its document.
        let is_denied = (1..=claim.lines.len()).all(|line| self.denial_of(line).is_some());
        let Shown { remainder, days } =
            if is_denied { Shown::default() } else { document::check_lineage(lineage)? };
        let lapsed = plan.as_ref().map_or_else(Vec::new, |it| it.lapsed(lineage, first, &days));
        let mut unpaid = pricing::unpaid(claim, remainder);
        let denied = |code| LineRuling::denied(Reason::new(Group::Contractual, code));
        let rule = |(place, line): (usize, &Line)| match (
            self.denial_of(place + 1),
            &mut plan,
            schedule.allowed(line),
        ) {
            (Some(reason), ..) => LineRuling::denied(reason),
            (_, None, _) => denied(NOT_INSURED),
            _ if lapsed[place] => denied(PLAN_ENDED),
            (_, _, None) => denied(NOT_COVERED),
            (_, Some(plan), Some(allowed)) => {
                let owed = unpaid.take(place, allowed);
                LineRuling {
                    adjustment: allowed - owed,
                    ..plan.deductible_at(first.at).share(owed)
                }
            }
        };
        Ok(claim.lines.iter().enumerate().map(rule).collect())
    }
}

impl Operation for Adjudicate {
    const NAME: &str = "adjudicate";

    type Output = Ruling;

    /// Every one of a patient's claims updates the deductible.
    fn batch_on(&self) -> Option<Key> {
        Some(self.claim.coverage().deductible_key())
    }

    async fn run(&self, transaction: &Transaction) -> Result<Ruling, Error> {
        let (id, coverage) = (&self.claim, self.claim.coverage());
        let ((claim, schedule), status, mut plan) = try_join!(
            price(transaction, id),
            require::<Status>(transaction, id.status_key()),
            Plan::read(transaction, &coverage),
        )?;
        expect(&status, Stage::Submitted)?;
        let mut named = self.denials.iter().filter_map(|denial| denial.line);
        if let Some(line) = named.find(|line| !(1..=claim.lines.len()).contains(&(*line).into())) {
            return Err(Error::NoLine(line));
        }
        let first = first_under(transaction, id, plan.as_ref()).await?;
        if let Some(earlier) = claim.replaces {
            let taken = reverse_from(transaction, id.numbered(earlier)).await?;
            plan.iter_mut().for_each(|plan| plan.deductible_at(first.at).restore(taken));
        }

        let lineage = lineage(transaction, id).await?;
        let lines = self.rule((&lineage, &first), &schedule, plan.as_mut())?;
        let response = Response { lines, document: self.document.clone() };
        let ruling = response.ruling();
        let stage = if ruling == Ruling::Denied { Stage::Denied } else { Stage::Approved };
        plan.inspect(|plan| plan.save(transaction));
        transaction.create(id.response_key(), response.to_value());
        transaction.put(id.status_key(), Status { stage, note: self.note.clone() }.to_value());
        Ok(ruling)
    }
}

/// A claim, and the fees that price it.
pub async fn price(transaction: &Transaction, id: &ClaimId) -> Result<(Claim, FeeSchedule), Error> {
    let claim: Claim = require(transaction, id.claim_key()).await?;
    let schedule = require(transaction, id.contract().offer_key(claim.offer)).await?;
    Ok((claim, schedule))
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
        let Ruling::Approved { insurer_owes: amount, .. } = response.ruling() else {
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
        let (payment, before, status) = try_join!(
            require::<Payment>(transaction, id.payment_key()),
            find::<Refunded>(transaction, id.refund_key()),
            require::<Status>(transaction, id.status_key()),
        )?;
        expect(&status, Stage::Paid)?;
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
        // Not the status, which a payment would change under it.
        let (response, void, coverage, (first, _)) = try_join!(
            require::<Response>(transaction, id.response_key()),
            find::<Voided>(transaction, id.void_key()),
            require::<Coverage>(transaction, secondary.coverage_key()),
            first_version(transaction, id),
        )?;
        if void.is_some() {
            return Err(Error::Voided);
        }
        let Ruling::Approved { patient_owes: balance, .. } = response.ruling() else {
            return Err(Error::ClaimDenied);
        };
        if !coverage.active {
            return Err(Error::NotCovered);
        }

        let referral = Some(Referral { plan: secondary.digest(), first });
        let link = Link { balance, fee: CROSSOVER_FEE, referral, note: note.clone() };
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

pub(crate) fn expect(status: &Status, needed: Stage) -> Result<(), Error> {
    match status.stage {
        found if found == needed => Ok(()),
        found if found.is_void() && !needed.is_void() => Err(Error::Voided),
        found => Err(Error::WrongStage { found, needed }),
    }
}

/// Adds commute, so any number of transfers can meet in one account without a conflict.
pub(crate) fn transfer(transaction: &Transaction, from: &str, to: &str, amount: Cents) {
    // An add of 0 is not a credit, so the rules would refuse it on someone else's account.
    if amount > 0 {
        transaction.add(account_key(from), -i64::from(amount));
        transaction.add(account_key(to), i64::from(amount));
    }
}
