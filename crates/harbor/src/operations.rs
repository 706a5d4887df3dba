//! What happens to a claim. Each operation makes its reads at once, so it takes one round trip to read
//! and then the commit. Only an offer is read later, and it never changes, so it is nearly always cached.

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::secrecy::is_pseudonym;
use ledgerline_client::{Client, Key, Nested, Options, Saved, Transaction};

use crate::enrolment::Cover;
use crate::story::first_version;
use crate::subjects::Subject;
use crate::submitting::require_member;
use crate::{
    CROSSOVER_FEE, Cents, ClaimId, CoverageId, Dated, Day, Error, Group, Link, Payment, Record,
    Referral, Refunded, Response, Ruling, Stage, Status, Version, Voided, account_key, bodies,
    story, traces,
};

pub trait Operation: Sync + BorshSerialize + Subject {
    const NAME: &str;

    type Output: Send;

    /// What an idempotency key stands for, if it is given with this operation.
    fn request(&self) -> Vec<u8> {
        spelling(self.in_order().as_ref().unwrap_or(self))
    }

    /// Makes the reads and writes in `transaction`, and leaves committing it to the caller. If it fails, it has
    /// written nothing. Operations that are started together in one transaction take effect in turn.
    fn run(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send {
        async move {
            self.hospital().inspect(|hospital| transaction.concerns(hospital));
            if transaction.is_request(|| self.request()) {
                let same = Box::pin(self.respelt(transaction.vault())).await?;
                let others = same.iter().flat_map(|it| [it.request(), spelling(it)]);
                transaction.respell_request(others.chain([spelling(self)]));
            }
            let nested = transaction.nest().await?;
            let output = self.perform(nested.transaction()).await?;
            keep(nested).map(|()| output)
        }
    }

    /// The reads and writes alone. Its caller must run nothing beside it that uses the same records, and must
    /// give up the transaction if it fails.
    fn perform(
        &self,
        transaction: &Transaction,
    ) -> impl Future<Output = Result<Self::Output, Error>> + Send;

    /// The key at which it may [share a transaction](Options::batch_on) with others that are queued.
    fn batch_on(&self) -> Option<Key> {
        None
    }

    /// The same as the ledger has it, with which a batch takes fewer attempts.
    fn batch_key(&self, client: &Client) -> Option<Key> {
        self.batch_on().map(|key| crate::queue_key(client, key))
    }

    /// Runs it, again after each conflict, until there is a proof.
    fn save(
        &self,
        client: &Client,
    ) -> impl Future<Output = Result<Saved<Self::Output>, Error>> + Send {
        let options = Options { batch_on: self.batch_key(client), ..Options::default() };
        client
            .transact_with(options, move |transaction| async move { self.run(&transaction).await })
    }
}

pub(crate) fn keep(nested: Nested) -> Result<(), Error> {
    nested.keep().then_some(()).ok_or(Error::Ledger(ledgerline_client::Outage::Late.into()))
}

fn spelling<O: Operation>(operation: &O) -> Vec<u8> {
    borsh::to_vec(&(O::NAME, operation)).expect("encoding into memory cannot fail")
}

/// Encodes a field only if it states something, so that a [request](Operation::request) that was saved before
/// the field existed is still known by its key. No `TAG` is an `Option`'s, so such a field can come before one.
pub(crate) fn if_stated<const TAG: u8, T: BorshSerialize + Default + PartialEq>(
    field: &T,
    writer: &mut impl std::io::Write,
) -> std::io::Result<()> {
    if *field == T::default() { Ok(()) } else { (TAG, field).serialize(writer) }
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

    async fn perform(&self, transaction: &Transaction) -> Result<Cents, Error> {
        let (id, note) = (self.claim.stored(transaction.vault()).await?, &self.note);
        let (response, status) = try_join!(
            require::<Response>(transaction, id.response_key()),
            require::<Status>(transaction, id.status_key()),
        )?;
        let Ruling::Approved { insurer_owes: amount, .. } = response.ruling() else {
            return Err(Error::ClaimDenied);
        };
        expect(&status, Stage::Approved)?;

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
            story::find::<Refunded>(transaction, id.refund_key()),
            require::<Status>(transaction, id.status_key()),
        )?;
        expect(&status, Stage::Paid)?;
        // A refund needs no keyring, so without one it only knows when the one before it was made.
        let opened = match story::find_opened::<Refunded>(transaction, id.refund_key()).await {
            Err(Error::Locked(_)) => before.clone(),
            opened => opened?.map(|(record, _)| record),
        };
        let before = before.map_or(0, |before| before.record.total);
        if !(1..=payment.amount.saturating_sub(before)).contains(amount) {
            return Err(Error::Refundable(payment.amount.saturating_sub(before)));
        }
        let earlier = opened.map_or(Vec::new(), Dated::history);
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
        let (response, void, coverage, (first, _)) = try_join!(
            require::<Response>(transaction, id.response_key()),
            find::<Voided>(transaction, id.void_key()),
            require::<Cover>(transaction, secondary.coverage_key()),
            first_version(transaction, id),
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
        let referral = Some(Referral { plan, first, denied_cents });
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

#[cfg(test)]
mod requests {
    use crate::{ClaimId, Line, Operation, Submit};

    #[test]
    fn one_that_states_no_newer_field_has_the_bytes_that_it_had_without_them() {
        let id = ClaimId::from_key(&"claim/r0/ada/m7/m0/1".into()).unwrap();
        let plain = Submit::new(id.clone(), vec![Line::new("73721", 100)]);
        let as_it_was = ("submit", id, &plain.lines, [None::<String>, None], ["", ""]);
        assert_eq!(plain.request(), borsh::to_vec(&as_it_was).unwrap());
        assert_ne!(plain.request(), Submit { place: Some(1), ..plain }.request());
    }
}
