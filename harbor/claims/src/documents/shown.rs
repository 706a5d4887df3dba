//! What a claim's document says that bears on its price.
//!
//! A hospital can write a claim without our mapping. So a document that passes for an 837 or a FHIR
//! Claim must be one that the mapping accepts, and must show what the claim bills. Any other is not read.
//! But an earlier release may have stored it, so what only a later mapping refuses is no more than a doubt here.

use ledgerline_client::Vault;
use ledgerline_client::secrecy::Locked;
use ledgerline_x12::{Charge, Extent, Findings, Remainder, Room};

use super::fhir::elements::is_code;
use super::fhir::resource::Item;
use super::{fhir, x12};
use crate::{Cents, Claim, ClaimId, Dated, Day, Error, Line, Response};

const REOPENED: &str =
    "the claim to an earlier plan has been corrected or voided since, so less may be left";

const PASSED_ON: &str = "it leaves the patient less than the next plan has been billed for, so the hospital must correct that claim";

const RIVAL: &str = "its hospital has billed another insurer, or this one on another claim, for what may be the same care";

/// What a claim and its document say together.
pub(crate) struct Shown {
    /// The plan's place among the patient's, if the document is read.
    pub place: Option<u8>,
    /// What the earlier plans have left, if there are any.
    pub remainder: Option<Remainder>,
    /// The first and the last day that either gives each line.
    pub days: Vec<Option<(Day, Day)>>,
    /// The kind of room that each line bills, if any.
    pub rooms: Vec<Option<Room>>,
    /// What the document calls each line's service. A directory may have given the line itself another name.
    pub codes: Vec<Vec<String>>,
    /// Whether each line has only a revenue code, and so adds up any number of charges.
    pub sums: Vec<bool>,
    /// Each line's, if it has come in an 837I.
    pub revenue_codes: Vec<Option<String>>,
    /// The days that the whole claim is for, and that of the discharge.
    pub period: Option<(Day, Day)>,
    pub discharge: Option<Day>,
    /// What the hospital itself says is not covered of each line.
    pub not_covered: Vec<Cents>,
    /// The thousandths of a unit that this is the whole charge for.
    uncovered_units: Vec<u32>,
    /// Why the mapping refuses a document that can still be read, and whether that is for a date.
    pub flaw: Option<String>,
    pub has_bad_day: bool,
    doubts: Vec<String>,
}

impl Shown {
    /// Of lines whose document says nothing.
    pub fn bare(lines: &[Line]) -> Shown {
        let day = |line: &Line| line.date.as_ref()?.parse().ok().map(|day| (day, day));
        let (days, not_covered) = (lines.iter().map(day).collect(), vec![0; lines.len()]);
        let bad = lines.iter().position(|line| line.date.is_some() && day(line).is_none());
        let flaw = bad.map(|place| format!("line {} needs a date such as 2030-01-31", place + 1));
        Shown {
            place: None,
            remainder: None,
            days,
            rooms: vec![None; lines.len()],
            codes: vec![Vec::new(); lines.len()],
            sums: lines.iter().map(|it| is_revenue_code(&it.procedure)).collect(),
            revenue_codes: vec![None; lines.len()],
            period: None,
            discharge: None,
            not_covered,
            uncovered_units: vec![0; lines.len()],
            flaw,
            has_bad_day: bad.is_some(),
            doubts: Vec::new(),
        }
    }

    /// Whether a document passes for an 837 or a FHIR Claim.
    pub fn is_form(document: &[u8]) -> bool {
        fhir::passes_for_claim(document) || x12::passes_for_claim(document)
    }

