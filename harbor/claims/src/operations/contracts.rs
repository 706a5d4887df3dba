//! How a contract changes: the insurer offers, and the hospital accepts.
//!
//! An offer carries the whole calendar that the contract is to have, so both have signed for every day of it.
//! Only the latest can be accepted, so the calendar that it was made from still stands then.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use futures::future::try_join_all;
use ledgerline_client::{Fields, Transaction, Value, limits};

use super::redoing;
use crate::model::days::{MIDNIGHT, Span};
use crate::model::tables::declares;
use crate::store::source::{find_dated, require};
use crate::{
    Calendar, Contract, ContractId, Dated, Day, Days, Error, FeeSchedule, HOSPITAL, OfferNumber,
    Operation, Record, Subject, is_code,
};

/// The insurer proposes all the fees for some days, in place of any offer that is still open.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Offer {
    pub contract: ContractId,
    pub schedule: FeeSchedule,
    /// Unless they are stated, it has no end, and it starts today if another has been accepted.
    #[borsh(serialize_with = "super::operation::if_stated::<2, _>")]
    pub days: Days,
}

/// The record of an offer.
pub(crate) struct Offered {
    pub schedule: FeeSchedule,
    /// Its first day, if the insurer has stated that.
    pub from: Option<Day>,
    /// Empty if it is for every day.
    pub calendar: Calendar,
}

impl Offered {
    /// The days that it was given, if it has this `number`.
    fn span(&self, number: OfferNumber) -> Span {
        self.calendar
            .0
            .iter()
            .find(|span| span.value == number)
            .map_or(Span::always(number), |it| *it)
    }

    /// The contract's line of fields must hold it once it is accepted, and beside the number of any later offer.
    fn require_room(&self, number: OfferNumber) -> Result<(), Error> {
        let (schedule, calendar) = (self.schedule.clone(), self.calendar.clone());
        let contract = Contract { offered: OfferNumber::MAX, agreed: number, schedule, calendar };
        let excess = contract.to_value().len().saturating_sub(limits::FIELD_BYTES);
        if excess == 0 {
            return Ok(());
        }
        let (all, bytes) = (self.schedule.fees.len(), self.schedule.field().len());
        Err(Error::Flawed(format!(
            "a contract's fees and days may take at most {} bytes, which is about {} fees like these, and this offer has {all}",
            limits::FIELD_BYTES,
            all * bytes.saturating_sub(excess) / bytes,
        )))
    }
}

impl Record for Offered {
    const NAME: &str = FeeSchedule::NAME;

    fn to_value(&self) -> Value {
        let from = self.from.map(|day| format!("from={}", day.0));
        let fields = [from, self.calendar.fields("offers"), Some(self.schedule.field())];
        Vec::from_iter(fields.into_iter().flatten()).join(" ").into()
    }

    fn from_value(bytes: &[u8]) -> Option<Offered> {
        let (fields, schedule) = (Fields::of(bytes)?, FeeSchedule::from_value(bytes)?);
        let calendar = Calendar::from_fields(fields, "offers")?;
        Some(Offered { schedule, from: fields.number("from").map(Day), calendar })
    }
}

impl Contract {
    fn spans(&self) -> Calendar {
        match self.agreed > 0 && self.calendar.0.is_empty() {
            true => Calendar(vec![Span::always(self.agreed)]),
            false => self.calendar.clone(),
        }
    }

    /// The days of the offer that was last accepted, such as `from 2030-01-31`, unless it is the first and has them all.
    pub fn days_of_agreed(&self) -> Option<String> {
        let span = self.spans().0.into_iter().find(|span| span.value == self.agreed)?;
        (span != Span::always(1)).then(|| span.days().to_string())
    }

    /// The one offer that is in force on all these days.
    pub(crate) fn offer_for(&self, (first, last): (Day, Day)) -> Result<OfferNumber, Error> {
        let calendar = self.spans();
        let span = calendar.at(first).ok_or(Error::NoOffer(first))?;
        calendar.at(last).ok_or(Error::NoOffer(last))?;
        let next = calendar.0.iter().find(|next| next.first > first && next.first <= last);
        next.map_or(Ok(span.value), |next| Err(Error::TwoOffers(next.first)))
    }

    /// The offers on its calendar that were given no last day, and began no later than these `days`, which have one.
    async fn open_offers(
        &self,
        transaction: &Transaction,
        id: &ContractId,
        (first, last): (Day, Day),
    ) -> Result<BTreeSet<OfferNumber>, Error> {
        let later = self.spans().0.into_iter().filter(|span| span.last > last);
        let is_open = async |number| {
            let given = require::<Offered>(transaction, id.offer_key(number)).await?.span(number);
            Ok::<_, Error>((given.last == Day::LAST && given.first <= first).then_some(number))
        };
        let numbers = BTreeSet::from_iter(later.map(|span| span.value));
        Ok(try_join_all(numbers.into_iter().map(is_open)).await?.into_iter().flatten().collect())
    }

