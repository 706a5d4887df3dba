//! How a hospital files a claim or a correction: under which offer, in which place, and with what left.

use std::borrow::Cow;

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::{Client, Transaction};
use ledgerline_x12::PLACES;

use super::contracts::Offered;
use super::running_off;
use super::subjects::about_one_claim;
use crate::accounts::account::{Account, has_nights};
use crate::accounts::overlap::Change;
use crate::accounts::stored::CHECKS;
use crate::accounts::{checking, later, numbers};
use crate::documents::shown;
use crate::documents::shown::Shown;
use crate::model::records::Cover;
use crate::model::tables::is_expelled;
use crate::store::pseudonyms::require_hidden;
use crate::store::source::{find_dated, require};
use crate::store::{bodies, origin};
use crate::{
    Cents, Claim, ClaimId, Contract, Dated, Day, Error, FeeSchedule, LINES, Line, OfferNumber,
    Operation, Record, Stage, Status,
};

/// The hospital bills the insurer, and learns how much the contract allows.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Submit {
    pub claim: ClaimId,
    pub lines: Vec<Line>,
    /// The plan's place among the patient's, from 1. An 837 or a FHIR Claim gives this and `left` by itself.
    #[borsh(serialize_with = "super::operation::if_stated::<2, _>")]
    pub place: Option<u8>,
    /// What the plan before has left to the patient, of each line.
    #[borsh(serialize_with = "super::operation::if_stated::<3, _>")]
    pub left: Option<Vec<Cents>>,
    /// The claims to members' earlier plans that it follows. A typed claim to a later plan must say, even if there is none.
    #[borsh(serialize_with = "super::operation::if_stated::<4, _>")]
    pub after: Option<Vec<ClaimId>>,
    /// The hospital's account number for this care, which is the same in its claims to every plan. Only a correction
    /// may leave it out.
    pub reference: Option<String>,
    /// See [`Claim::mark`]. Only a [`Bill`](crate::Bill) has one.
    pub mark: Option<String>,
    pub document: Vec<u8>,
    pub note: Vec<u8>,
}

/// What is left of each line, and in all if the lines share some of that.
type Left = (Vec<Cents>, Option<Cents>);

impl Submit {
    pub fn new(claim: ClaimId, lines: Vec<Line>) -> Submit {
        let (place, left, after, reference, mark, document, note) = Default::default();
        Submit { claim, lines, place, left, after, reference, mark, document, note }
    }

    pub(crate) fn after(&self) -> &[ClaimId] {
        self.after.as_deref().unwrap_or_default()
    }

    /// Whether it is most likely the first claim of its account: a typed one, to a first plan, and for no stay.
    fn opens_account(&self) -> bool {
        self.mark.is_none() && self.after.is_none() && !has_nights(&self.lines)
    }

    /// As its record has it, but for what depends on other records.
    pub(crate) fn draft(&self) -> Claim {
        let Submit { lines, reference, mark, document, .. } = self.clone();
        Claim { lines, reference, mark, document, ..Claim::default() }
    }

