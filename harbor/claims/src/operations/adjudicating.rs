//! How an insurer rules on a claim. The hospital may have skipped its checks, so they are all made again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use borsh::BorshSerialize;
use futures::try_join;
use ledgerline_client::{Entry, Key, Transaction, Vault};

use super::amending::reverse_from;
use super::contracts::Offered;
use super::duplicates::Duplicates;
use super::operation::expect;
use super::running_off;
use super::subjects::respelt;
use crate::accounts::records;
use crate::documents::pricing;
use crate::documents::shown::Shown;
use crate::model::days::MIDNIGHT;
use crate::model::tables::declares;
use crate::plans::{Plan, Uncovered};
use crate::store::origin::Times;
use crate::store::source::{opened_claim, opened_lineage, require};
use crate::store::{bodies, origin};
use crate::{
    Cents, Claim, ClaimId, Contract, Dated, Day, Denial, Error, FeeSchedule, Group, LineRuling,
    Operation, Reason, Record, Response, Ruling, Stage, Status, Subject,
};

/// X12's reason codes.
const ANOTHER_PLAN_FIRST: &str = "22";
const NOT_BEGUN: &str = "26";
const PLAN_ENDED: &str = "27";
const NOT_INSURED: &str = "31";
const NOT_COVERED: &str = "96";
const BILLED_TOO_SOON: &str = "110";
const COVERED_IN_PART: &str = "239";

const UNKNOWN_TIME: &str =
    "its cover depends on when it was billed, and it was loaded without that time";
const UNKNOWN_DAY: &str =
    "an undated line is priced as of the claim's first submission, but may be of another day";

/// The insurer prices each line of a claim, or denies it.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Adjudicate {
    pub claim: ClaimId,
    pub denials: Vec<Denial>,
    pub document: Vec<u8>,
    pub note: Vec<u8>,
    /// Whether a person has seen what it leaves in doubt. If not, a guess makes it fail as [`Error::InDoubt`].
    #[borsh(skip)]
    pub accept_doubts: bool,
}

/// What a ruling takes of each period's deductible.
type Taken = BTreeMap<usize, Cents>;

/// A claim, as far as it is believed.
struct Case<'a> {
    /// Newest first.
    lineage: &'a [Dated<Claim>],
    shown: Shown,
    offer: Offered,
    /// When its first version was submitted.
    billed: SystemTime,
    times: Times,
}

impl Case<'_> {
    /// Whether its lines are of the days for which the replicas have checked its offer. An undated one need not be, if
    /// that `is_offered_when_billed`.
    fn has_its_offer(&self, is_offered_when_billed: bool) -> bool {
        let claim = &self.lineage[0].record;
        let spans = &self.offer.calendar.0;
        let was_offered = |days| {
            spans.is_empty() || spans.iter().any(|it| it.value == claim.offer && it.holds(days))
        };
        let is_stated = |days: (Day, Day)| {
            was_offered(days)
                && claim.days.is_none_or(|(first, last)| first <= days.0 && days.1 <= last)
        };
        if claim.days.is_none() && self.offer.calendar.0.is_empty() {
            return true;
        }
        let today = [self.billed - MIDNIGHT, self.billed + MIDNIGHT].map(Day::of);
        let is_of_today =
            || is_offered_when_billed || today.into_iter().any(|day| is_stated((day, day)));
        // An offer is kept only for what was done before the claim was first billed.
        let is_kept_too_long =
            |(_, last): (Day, Day)| claim.in_force.is_some() && today.iter().all(|day| last > *day);
        !claim.days.is_some_and(is_kept_too_long)
            && self
                .shown
                .offered_days(claim)
                .iter()
                .all(|days| days.map_or_else(is_of_today, is_stated))
    }

    /// Whether it has been loaded into this consortium, and names the offer of the day on which it was first billed.
    async fn is_offered_when_billed(
        &self,
        transaction: &Transaction,
        id: &ClaimId,
    ) -> Result<bool, Error> {
        if !self.times.is_loaded {
            return Ok(false);
        }
        let (named, day) = (self.lineage[0].record.offer, Day::of(self.billed));
        let is_kept = named == self.lineage[self.lineage.len() - 1].record.offer;
        if self.times.earliest.as_ref().is_some_and(|it| it.last() == Some(&SystemTime::UNIX_EPOCH))
        {
            return Ok(is_kept);
        }
        let contract: Contract = require(transaction, id.contract().key()).await?;
        Ok(match contract.offer_for((day, day)) {
            Ok(later) if is_kept && later > named => {
                require::<Offered>(transaction, id.contract().offer_key(later))
                    .await?
                    .from
                    .is_none()
            }
            offer => offer.is_ok_and(|it| it == named),
        })
    }

    /// What is not known of its days and times, and could give a line another enrolment or fee.
    async fn doubt(
        &self,
        transaction: &Transaction,
        id: &ClaimId,
        plan: &Plan,
    ) -> Result<Option<String>, Error> {
        let Case { lineage, shown, billed, times, .. } = self;
        if let Some(earliest) = &times.earliest {
            let dated = |(it, at): (&Dated<Claim>, &SystemTime)| Dated { at: *at, ..it.clone() };
            let early = Vec::from_iter(lineage.iter().zip(earliest).map(dated));
            let periods = plan.periods_of(&early, &shown.days, earliest[earliest.len() - 1]);
            if periods != plan.periods_of(lineage, &shown.days, *billed) {
                return Ok(Some(UNKNOWN_TIME.into()));
            }
        }
        if shown.days.contains(&None) && !lineage.iter().all(|it| it.record.is_of_its_submission())
        {
            let contract: Contract = require(transaction, id.contract().key()).await?;
            if !plan.is_timeless() || !contract.calendar.0.is_empty() {
                return Ok(Some(UNKNOWN_DAY.into()));
            }
        }
        Ok(None)
    }
}

