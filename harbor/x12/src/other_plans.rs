//! What an 837 says of the patient's other plans.
//!
//! ```text
//! CLM
//!   SBR      another plan         CAS, AMT*D (paid), AMT*EAF (left to the patient), NM1*IL, NM1*PR, REF*F8
//!   LX
//!     SVD    its ruling on a line  CAS, AMT*EAF
//! ```
//!
//! Only the plans that come before the one that is billed are read. A later one's ruling changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use crate::Kind::*;
use crate::claim::{cents, find, loops, until};
use crate::fault::{Code, Wrong};
use crate::figures::{ADJUSTMENTS, SHARES};
use crate::hierarchy::SELF;
use crate::values::scaled;
use crate::{Claim, Effect, Fault, Figures, PLACES, Party, Remainder, Remark, Report, Segment};

/// The codes of `SBR01`, in the order in which plans pay.
const ORDER: [&str; PLACES as usize] = ["P", "S", "T", "A", "B", "C", "D", "E", "F", "G", "H"];

/// What it says of a plan whose place is not known.
const UNKNOWN: [&str; 2] = ["U", ""];

/// The plans that pay before the one that is billed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierPlans {
    /// In the order in which they pay.
    pub plans: Vec<EarlierPlan>,
    /// The ids of the payers under which the subscriber has the member id and the group of the billed plan.
    pub namesakes: Vec<String>,
    pub remainder: Remainder,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EarlierPlan {
    /// The id of its payer, which is empty if it is not given.
    pub payer: String,
    /// That payer's number for its claim: `REF*F8`.
    pub claim: Option<String>,
    /// Its subscriber, who is the billed plan's unless it has an `NM1*IL`.
    pub subscriber: Party,
    /// The patient, if that is not its subscriber.
    pub dependant: Option<Party>,
}

struct Plan<'a> {
    /// From its `SBR` on.
    own: &'a [Segment],
    /// The id by which its rulings name it.
    payer: &'a str,
    /// Whether it has an `AMT*D`.
    has_paid: bool,
    /// For each line of the claim, its rulings on that line, each from its `SVD` on.
    lines: Vec<Vec<&'a [Segment]>>,
}

/// `run` is the claim from its `CLM` on. `None` if it is to the patient's first plan.
pub(crate) fn earlier(
    claim: &Claim,
    run: &[Segment],
    remarks: &mut Vec<Remark>,
) -> Result<Option<EarlierPlans>, Fault> {
    let plans = plans(run)?;
    let (placed, mut unplaced): (Vec<_>, Vec<_>) =
        plans.iter().partition(|it| it.place().is_some());
    unplaced.retain(|plan| plan.has_ruled());
    if let Some(plan) = unplaced.iter().find(|it| !UNKNOWN.contains(&it.own[0].element(1))) {
        return Err(plan.own[0].wrong(1, Wrong::Value, "it must be P, S, T, A to H, or U"));
    }
    // If its own place is not known, it is the first that no other plan has.
    let is_taken = |place: &usize| placed.iter().any(|plan| plan.place() == Some(*place));
    let free = (0..).filter(|place| !is_taken(place)).nth(unplaced.len());
    let own = place_of(&claim.responsibility).or(free).expect("the places are endless");
    let (mut unplaced, mut earlier) = (unplaced.into_iter(), Vec::new());
    for place in 0..=own {
        let mut found = placed.iter().copied().filter(|plan| plan.place() == Some(place));
        let plan = if place < own { found.next().or_else(|| unplaced.next()) } else { None };
        if let Some(other) = found.find(|other| place < own || other.has_ruled()) {
            return Err(other.own[0].wrong(1, Wrong::Value, "another plan has this place"));
        }
        earlier.extend((place < own).then(|| plan.ok_or_else(|| unsaid(&run[0]))).transpose()?);
    }
    let charges = Vec::from_iter(claim.services.iter().map(|service| service.cents));
    let billed = charges.iter().copied().map(i64::from).sum();
    let reports =
        earlier.iter().map(|plan| plan.report(billed, run)).collect::<Result<Vec<_>, _>>()?;
    if unplaced.any(Plan::has_paid_any) {
        let why = "has paid, so its SBR01 must say whether it comes before the billed one";
        remarks.push(Remark::new("a plan whose place is unknown", Effect::Refused(why)));
    }
    let lines = earlier.iter().zip(&reports);
    let mut lines = lines.flat_map(|(plan, it)| plan.lines.iter().zip(&it.lines).zip(&charges));
    if lines.any(|((rulings, sum), charge)| may_be_posted_twice(rulings, sum, (*charge).into())) {
        let why = "is given twice on a line that does not balance";
        remarks.push(Remark::new("an earlier plan's ruling", Effect::Refused(why)));
    }
    let places = BTreeSet::from_iter(placed.iter().filter_map(|it| it.place()).chain([own]));
    if places.len() <= placed.len() {
        remarks.push(Remark::new("SBR01", Effect::Objection("gives two plans the same place")));
    }
    let plans = earlier.iter().map(|plan| plan.named_in(claim)).collect();
    let alike = earlier.iter().filter(|plan| {
        let member = find(plan.own, "NM1", "IL").map(|it| it.element(9));
        member == Some(&claim.subscriber.id) && plan.own[0].element(3) == claim.group
    });
    let namesakes = alike.map(|plan| plan.payer.to_owned()).collect();
    let remainder = (own > 0).then(|| Remainder::after(&charges, &reports));
    Ok(remainder.map(|remainder| EarlierPlans { plans, namesakes, remainder }))
}