    pub fn read(claim: &Claim) -> Result<Shown, Error> {
        claim.require_opened()?;
        let mut shown = Shown::bare(&claim.lines);
        shown.doubts.extend((claim.is_reopened || claim.is_outdated).then(|| REOPENED.into()));
        shown.doubts.extend(claim.has_rival.then(|| RIVAL.into()));
        let procedures = Line::procedures(&claim.lines);
        let findings = if fhir::passes_for_claim(&claim.document) {
            let resource = fhir::shown_by(claim).map_err(Error::Document)?;
            let findings = resource.findings(procedures);
            shown.codes = resource.item.iter().map(codes_of).collect();
            shown.has_bad_day |= resource.check_days().is_err();
            (shown.place, shown.remainder) = (Some(resource.place), resource.remainder);
            findings
        } else if x12::passes_for_claim(&claim.document) {
            let sent = x12::shown_by(claim).map_err(|why| Error::Document(why.into()))?;
            let findings = sent.findings(procedures);
            shown.not_covered = sent.services.iter().map(|it| it.not_covered).collect();
            shown.revenue_codes = sent.services.iter().map(|it| it.revenue_code.clone()).collect();
            shown.uncovered_units =
                sent.services.iter().map(|it| it.uncovered_thousandths).collect();
            shown.codes = sent.services.iter().map(|it| vec![it.procedure.clone()]).collect();
            shown.place = Some(x12::place(&sent));
            shown.remainder = sent.earlier.map(|earlier| earlier.remainder);
            findings
        } else if claim.lines.iter().any(|line| Room::named(&line.procedure).is_some()) {
            let extent =
                Extent { lines: claim.lines.iter().map(charge).collect(), ..Extent::default() };
            let Findings { dates, days, rooms, .. } = Findings::new(&[], None, extent, procedures);
            Findings { dates, days, rooms, ..Findings::default() }
        } else {
            return Ok(shown);
        };
        for (is_a_sum, codes) in
            shown.sums.iter_mut().zip(&shown.codes).filter(|it| !it.1.is_empty())
        {
            *is_a_sum = codes.iter().all(|it| is_revenue_code(it));
        }
        shown.add(findings);
        if shown.offered_days(claim) != shown.days {
            let doubt = "its rooms reach beyond the days that it states, where another offer may price them";
            shown.doubts.push(doubt.into());
        }
        Ok(shown)
    }

    /// Its lines' days, as far as the `claim` must have stated them to get its offer. An earlier release may have
    /// counted fewer for a stay.
    pub fn offered_days(&self, claim: &Claim) -> Vec<Option<(Day, Day)>> {
        let has_rooms = self.rooms.iter().any(Option::is_some);
        let Some((from, until)) = claim.days.filter(|_| has_rooms) else {
            return self.days.clone();
        };
        let within = |(days, line): (&Option<(Day, Day)>, &Line)| {
            let date = line.date.as_ref().and_then(|it| it.parse().ok());
            days.map(|(first, last)| match date.is_some_and(|it| (from..=until).contains(&it)) {
                true => (first.clamp(from, until), last.clamp(from, until)),
                false => (first, last),
            })
        };
        self.days.iter().zip(&claim.lines).map(within).collect()
    }

    /// What the contract has `allowed` of the `line` at this `place`, without what the hospital says is not covered.
    pub fn covered(&self, place: usize, line: &Line, allowed: Cents) -> Cents {
        let units = u64::from(line.units.thousandths());
        let kept = units.saturating_sub(self.uncovered_units[place].into());
        let for_units =
            (u64::from(allowed) * kept).checked_div(units).map_or(allowed, |it| it as Cents);
        for_units.min(line.billed - self.not_covered[place])
    }

    /// As much as can be believed of it.
    pub fn or_bare(claim: &Claim) -> Shown {
        Shown::read(claim).unwrap_or_else(|_| Shown::bare(&claim.lines))
    }