impl Adjudicate {
    pub fn new(claim: ClaimId) -> Adjudicate {
        Adjudicate {
            claim,
            denials: Vec::new(),
            document: Vec::new(),
            note: Vec::new(),
            accept_doubts: false,
        }
    }

    fn denial_of(&self, line: usize) -> Option<Reason> {
        let find = |line| self.denials.iter().find(|it| it.line.map(usize::from) == line);
        find(Some(line)).or(find(None)).map(|denial| denial.reason.clone())
    }

    fn check_denials(&self, claim: &Claim) -> Result<(), Error> {
        let mut seen = BTreeSet::new();
        self.denials.iter().try_for_each(|denial| match denial.line {
            Some(line) if !(1..=claim.lines.len()).contains(&line.into()) => {
                Err(Error::NoLine(line))
            }
            line if !seen.insert(line) => Err(Error::DeniedTwice(line)),
            _ => Ok(()),
        })
    }

    /// Denies every line: for the reason that it was given, or else because the patient is not insured.
    fn deny(&self, claim: &Claim) -> Vec<LineRuling> {
        let reason =
            |line| self.denial_of(line).unwrap_or(Reason::new(Group::Contractual, NOT_INSURED));
        (1..=claim.lines.len()).map(reason).map(LineRuling::denied).collect()
    }

    /// Prices each line as if this were the patient's only plan.
    fn rule_alone(
        &self,
        Case { lineage, shown, offer, billed, .. }: &Case,
        plan: &mut Plan,
    ) -> (Vec<LineRuling>, Taken) {
        let claim = &lineage[0].record;
        let (place, covered) =
            (claim.place.or(shown.place).unwrap_or(1), offer.schedule.covered(&claim.lines, shown));
        let (mut lines, mut taken) = (Vec::new(), BTreeMap::new());
        for (number, period) in
            plan.periods_of(lineage, &shown.days, *billed).into_iter().enumerate()
        {
            let line = &claim.lines[number];
            let is_excluded = line.billed > 0 && shown.not_covered[number] == line.billed;
            let priced = match (period, offer.schedule.allowed(line)) {
                _ if shown.day_to_come(number, lineage[0].at + MIDNIGHT).is_some() => {
                    Err(BILLED_TOO_SOON)
                }
                (Err(Uncovered::NotBegun), _) => Err(NOT_BEGUN),
                (Err(Uncovered::Ended), _) => Err(PLAN_ENDED),
                (Err(Uncovered::InPart), _) => Err(COVERED_IN_PART),
                (Ok(period), _) if plan.periods[period].terms.place > Some(place) => {
                    Err(ANOTHER_PLAN_FIRST)
                }
                (Ok(period), Some(allowed)) if !is_excluded => Ok((period, allowed)),
                _ => Err(NOT_COVERED),
            };
            lines.push(match (self.denial_of(number + 1), priced) {
                (Some(reason), _) => LineRuling::denied(reason),
                (None, Err(code)) => LineRuling::denied(Reason::new(Group::Contractual, code)),
                (None, Ok((period, allowed))) => {
                    let alone = plan.share(period, covered[number]);
                    *taken.entry(period).or_default() += alone.deductible;
                    LineRuling { adjustment: allowed - covered[number], ..alone }
                }
            });
        }
        (lines, taken)
    }
}