    /// Files it in place of the `earlier` versions, which are newest first.
    ///
    /// A line that has no fee or no cover goes in, to be denied, unless the whole bill is like that.
    pub(crate) async fn file(
        &self,
        transaction: &Transaction,
        mut claim: Claim,
        earlier: &[Dated<Claim>],
    ) -> Result<Cents, Error> {
        let client = transaction.client();
        require_parties(client, &self.claim, earlier.is_empty())?;
        Line::check_all(&claim.lines)?;
        if earlier.is_empty() {
            require_hidden(transaction.vault(), &self.claim.payer, &self.claim.patient).await?;
        }
        let id = &self.claim.stored(transaction.vault()).await?;
        let mut lineage = [&[Dated::now(transaction, claim.clone())], earlier].concat();
        // A copy that reopens a claim bills nothing new, and must not stop what has reopened it.
        let is_checked = !claim.is_reopened;
        let (cover, contract, (), ()) = try_join!(
            find_dated::<Cover>(transaction, id.coverage().coverage_key()),
            require::<Contract>(transaction, id.contract().key()),
            Box::pin(async {
                let is_first = earlier.is_empty() && self.opens_account();
                if is_checked {
                    checking::fetch(transaction, id, &lineage, is_first).await
                } else {
                    Ok(())
                }
            }),
            CHECKS.require(transaction),
        )?;
        let (shown, is_sound) = Shown::read(&claim)
            .map_or_else(|_| (Shown::bare(&claim.lines), false), |it| (it, true));
        shown.check_patient(transaction.vault(), &claim, id).await?;
        let now = client.now().date();
        shown.check_days(&claim, earlier, now)?;
        if let Some(why) = running_off::new_care(client, id, (&claim, now), earlier)
            && !claim.is_reopened
        {
            return Err(Error::Refused(why));
        }
        let today = Day::of(now);
        let [billed, undated] =
            earlier.last().map_or([today; 2], |it| day_billed(client, &contract, it));
        let days = days(&shown, undated);
        if earlier.is_empty() {
            require_cover(cover.as_ref().ok_or(Error::Missing(Cover::NAME))?, &shown)?;
        }
        if contract.agreed == 0 {
            return Err(Error::Missing(Contract::NAME));
        }
        (claim.offer, claim.in_force) = match earlier.first() {
            Some(replaced) => {
                offer_of_correction(transaction, id, &contract, &replaced.record, days, billed)
                    .await?
            }
            None => (contract.offer_for(days)?, None),
        };
        let schedule = match claim.offer == contract.agreed {
            true => contract.schedule,
            false => {
                require::<FeeSchedule>(transaction, id.contract().offer_key(claim.offer)).await?
            }
        };
        let allowed = claim.lines.iter().filter_map(|line| schedule.allowed(line));
        let allowed = allowed.reduce(|sum, next| sum + next);
        let allowed = allowed.ok_or_else(|| Error::NoFee(claim.lines[0].procedure.clone()))?;

        let given = Vec::from_iter(cover.iter().flat_map(|cover| cover.record.places(days)));
        let place = self.place_among(&shown, &given, earlier)?;
        let (left, in_all) = self.left_of_lines(place, &shown)?.unzip();
        // What a document that fails its checks says of other plans is not known.
        let is_known = place > 1
            || self.place.is_some()
            || shown.place.is_some()
            || (is_sound && !shown::may_hide_a_plan(earlier));
        (claim.place, claim.left) = (is_known.then_some(place), left);
        claim.left_in_all = in_all.flatten();
        let has_places = cover.is_some_and(|it| it.record.calendar.0.iter().any(|it| it.value > 0));
        claim.days = (has_places || !contract.calendar.0.is_empty()).then_some(days);
        if place > 1 && self.after.is_none() && self.mark.is_none() {
            return Err(Error::NoEarlierClaim);
        }
        for earlier in self.after() {
            Box::pin(later::link(transaction, id, &claim, earlier)).await?;
        }
        if is_checked {
            lineage[0].record = claim.clone();
            claim.has_rival = Box::pin(checking::admit(transaction, id, &lineage)).await?;
        }
        let status = Status { stage: Stage::Submitted, note: self.note.clone() };
        bodies::create(transaction, id.claim_key(), claim.to_value()).await?;
        bodies::create(transaction, id.status_key(), status.to_value()).await?;
        Ok(allowed)
    }