    /// Adds the days that a document gives each line to its own, and what is amiss with it.
    fn add(&mut self, found: Findings) {
        let day = |text: &String| text.parse().unwrap_or(Day::FIRST);
        for ((own, given), days) in self.days.iter_mut().zip(&found.dates).zip(&found.days) {
            // A date that only repeats the document's means what that does.
            own.take_if(|(date, _)| Some(*date) == given.as_ref().map(day));
            for day in days.iter().flatten().map(day) {
                let (first, last) = own.unwrap_or((day, day));
                *own = Some((first.min(day), last.max(day)));
            }
        }
        self.flaw = self.flaw.take().or(found.flaw);
        let [first, last] = found.period.each_ref().map(|it| it.as_ref().map(day));
        (self.period, self.discharge) = (first.zip(last), found.discharge.as_ref().map(day));
        self.rooms = found.rooms;
        self.doubts.extend(found.doubts);
    }

    /// Checks that the earlier plans' rulings are for the patient of the claim with this `id`.
    pub async fn check_patient(
        &self,
        vault: Vault<'_>,
        claim: &Claim,
        id: &ClaimId,
    ) -> Result<(), Error> {
        match self.remainder {
            Some(_) => fhir::check_patient(&claim.document, &id.clone().revealed(vault).await?),
            None => Ok(()),
        }
    }

    /// The same of a stored claim. The first release's mapping wrote a mark and no place, and left a response with its
    /// own plan's name for the patient. Only the hospital knows who that is, so this gives a doubt.
    pub async fn doubt_of_patient(
        &self,
        vault: Vault<'_>,
        claim: &Claim,
        id: &ClaimId,
    ) -> Result<Option<String>, Error> {
        match self.check_patient(vault, claim, id).await {
            Err(Error::Document(_)) if claim.place.is_none() && claim.mark.is_some() => {
                Ok(Some("an earlier plan's response has another name for its patient, who is taken to be this claim's".into()))
            }
            checked => checked.map(|()| None),
        }
    }

    /// What the insurer is to divide among the lines, unless the claim's own `left` settles that.
    pub fn shared(&self, claim: &Claim) -> Option<Remainder> {
        let Some(left) = &claim.left else { return self.remainder.clone() };
        let in_all = claim.left_in_all?;
        let remainder = self.remainder.clone().unwrap_or_else(|| Remainder::after(left, &[]));
        Some(remainder.within(left, in_all))
    }

    /// Checks the newest of a claim's versions as its insurer must. It cannot be rid of an earlier plan, nor
    /// state that more is left than its document does.
    pub fn checked(lineage: &[Dated<Claim>]) -> Result<Shown, Error> {
        let (claim, earlier) = (&lineage[0].record, &lineage[1..]);
        let shown = Shown::read(claim)?;
        // Only its document can tell the place of a version that states none.
        let mut unplaced = earlier.iter().filter(|it| it.record.place.is_none());
        unplaced.try_for_each(|it| it.record.require_opened())?;
        let place = claim.place.or(shown.place);
        let why = if shown.place.is_some_and(|it| Some(it) != place) {
            "it gives the plan another place than the claim states"
        } else if shown
            .remainder
            .as_ref()
            .zip(claim.left.as_ref())
            .is_some_and(|(it, left)| !it.covers(left, claim.left_in_all))
        {
            "it leaves less of a line than the claim states"
        } else if place_of(earlier) > place.or(Some(1))
            || (place.is_none() && may_hide_a_plan(earlier))
        {
            "it corrects a secondary claim, and does not say what the other plans have left"
        } else if place_of(earlier).zip(claim.place).is_some_and(|(kept, stated)| kept != stated) {
            "it gives the plan another place than the claim that it corrects"
        } else {
            return Ok(shown);
        };
        Err(Error::Document(why.into()))
    }
}

fn is_revenue_code(code: &str) -> bool {
    code.len() <= 4 && code.bytes().all(|it| it.is_ascii_digit())
}

/// As in an 837, an item goes by its revenue code only if it has no other.
fn codes_of(item: &Item) -> Vec<String> {
    let all = item.product_or_service.codings().chain(item.revenue.codings());
    let all = all.filter(|(system, _)| is_code(*system)).map(|(_, code)| code.to_owned());
    let (revenue, others): (Vec<_>, Vec<_>) = all.partition(|it| is_revenue_code(it));
    if others.is_empty() { revenue } else { others }
}