/// Rulings that are alike may be of equal parts of a line, but only a balance of their `sum` shows that.
fn may_be_posted_twice(rulings: &[&[Segment]], sum: &Figures, charge: i64) -> bool {
    let amounts = |ruling: &&[Segment]| {
        let elements = ruling.iter().filter(|it| is_of_a_ruling(it)).flat_map(Segment::given);
        Vec::from_iter(elements.map(|(_, text)| scaled(text, 2).ok_or_else(|| text.to_owned())))
    };
    (1..sum.rest_of(charge)).contains(&sum.share().max(sum.asked.unwrap_or(0)))
        && BTreeSet::from_iter(rulings.iter().map(amounts)).len() < rulings.len()
}

pub(crate) fn is_place(code: &str) -> bool {
    ORDER.contains(&code) || UNKNOWN.contains(&code)
}

fn unsaid(at: &Segment) -> Fault {
    at.fault(Code::MissingSegment("AMT"), "each earlier plan must say what it has paid (AMT*D)")
}

pub(crate) fn is_of_a_ruling(segment: &Segment) -> bool {
    ["CAS", "SVD"].contains(&segment.id()) || segment.is("AMT", "D") || segment.is("AMT", "EAF")
}

fn unexpected(segment: &Segment, why: &str) -> Fault {
    segment.fault(Code::UnexpectedSegment, why)
}

fn place_of(code: &str) -> Option<usize> {
    ORDER.iter().position(|it| *it == code)
}

fn plans(run: &[Segment]) -> Result<Vec<Plan<'_>>, Fault> {
    let (head, lines) = (until(run, &["LX"]), Vec::from_iter(loops(run, "LX")));
    if let Some(extra) = loops(head, "SBR").nth(ORDER.len() - 1) {
        return Err(unexpected(&extra[0], "there are too many other plans"));
    }
    let plan = |own| {
        let payer = find(own, "NM1", "PR").map_or("", |it| it.element(9));
        let has_paid = find(own, "AMT", "D").is_some();
        Plan { own, payer, has_paid, lines: vec![Vec::new(); lines.len()] }
    };
    let mut plans = Vec::from_iter(loops(head, "SBR").map(plan));
    for (place, line) in lines.iter().enumerate() {
        for ruling in loops(line, "SVD") {
            let (is_alone, payer) = (plans.len() == 1, ruling[0].element(1));
            // A policy that has yet to be billed may be with the same payer.
            let has_paid = plans.iter().any(|it| it.payer == payer && it.has_paid);
            let is_named = |it: &Plan| it.payer == payer && it.has_paid == has_paid;
            let mut named = plans.iter_mut().filter(|it| is_alone || is_named(it));
            let (Some(plan), None) = (named.next(), named.next()) else {
                let why = "it must name one of the other plans";
                return Err(ruling[0].wrong(1, Wrong::Value, why));
            };
            plan.lines[place].push(ruling);
        }
    }
    Ok(plans)
}