    /// Its place, which must be any that the insurer has `given`, and that of its `earlier` versions.
    fn place_among(
        &self,
        shown: &Shown,
        given: &[u64],
        earlier: &[Dated<Claim>],
    ) -> Result<u8, Error> {
        let given = given.iter().map(|place| u8::try_from(*place).unwrap_or(u8::MAX));
        let kept = shown::place_of(earlier);
        let usual = kept.or(given.clone().next()).unwrap_or(1 + u8::from(self.left.is_some()));
        let stated = self.place.or(shown.place).unwrap_or(usual);
        if !(1..=PLACES).contains(&stated) {
            return Err(Error::BadPlace);
        }
        let wanted = [
            shown.place.map(|it| (it, "its document gives the plan")),
            kept.map(|it| (it, "only a void and a new claim can change the corrected claim's")),
        ];
        let mut wanted = wanted
            .into_iter()
            .flatten()
            .chain(given.map(|it| (it, "the insurer has given the plan")));
        let other = wanted.find(|(place, _)| *place != stated);
        other.map_or(Ok(stated), |(wanted, by)| Err(Error::Place { stated, wanted, by }))
    }

    fn left_of_lines(&self, place: u8, shown: &Shown) -> Result<Option<Left>, Error> {
        let fits = |left: &[Cents]| {
            left.len() == self.lines.len()
                && left.iter().zip(&self.lines).all(|(left, line)| *left <= line.billed)
                && shown.remainder.as_ref().is_none_or(|it| it.covers(left, None))
        };
        match (&self.left, &shown.remainder) {
            (Some(left), _) if place > 1 && fits(left) => Ok(Some((left.clone(), None))),
            (Some(_), _) => Err(Error::BadLeft),
            (None, Some(remainder)) => {
                let left = Vec::from_iter((0..self.lines.len()).map(|it| remainder.most_of(it)));
                let in_all = (!remainder.covers(&left, None)).then(|| remainder.cents());
                Ok(Some((left, in_all)))
            }
            (None, None) if place > 1 => Err(Error::NoLeft(place)),
            (None, None) => Ok(None),
        }
    }

    /// Whether it has a typed line with no day, which means today. An 837 or a Claim must give its own days.
    pub fn is_of_today(&self) -> bool {
        self.lines.iter().any(|line| line.date.is_none())
            && Shown::or_bare(&self.draft()).place.is_none()
    }

    pub(crate) fn dated(&self, today: Day) -> Cow<'_, Submit> {
        let mut dated = Cow::Borrowed(self);
        if self.is_of_today() {
            for line in &mut dated.to_mut().lines {
                line.date.get_or_insert_with(|| today.into());
            }
        }
        dated
    }
}

impl Operation for Submit {
    const NAME: &str = "submit";

    type Output = Cents;

    async fn perform(&self, transaction: &Transaction) -> Result<Cents, Error> {
        self.reference.as_ref().filter(|it| !it.trim().is_empty()).ok_or(Error::NoAccount)?;
        let dated = self.dated(Day::of(transaction.client().now().date()));
        let draft = dated.draft();
        let is_namesake = numbers::is_namesake(transaction, &draft, &[], &self.claim.payer).await?;
        let allowed = self.file(transaction, Claim { is_namesake, ..draft }, &[]).await?;
        if self.mark.is_none() && self.reference.is_some() && has_nights(&dated.lines) {
            let place = self.place.or(self.left.as_ref().map(|_| 2));
            let entry = Claim { place, ..dated.draft() };
            let id = &self.claim.clone().revealed(transaction.vault()).await?;
            let account = Account::read(transaction, id, &entry, &[]).await?;
            account.without(id).admit(&Change::new(&entry, &[], &[]))?;
        }
        Ok(allowed)
    }
}

/// Reads what it takes to [file](Submit::file) a claim, which then waits for no round trip. Any fault is left for that to
/// find.
pub(crate) async fn fetch_terms(transaction: &Transaction, id: &ClaimId) -> Result<(), Error> {
    if let Ok(id) = id.stored(transaction.vault()).await {
        drop(transaction.get_many([id.coverage().coverage_key(), id.contract().key()]).await);
    }
    Ok(())
}