impl Subject for Adjudicate {
    fn in_order(&self) -> Option<Self> {
        let mut same = self.clone();
        same.denials.sort_by_key(|denial| denial.line);
        Some(same)
    }

    fn hospital(&self) -> Option<&str> {
        Some(&self.claim.provider)
    }

    async fn respelt(&self, vault: Vault<'_>) -> Result<Option<Self>, Error> {
        Ok(Some(Adjudicate { claim: respelt(&self.claim, vault).await?, ..self.clone() }))
    }
}

impl Operation for Adjudicate {
    const NAME: &str = "adjudicate";

    type Output = Ruling;

    /// Every one of a patient's claims updates the deductible.
    fn batch_on(&self) -> Option<Key> {
        Some(self.claim.coverage().deductible_key())
    }

    async fn perform(&self, transaction: &Transaction) -> Result<Ruling, Error> {
        Ok(self.respond(transaction).await?.1.ruling())
    }
}

impl Adjudicate {
    /// Also gives the doubts that have been accepted.
    pub(crate) async fn respond(
        &self,
        transaction: &Transaction,
    ) -> Result<(Claim, Response, Vec<String>), Error> {
        let id = &self.claim.stored(transaction.vault()).await?;
        let coverage = id.coverage();
        let ((mut lineage, (offer, ())), mut plan) = try_join!(
            async {
                let lineage = opened_lineage(transaction, id).await?;
                let key = id.contract().offer_key(lineage[0].record.offer);
                let offer = require::<Offered>(transaction, key);
                Ok((lineage, try_join!(offer, require_submitted(transaction, id))?))
            },
            Plan::read(transaction, &coverage),
        )?;
        let times = origin::restore_times(transaction, id, &mut lineage).await?;
        let claim = &lineage[0].record;
        self.check_denials(claim)?;
        claim.require_not_lost()?;
        // To deny a claim takes no belief in its document.
        let is_denied = (1..=claim.lines.len()).all(|line| self.denial_of(line).is_some());
        let shown = if is_denied { Shown::or_bare(claim) } else { Shown::checked(&lineage)? };
        let mut doubts = Vec::new();
        if !is_denied {
            doubts.extend(shown.doubt_of_patient(transaction.vault(), claim, id).await?);
            doubts.extend(running_off::new_care(
                transaction.client(),
                id,
                (claim, lineage[0].at),
                &lineage[1..],
            ));
            for (line, number) in
                claim.lines.iter().zip(1..).filter(|it| self.denial_of(it.1).is_none())
            {
                let doubt = |code| {
                    format!(
                        "the fee of {code} seems to be for line {number}, but does not price it"
                    )
                };
                doubts.extend(offer.schedule.passed_over(line).map(doubt));
            }
        }
        let billed = lineage[lineage.len() - 1].at;
        let case = Case { lineage: &lineage, shown, offer, billed, times };
        if !is_denied && !case.has_its_offer(case.is_offered_when_billed(transaction, id).await?) {
            return Err(Error::Document("it has a day for which the claim names no offer".into()));
        }
        // A claim that states its place is of this release. An older one is priced as far as it can be.
        let goes_by_days =
            plan.as_ref().is_some_and(Plan::has_terms) || !case.offer.calendar.0.is_empty();
        let Shown { flaw, has_bad_day, .. } = &case.shown;
        if let Some(flaw) = flaw
            .as_ref()
            .filter(|_| !is_denied && (claim.place.is_some() || (*has_bad_day && goes_by_days)))
        {
            return Err(Error::Document(flaw.clone()));
        }
        let replaced = claim.replaces.map(|earlier| id.numbered(earlier));
        let reversal = reverse_from(transaction, replaced, plan.as_mut(), billed).await?;
        if let Some(plan) = plan.as_mut().filter(|_| !is_denied) {
            doubts.extend(case.doubt(transaction, id, plan).await?);
            let periods = plan.periods_of(&lineage, &case.shown.days, billed);
            let periods = Vec::from_iter(periods.into_iter().flatten());
            plan.require_noted(transaction, &periods).await?;
            plan.release_voided(transaction, &id.provider, &periods).await?;
        }

        let (mut lines, taken) = plan
            .as_mut()
            .map_or_else(|| (self.deny(claim), Taken::new()), |plan| self.rule_alone(&case, plan));
        let mut duplicates =
            Duplicates::find(transaction, id, &lineage, &case.shown, &lines).await?;
        doubts.append(&mut duplicates.doubts);
        let remainder = case.shown.remainder.as_ref();
        let eligible = Vec::from_iter(lines.iter().map(LineRuling::eligible));
        let found = case.shown.shared(claim).map(|it| it.surely_by_line(&eligible));
        if let Some(left) = found.as_ref().or(claim.left.as_ref()) {
            pricing::hold_to(
                left,
                |place| remainder.map_or(found.is_some(), |it| it.is_pooled(place)),
                &mut lines,
            );
        }
        let needs_document = found.is_some() || case.shown.not_covered.iter().any(|it| *it > 0);
        let document = self.document.clone();
        let keeps_account =
            claim.reference.is_none() && lineage.iter().any(|it| it.record.reference.is_some());
        let mut response =
            Response { lines, left: found, basis: Vec::new(), keeps_account, document };
        if needs_document && declares(transaction.client(), Response::NAME, "not_covered") {
            response.basis = claim.basis(&response);
        }
        doubts.splice(..0, claim.doubts_after(&response));
        // An insurer cannot take a ruling back. Nothing has been written up to here.
        let is_a_guess = |doubt| remainder.is_none_or(|it| !it.asides.contains(doubt));
        if doubts.iter().any(is_a_guess) && !is_denied && !self.accept_doubts {
            let owed = claim.owed(&response);
            return Err(Error::InDoubt { insurer: owed.insurer, patient: owed.patient(), doubts });
        }
        reversal.save(transaction);
        duplicates.save(transaction);
        if let Some(plan) = &mut plan {
            plan.note(id, taken);
            plan.save(transaction);
        }
        // The hospital has noted any claim that came in a file.
        if claim.mark.is_none() && response.lines.iter().any(|it| it.denial.is_some()) {
            records::note_key(transaction, id);
        }
        let ruling = response.ruling();
        let stage = if ruling == Ruling::Denied { Stage::Denied } else { Stage::Approved };
        bodies::create(transaction, id.response_key(), response.to_value()).await?;
        bodies::put(
            transaction,
            id.status_key(),
            Status { stage, note: self.note.clone() }.to_value(),
        )
        .await?;
        Ok((lineage.swap_remove(0).record, response, doubts))
    }
}

/// Fails unless the stored claim `id`, which has been read, is waiting for its ruling.
///
/// The rules have a claim come with its status, and let that begin only as submitted. So unless both were loaded, it is
/// enough that no one has written the status since.
async fn require_submitted(transaction: &Transaction, id: &ClaimId) -> Result<(), Error> {
    let client = transaction.client();
    let under_these_rules = origin::ruled_anew_since(client.charter().at(client.now()));
    if let Entry::Record { stamp, .. } = transaction.entry(id.claim_key()).await?
        && under_these_rules.is_some_and(|since| stamp.ts.date() >= since)
        && transaction.presume_unchanged(id.status_key(), stamp, &Stage::Submitted.fields()).await?
    {
        return Ok(());
    }
    expect(&require::<Status>(transaction, id.status_key()).await?, Stage::Submitted)
}

/// A claim, and the fees that price it.
pub async fn price(transaction: &Transaction, id: &ClaimId) -> Result<(Claim, FeeSchedule), Error> {
    let id = &id.stored(transaction.vault()).await?;
    let claim = opened_claim(transaction, id).await?.record;
    claim.require_opened()?;
    let schedule = require(transaction, id.contract().offer_key(claim.offer)).await?;
    Ok((claim, schedule))
}