fn signed(segment: &Segment, element: usize) -> Result<i64, Fault> {
    match segment.element(element).strip_prefix('-').and_then(|size| scaled(size, 2)) {
        Some(size) => Ok(-i64::from(size)),
        None => cents(segment, element).map(i64::from),
    }
}

fn amount(segments: &[Segment], qualifier: &str) -> Result<Option<i64>, Fault> {
    let mut found = segments.iter().filter(|segment| segment.is("AMT", qualifier));
    match (found.next(), found.next()) {
        (_, Some(again)) => Err(unexpected(again, "this amount has been given already")),
        (first, None) => first.map(|segment| signed(segment, 2)).transpose(),
    }
}

/// What the `CAS`s and the `AMT*EAF`s of these `rulings` say together.
fn figures<'a>(rulings: &[&'a [Segment]], paid: i64) -> Result<Figures, Fault> {
    let all = rulings.iter().copied().flatten().filter(|segment| segment.id() == "CAS");
    let all = all.flat_map(|segment| (3..=18).step_by(3).map(move |at| (segment, at)));
    let given =
        all.filter(|(it, at)| !it.element(at - 1).is_empty() || !it.element(*at).is_empty());
    let read =
        |(segment, at): (&'a Segment, usize)| match (segment.element(1), segment.element(at - 1)) {
            (_, "") => Err(segment.wrong(at - 1, Wrong::Missing, "the reason is missing")),
            (group @ ("CO" | "CR" | "OA" | "PI" | "PR"), reason) => {
                Ok((group, reason, signed(segment, at)?))
            }
            _ => Err(segment.wrong(1, Wrong::Value, "it must be CO, CR, OA, PI or PR")),
        };
    let mut figures = Figures::of_adjustments(given.map(read).collect::<Result<Vec<_>, _>>()?);
    let asked = rulings.iter().map(|it| amount(it, "EAF")).collect::<Result<Vec<_>, _>>()?;
    (figures[Paid], figures.asked) = (paid, asked.into_iter().flatten().reduce(|a, b| a + b));
    Ok(figures)
}

