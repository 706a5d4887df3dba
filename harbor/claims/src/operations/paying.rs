//! What moves money for a claim that stands: a payment, a refund, and the fee for passing on a patient's share.

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::Transaction;
use ledgerline_client::secrecy::is_pseudonym;

use super::operation::expect;
use super::subjects::about_one_claim;
use super::submitting::require_member;
use crate::documents::shown::Shown;
use crate::model::records::Cover;
use crate::store::pass::rulings_checked_since;
use crate::store::source::{
    find, find_dated, find_opened, first_id, lineage, opened_claim, require,
};
use crate::store::{bodies, traces};
use crate::{
    CROSSOVER_FEE, Cents, ClaimId, CoverageId, Dated, Day, Error, Group, Link, Operation, Payment,
    Record, Referral, Refunded, Response, Ruling, Stage, Status, Version, Voided, account_key,
};

/// The insurer pays the hospital what its response says.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Pay {
    pub claim: ClaimId,
    pub note: Vec<u8>,
}

impl Operation for Pay {
    const NAME: &str = "pay";

    type Output = Cents;

    async fn perform(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let (id, note) = (self.claim.stored(transaction.vault()).await?, &self.note);
        let (response, status) = try_join!(
            async {
                let found = find_dated::<Response>(transaction, id.response_key()).await?;
                found.ok_or(Error::Missing(Response::NAME))
            },
            require::<Status>(transaction, id.status_key()),
        )?;
        let Ruling::Approved { insurer_owes: amount, .. } = response.record.ruling() else {
            return Err(Error::ClaimDenied);
        };
        expect(&status, Stage::Approved)?;
        Box::pin(require_care_given(transaction, &id, &response)).await?;

        let paid = Status { stage: Stage::Paid, note: note.clone() };
        bodies::create(
            transaction,
            id.payment_key(),
            Payment { amount, note: note.clone() }.to_value(),
        )
        .await?;
        bodies::put(transaction, id.status_key(), paid.to_value()).await?;
        transfer(transaction, &id.payer, &id.provider, amount);
        Ok(amount)
    }
}

/// Refuses to pay the stored claim `id` while a line that its `ruling` approves is still to come. Only an earlier
/// release approved such a line, so for any other ruling this reads nothing.
async fn require_care_given(
    transaction: &Transaction,
    id: &ClaimId,
    ruling: &Dated<Response>,
) -> Result<(), Error> {
    let client = transaction.client();
    if rulings_checked_since(client.charter().at(client.now()))
        .is_some_and(|since| ruling.at >= since)
    {
        return Ok(());
    }
    let shown = Shown::or_bare(&opened_claim(transaction, id).await?.record);
    let mut approved = ruling.record.lines.iter().enumerate().filter(|it| it.1.denial.is_none());
    approved.try_for_each(|(at, _)| match shown.day_to_come(at, client.now().date()) {
        Some(day) => Err(Error::InTheFuture { line: at + 1, day }),
        None => Ok(()),
    })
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

    async fn perform(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let Refund { claim, amount, note } = self;
        let id = claim.stored(transaction.vault()).await?;
        let (payment, before, status) = try_join!(
            require::<Payment>(transaction, id.payment_key()),
            find_dated::<Refunded>(transaction, id.refund_key()),
            require::<Status>(transaction, id.status_key()),
        )?;
        expect(&status, Stage::Paid)?;
        // A refund needs no keyring, so without one it only knows when the one before it was made.
        let opened = match find_opened::<Refunded>(transaction, id.refund_key()).await {
            Err(Error::Locked(_)) => before.clone(),
            opened => opened?.map(|(record, _)| record),
        };
        let before = before.map_or(0, |before| before.record.total);
        if !(1..=payment.amount.saturating_sub(before)).contains(amount) {
            return Err(Error::Refundable(payment.amount.saturating_sub(before)));
        }
        let is_unsaved = transaction.has_written(&id.refund_key());
        let earlier = opened.map_or(Vec::new(), |it| it.history(is_unsaved));
        let refunded = Refunded { total: before + amount, earlier, note: note.clone() };
        // The replicas have seen the earlier totals and times, so only a note is secret.
        match note.is_empty() {
            true => transaction.put(id.refund_key(), refunded.to_value()),
            false => bodies::put(transaction, id.refund_key(), refunded.to_value()).await?,
        }
        transfer(transaction, &id.provider, &id.payer, *amount);
        traces::leave(transaction, format!("{}{}", traces::of_refunds(&id), refunded.total));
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
    /// Where there are pseudonyms, its patient is a [reference](crate::reference).
    pub secondary: CoverageId,
    pub note: Vec<u8>,
}

impl Operation for Coordinate {
    const NAME: &str = "coordinate";

    type Output = Link;

    async fn perform(&self, transaction: &Transaction) -> Result<Link, Error> {
        let Coordinate { claim: id, secondary, note } = self;
        if secondary.payer == id.payer {
            return Err(Error::SameInsurer);
        }
        require_member(transaction.client(), &id.payer, true)?;
        require_member(transaction.client(), &secondary.payer, true)?;
        let hides_names = transaction.vault().hides_names();
        if hides_names && !is_pseudonym(&secondary.patient) {
            return Err(Error::NoReference);
        }
        let id = &id.stored(transaction.vault()).await?;
        // Not the status, which a payment would change under it.
        let (response, void, coverage, versions) = try_join!(
            require::<Response>(transaction, id.response_key()),
            find::<Voided>(transaction, id.void_key()),
            require::<Cover>(transaction, secondary.coverage_key()),
            lineage(transaction, id),
        )?;
        if void.is_some() {
            return Err(Error::Voided);
        }
        let Ruling::Approved { patient_owes: balance, .. } = response.ruling() else {
            return Err(Error::ClaimDenied);
        };
        if !coverage.is_in_force(Day::of(transaction.client().now().date())) {
            return Err(Error::NotCovered);
        }

        let plan =
            if hides_names { secondary.coverage_key().to_string() } else { secondary.digest() };
        let denied_cents = denied_to_patient(transaction, id, &response).await?;
        let referral = Some(Referral { plan, first: first_id(id, &versions).id, denied_cents });
        let link = Link { balance, fee: CROSSOVER_FEE, referral, note: note.clone() };
        bodies::create(transaction, id.link_key(&secondary.payer), link.to_value()).await?;
        transfer(transaction, &id.payer, &secondary.payer, link.fee);
        traces::leave(transaction, traces::of_link(&id.link_key(&secondary.payer)));
        Ok(link)
    }
}

/// What the patient owes for the lines that a `response` denies, if anything. That takes the claim's body.
async fn denied_to_patient(
    transaction: &Transaction,
    id: &ClaimId,
    response: &Response,
) -> Result<Option<Cents>, Error> {
    let mut denials = response.lines.iter().filter_map(|line| line.denial.as_ref());
    if denials.all(|reason| reason.group != Group::Patient) {
        return Ok(None);
    }
    let version = Version::read(transaction, id.clone()).await?;
    version.claim.record.require_opened()?;
    Ok(version.owed().map(|owed| owed.patient_denied).filter(|cents| *cents > 0))
}

/// Adds commute, so any number of transfers can meet in one account without a conflict.
pub(crate) fn transfer(transaction: &Transaction, from: &str, to: &str, amount: Cents) {
    // An add of 0 is not a credit, so the rules would refuse it on someone else's account.
    if amount > 0 {
        transaction.add(account_key(from), -i64::from(amount));
        transaction.add(account_key(to), i64::from(amount));
    }
}

about_one_claim!(Coordinate, Pay, Refund);