/// Of a line that has no document.
fn charge(line: &Line) -> Charge<'_> {
    let (units, days) = (line.units.thousandths(), [line.date.as_deref(); 2]);
    Charge { room: None, units, payable_units: units, is_in_days: false, days }
}

/// The place that these versions of a claim have given its plan, if any has.
pub(crate) fn place_of(versions: &[Dated<Claim>]) -> Option<u8> {
    versions
        .iter()
        .filter_map(|it| it.record.place.or_else(|| Shown::or_bare(&it.record).place))
        .max()
}

/// Whether the last document among these versions fails its checks, and yet shows another plan.
pub(crate) fn may_hide_a_plan(versions: &[Dated<Claim>]) -> bool {
    versions
        .iter()
        .map(|it| &it.record)
        .find(|it| Shown::is_form(&it.document))
        .is_some_and(|claim| Shown::read(claim).is_err() && shows_other_plan(&claim.document))
}

pub(crate) fn shows_other_plan(document: &[u8]) -> bool {
    fhir::shows_other_plan(document) || x12::shows_other_plan(document)
}

impl Claim {
    pub(crate) fn is_late_charge(&self) -> bool {
        x12::is_late_charge(self) || fhir::Part::of(&self.document).is_some_and(|it| it.is_late)
    }

    pub(crate) fn require_opened(&self) -> Result<(), Error> {
        self.unopened.map_or(Ok(()), |why| match why {
            Locked::Garbled => Err(Error::Document(why.to_string())),
            _ => Err(Error::Locked(why)),
        })
    }

    /// Its plan's place among the patient's, by its record or else by its document. The first is 1.
    pub fn place_in_order(&self) -> u8 {
        self.place.or_else(|| Shown::or_bare(self).place).unwrap_or(1)
    }

    /// What its document leaves in doubt. None of that is counted as left.
    pub fn doubts(&self) -> Vec<String> {
        Shown::or_bare(self).doubts
    }

    /// The same, and what is in doubt only for the lines that the `response` does not pay.
    pub(crate) fn doubts_after(&self, response: &Response) -> Vec<String> {
        let mut shown = Shown::or_bare(self);
        if response.left.is_some() && response.lines.len() == self.lines.len() {
            let lines = self.lines.iter().zip(&response.lines).enumerate();
            let allowed = lines
                .map(|(at, (line, it))| shown.covered(at, line, it.eligible() + it.adjustment));
            let allowed = Vec::from_iter(allowed);
            shown
                .doubts
                .extend(shown.shared(self).iter().flat_map(|it| it.doubts_beside(&allowed)));
        }
        for (at, (line, ruling)) in self.lines.iter().zip(&response.lines).enumerate() {
            // Part of a room's charge is for privacy, and leaves its nights as they are.
            let is_in_part = (1..line.billed).contains(&shown.not_covered[at])
                && (shown.uncovered_units[at], shown.rooms[at]) == (0, None);
            let allowed = ruling.eligible() + ruling.adjustment;
            if is_in_part && (1..=line.billed - shown.not_covered[at]).contains(&allowed) {
                shown.doubts.push(format!("line {}'s SV207 takes nothing off its fee", at + 1));
            }
        }
        // A denied line is paid only once. The coinsurance of any other may have lost a cent to rounding.
        let unpaid = self.lines.iter().zip(&response.lines).map(|(line, it)| match it.denial {
            Some(_) => u64::from(line.billed),
            None => u64::from(it.deductible + it.coinsurance) + 1,
        });
        let is_overpaid = |cents| unpaid.sum::<u64>() < u64::from(cents);
        shown.doubts.extend(self.passed_on.is_some_and(is_overpaid).then(|| PASSED_ON.into()));
        shown.doubts
    }
}