impl Plan<'_> {
    fn named_in(&self, claim: &Claim) -> EarlierPlan {
        let named = find(self.own, "NM1", "IL");
        let (position, id) = named
            .map_or((claim.subscriber.position, &*claim.subscriber.id), |it| {
                (it.position, it.element(9))
            });
        let patient = match self.own[0].element(2) {
            SELF => None,
            "" => claim.dependant.as_ref(),
            _ => claim.dependant.as_ref().or(Some(&claim.subscriber)),
        };
        // If its subscriber is the patient, the claim says who that is.
        let person = claim.dependant.as_ref().unwrap_or(&claim.subscriber);
        let person = if patient.is_none() { person.clone() } else { Party::default() };
        let subscriber = Party { position, id: id.into(), ..person };
        let number =
            find(self.own, "REF", "F8").map(|it| it.element(2)).filter(|it| !it.is_empty());
        EarlierPlan {
            payer: self.payer.into(),
            claim: number.map(String::from),
            subscriber,
            // At this payer, the patient's id with the billed one may be someone else's.
            dependant: patient.map(|it| Party { id: String::new(), ..it.clone() }),
        }
    }

    fn place(&self) -> Option<usize> {
        place_of(self.own[0].element(1))
    }

    fn has_lines(&self) -> bool {
        self.lines.iter().any(|rulings| !rulings.is_empty())
    }

    fn has_ruled(&self) -> bool {
        self.has_lines() || self.own.iter().any(|it| is_of_a_ruling(it) || it.is("AMT", "A8"))
    }

    fn has_paid_any(&self) -> bool {
        let rulings = self.lines.iter().flatten().map(|ruling| &ruling[0]);
        rulings.chain(find(self.own, "AMT", "D")).any(|it| signed(it, 2).is_ok_and(|it| it > 0))
    }

    /// A line is bundled into the one that its `SVD06` names, if an adjustment of either says so too.
    fn joined(&self, lines: &[Figures], run: &[Segment]) -> Vec<(usize, usize)> {
        let number = |segment: &Segment, element| segment.element(element).parse::<u32>().ok();
        let numbered = |(place, line): (usize, &[Segment])| Some((number(&line[0], 1)?, place));
        let places = BTreeMap::from_iter(loops(run, "LX").enumerate().filter_map(numbered));
        let rulings = self.lines.iter().enumerate();
        let rulings = rulings.flat_map(|(place, all)| all.iter().map(move |it| (place, &it[0])));
        let named = rulings.filter_map(|(place, it)| Some((place, *places.get(&number(it, 6)?)?)));
        let is_bundled = |(place, other): &(usize, usize)| {
            let has_moved = lines[*place].is_paid_elsewhere() && lines[*place].share() <= 0;
            place != other && (lines[*other][Added] > 0 || has_moved)
        };
        named.filter(is_bundled).collect()
    }

    fn report(&self, billed: i64, run: &[Segment]) -> Result<Report, Fault> {
        let of_line = |rulings: &Vec<&[Segment]>| {
            figures(rulings, rulings.iter().map(|it| signed(&it[0], 2)).sum::<Result<_, _>>()?)
        };
        let lines = self.lines.iter().map(of_line).collect::<Result<Vec<Figures>, Fault>>()?;
        let by_line = self.has_lines().then(|| lines.iter().map(|line| line[Paid]).sum());
        let paid = amount(self.own, "D")?.or(by_line);
        // `AMT*A8` of the whole bill says that it was not billed, since it would pay nothing.
        let is_not_billed = amount(self.own, "A8")? == Some(billed);
        let paid = paid.or(is_not_billed.then_some(0)).ok_or_else(|| unsaid(&self.own[0]))?;
        let mut own = figures(&[self.own], paid)?;
        if is_not_billed
            && [paid, own.adjusted()] == [0; 2]
            && !self.has_lines()
            && !own.states_share
        {
            own[Declined] = billed;
        }
        let (own, joined) = (without_repeats(own, &lines, billed), self.joined(&lines, run));
        Ok(Report { own, lines, joined, is_contradictory: false })
    }
}

/// Some systems repeat the sums of the `lines` for the claim, which then does not balance.
fn without_repeats(mut own: Figures, lines: &[Figures], billed: i64) -> Figures {
    let lines: Figures = lines.iter().copied().sum();
    let excess = own.share() + lines.share() + lines.adjusted() - own.rest_of(billed);
    let taken_off = (lines[Paid] - own[Paid]).max(0);
    // A negative adjustment that is repeated too can hide the excess.
    let is_over = excess > 0 || (own[Added] > 0 && own[Added] == lines[Added]);
    let repeats = |own, lines| own == lines && !(1..=taken_off).contains(&own);
    if (is_over || excess < 0) && own.share() > 0 && repeats(own.share(), lines.share()) {
        SHARES.into_iter().for_each(|kind| own[kind] = 0);
        own.states_share = false;
    }
    for kind in [Deductible, Coinsurance, Copay, Owed] {
        if excess < 0 && own[kind] > 0 && repeats(own[kind], lines[kind]) {
            own[kind] = 0;
            own.states_share = own.share() != 0;
        }
    }
    if is_over && repeats(own.adjusted(), lines.adjusted()) {
        ADJUSTMENTS.into_iter().chain([Added]).for_each(|kind| own[kind] = 0);
    }
    own
}