    /// What the calendar becomes if the latest offer has these days, beside the [`open`](Self::open_offers) ones.
    fn calendar_with(
        &self,
        (first, last): (Day, Day),
        open: &BTreeSet<OfferNumber>,
        today: Day,
    ) -> Calendar {
        let mut calendar = self.spans();
        // One with no end lasts until another takes over, and does not come back.
        calendar.0.retain_mut(|span| {
            if last >= today && open.contains(&span.value) {
                span.last = span.last.min(last);
            }
            span.first <= span.last
        });
        calendar.put(Span { first, last, value: self.offered });
        calendar.0.retain(|span| *span != Span::always(self.offered));
        calendar
    }
}

/// No claim comes before a contract, so none is then encrypted under a key file, which cannot be erased.
async fn require_keyring(transaction: &Transaction) -> Result<(), Error> {
    match !transaction.vault().encrypts() || transaction.has_published_keyring().await? {
        true => Ok(()),
        false => Err(Error::NoKeyring(transaction.client().name().into())),
    }
}

impl Subject for Offer {}

impl Operation for Offer {
    const NAME: &str = "offer";

    type Output = OfferNumber;

    async fn perform(&self, transaction: &Transaction) -> Result<OfferNumber, Error> {
        if !self.schedule.fees.keys().all(|procedure| is_code(procedure)) {
            return Err(Error::BadProcedure);
        }
        self.schedule.flaw().map_or(Ok(()), |why| Err(Error::Flawed(why)))?;
        // It gives away the key of the insurer's pseudonyms.
        let charter = transaction.client().governing_charter().await?;
        let provider = charter.member_named(&self.contract.provider);
        if provider.is_none_or(|it| charter.member(it).role != HOSPITAL) {
            return Err(Error::Missing(HOSPITAL));
        }
        let found = find_dated::<Contract>(transaction, self.contract.key()).await?;
        if let Some(Dated { at, record }) = &found
            && record.agreed > 0
            && self.days.from.is_none()
        {
            redoing::require_not_redone(transaction, "offer", Some(*at)).await?;
        }
        let mut contract = found.map(|it| it.record).unwrap_or_default();
        contract.offered += 1;
        let client = transaction.client();
        let calendar = match declares(client, "offer", "offers") {
            true => {
                let today = Day::of(client.now().date());
                let days =
                    self.days.or_from(if contract.agreed == 0 { Day::FIRST } else { today })?;
                contract.calendar_with(
                    days,
                    &contract.open_offers(transaction, &self.contract, days).await?,
                    today,
                )
            }
            false if self.days == Days::default() => Calendar::default(),
            false => return Err(Error::OldCharter("an offer's days")),
        };
        let offered = Offered { schedule: self.schedule.clone(), from: self.days.from, calendar };
        offered.require_room(contract.offered)?;
        if transaction.vault().hides_names() && self.contract.payer == client.name() {
            transaction.give_pseudonyms(&self.contract.provider).await?;
        }
        require_keyring(transaction).await?;
        transaction.create(self.contract.offer_key(contract.offered), offered.to_value());
        transaction.put(self.contract.key(), contract.to_value());
        Ok(contract.offered)
    }
}

/// The hospital agrees to the latest offer, which then prices its bills for that one's days. It is safe to repeat.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Accept {
    pub contract: ContractId,
    /// The offer that the hospital has read. With it, a newer one is not accepted by mistake.
    pub offer: Option<OfferNumber>,
}

impl Subject for Accept {}

impl Operation for Accept {
    const NAME: &str = "accept";

    type Output = Contract;

    async fn perform(&self, transaction: &Transaction) -> Result<Contract, Error> {
        let before: Contract = require(transaction, self.contract.key()).await?;
        let offered = before.offered;
        if self.offer.is_some_and(|offer| offer != offered) {
            return Err(Error::OtherOffer(offered));
        }
        let found = find_dated(transaction, self.contract.offer_key(offered)).await?;
        let Dated::<Offered> { at, record } = found.ok_or(Error::Missing(Offered::NAME))?;
        // Its calendar must be the one that follows from its own days, which are all that a hospital is told.
        let (Span { first, last, .. }, Offered { schedule, from, calendar }) =
            (record.span(offered), record);
        let open = before.open_offers(transaction, &self.contract, (first, last)).await?;
        let follows = |made| before.calendar_with((first, last), &open, Day::of(made)) == calendar;
        let is_sound = from.is_none_or(|from| from == first)
            && [at - MIDNIGHT, at + MIDNIGHT].into_iter().any(follows);
        if !is_sound && before.agreed != offered {
            return Err(Error::Malformed(Offered::NAME));
        }
        require_keyring(transaction).await?;
        transaction.keep_gift(&self.contract.payer).await?;
        let contract = Contract { offered, agreed: offered, schedule, calendar };
        transaction.put(self.contract.key(), contract.to_value());
        Ok(contract)
    }
}