/// No one could rule on a claim to an insurer that has been expelled. One that is running off settles what is open.
pub(crate) fn require_member(client: &Client, name: &str, is_new: bool) -> Result<(), Error> {
    let charter = client.charter().at(client.now());
    match charter.member_named(name) {
        _ if is_expelled(client, name) => Err(Error::Expelled(name.into())),
        Some(member) if is_new && charter.is_running_off(member) => {
            Err(Error::RunningOff(name.into()))
        }
        _ => Ok(()),
    }
}

fn require_parties(client: &Client, id: &ClaimId, is_new: bool) -> Result<(), Error> {
    [&id.payer, &id.provider].into_iter().try_for_each(|name| require_member(client, name, is_new))
}

/// A plan that has been ended takes only a claim that has a day from before the end.
fn require_cover(Dated { at, record }: &Dated<Cover>, shown: &Shown) -> Result<(), Error> {
    if record.coverage.active {
        return Ok(());
    }
    let last = record.calendar.0.last().map_or_else(|| Day::of(*at), |span| span.last);
    let is_in_time = shown.days.iter().flatten().any(|(first, _)| *first <= last);
    is_in_time.then_some(()).ok_or(Error::NotCovered)
}

/// The first and the last day of a claim, in which a line without one is of the day when it was `billed`.
fn days(shown: &Shown, billed: Day) -> (Day, Day) {
    let all = shown.days.iter().map(|days| days.unwrap_or((billed, billed)));
    all.reduce(|all, next| (all.0.min(next.0), all.1.max(next.1))).expect("a claim has a line")
}

/// The day on which a claim's `first` version was billed, at the latest, and the day to state for an undated line.
///
/// Of a claim that has been loaded into a new consortium, only the insurer knows that day. The hospital states one that
/// has the claim's offer, and the insurer checks that the true day has it too.
fn day_billed(client: &Client, contract: &Contract, first: &Dated<Claim>) -> [Day; 2] {
    let (stored, Claim { offer, days, lines, .. }) = (Day::of(first.at), &first.record);
    if first.at >= origin::loaded_before(client.charter()) {
        return [stored; 2];
    }
    if let Some((_, last)) = days.filter(|_| lines.iter().any(|line| line.date.is_none())) {
        return [stored.min(last); 2];
    }
    let spans = contract.calendar.during((Day::FIRST, stored)).filter(|it| it.value == *offer);
    [stored, spans.last().map_or(stored, |span| span.last.min(stored))]
}

/// That of its `days`. But an offer that states no start does not reach a service from before the claim was first
/// `billed`. The correction then keeps the offer of the claim that it has `replaced`, and names that other one.
async fn offer_of_correction(
    transaction: &Transaction,
    id: &ClaimId,
    contract: &Contract,
    replaced: &Claim,
    days: (Day, Day),
    billed: Day,
) -> Result<(OfferNumber, Option<OfferNumber>), Error> {
    // A claim under one offer can reach into the days of a later one only if it was billed first.
    let (kept, reached) = (replaced.offer, replaced.days.map_or(Day::LAST, |(_, last)| last));
    if let Ok(later) = contract.offer_for((days.1, days.1))
        && later > kept
        && days.1 <= billed.min(reached)
        && contract.calendar.during(days).all(|span| [kept, later].contains(&span.value))
        && require::<Offered>(transaction, id.contract().offer_key(later)).await?.from.is_none()
    {
        return Ok((kept, Some(later)));
    }
    Ok((contract.offer_for(days)?, None))
}

impl Line {
    pub(crate) fn check_all(lines: &[Line]) -> Result<(), Error> {
        let total = lines.iter().try_fold(0, |sum: Cents, line| sum.checked_add(line.billed));
        if !(1..=LINES).contains(&lines.len()) || total.is_none() {
            return Err(Error::Lines);
        }
        let mut flaws = lines.iter().zip(1..).filter_map(|(line, at)| Some((at, line.flaw()?)));
        flaws.next().map_or(Ok(()), |(line, needs)| Err(Error::BadLine { line, needs }))
    }
}

about_one_claim!(Submit);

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
