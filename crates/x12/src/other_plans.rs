//! What the patient's other plans have left of a claim.
//!
//! ```text
//! CLM
//!   SBR      another plan         CAS, AMT*D (paid), AMT*EAF (left to the patient), NM1*PR
//!   LX
//!     SVD    its ruling on a line  CAS, AMT*EAF
//! ```
//!
//! Every amount must be in its place, and is read once, into [`Figures`]. Those are checked against each other
//! before anything is made of them. A plan may leave figures out, but a claim in which they conflict is rejected.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Sum;

use crate::claim::{cents, find, until};
use crate::fault::{Code, Wrong};
use crate::values::scaled;
use crate::{Claim, Fault, Left, LeftOfLine, Remainder, Segment, bundles};

/// The codes of `SBR01`, in the order in which plans pay.
const ORDER: [&str; 11] = ["P", "S", "T", "A", "B", "C", "D", "E", "F", "G", "H"];

/// The reason for an amount that is included in the payment for another service.
const INCLUDED: &str = "97";

/// The reason for what a plan has paid to the patient, and not to the hospital.
const PAID_TO_PATIENT: &str = "100";

/// The reason for what earlier plans have paid or adjusted.
const PRIOR: &str = "23";

/// The reasons for which a `CAS*OA` is a write-off. Its group does not say whose the amount is.
const PRICING: [&str; 5] = ["45", "59", "94", INCLUDED, "253"];

/// The reasons by which a plan says that another is liable, or that it does not cover the patient.
pub const NOT_ITS_OWN: [&str; 10] = ["19", "20", "21", "22", "26", "27", "31", "32", "33", "109"];

struct Plan<'a> {
    /// From its `SBR` on.
    own: &'a [Segment],
    /// The id by which its rulings name it.
    payer: Option<&'a str>,
    /// For each line of the claim, its rulings on that line, each from its `SVD` on.
    lines: Vec<Vec<&'a [Segment]>>,
}

/// What a plan says of a line, or of the claim apart from its lines. Each is a net amount.
#[derive(Clone, Copy, Default)]
struct Figures {
    paid: i64,
    /// What is for a [`PRIOR`] plan.
    prior: i64,
    /// What is [`NOT_ITS_OWN`].
    declined: i64,
    /// Any other adjustment that is not the patient's, and what is [`PAID_TO_PATIENT`].
    contractual: i64,
    /// `CAS*PR`.
    patients: Option<i64>,
    /// That, unless a line has an `AMT*EAF`.
    share: Option<i64>,
    /// What its negative adjustments add to the charge, as on a line that others are bundled into.
    raised: i64,
    /// Whether it has an amount that is [`INCLUDED`] in another line.
    is_included: bool,
}

/// A line, or those that a plan has bundled.
struct Line {
    places: Vec<usize>,
    charge: i64,
    figures: Figures,
}

/// All that a plan which has ruled says.
struct Report<'a> {
    plan: &'a Plan<'a>,
    billed: i64,
    /// It has what the plan has paid in all.
    own: Figures,
    /// The claim's `AMT*EAF`.
    said: Option<i64>,
    lines: Vec<Line>,
}

/// `run` is the claim from its `CLM` on. `None` if no other plan has ruled on it.
pub(crate) fn remainder(claim: &Claim, run: &[Segment]) -> Result<Option<Remainder>, Fault> {
    let plans = plans(run)?;
    // If its own place is not known, it is the first that no other plan has.
    let is_taken = |place: &usize| plans.iter().any(|plan| plan.place() == Some(*place));
    let place = place_of(&claim.responsibility).unwrap_or((0..).take_while(is_taken).count());
    let reports = reports(claim, run, &plans, place)?;
    if let Some(stray) = outside(run).find(|it| is_of_a_ruling(it)) {
        return Err(unexpected(stray, "it must be under its plan's SBR or SVD"));
    }
    let Some(first) = reports.first() else { return Ok(None) };
    let (mut last, mut unpaid, mut shares) = (first.billed, first.billed, Vec::new());
    for report in &reports {
        report.check()?;
        let left = report.left(unpaid)?;
        if report.only_passes_it_on() {
            continue;
        }
        let is_earlier = report.plan.place().is_none_or(|it| it < place);
        if is_earlier {
            last = left;
        }
        let has_paid_or_left = report.own.paid > 0 || left > 0;
        if (is_earlier || has_paid_or_left) && report.leaves_a_part_open() {
            return Err(report.refusal("part of the claim is not this plan's own: give AMT*EAF"));
        }
        // No later plan undoes its write-off, unless it has only turned the claim away.
        if has_paid_or_left {
            (last, unpaid) = (left, (unpaid - report.own.paid).min(left));
            shares.push(report.by_line(left)?);
        }
    }
    let why = "with several earlier plans, none may take an amount for the whole claim off its lines' payments";
    let remainder = Remainder::after(clamped(last.min(unpaid)), &shares);
    remainder.map(Some).ok_or_else(|| unexpected(&run[0], why))
}

/// Of the plans that have ruled, as each must have that comes before `place`.
fn reports<'a>(
    claim: &Claim,
    run: &[Segment],
    plans: &'a [Plan],
    place: usize,
) -> Result<Vec<Report<'a>>, Fault> {
    let unsaid = |at: &Segment| {
        at.fault(
            Code::MissingSegment("AMT"),
            "each plan that has ruled, or comes earlier, must say what it has paid (AMT*D)",
        )
    };
    let mut reports = Vec::<Report>::new();
    for plan in plans {
        let last = reports.last().and_then(|it| it.plan.place());
        match Report::read(plan, claim, run)? {
            Some(_) if plan.place().is_some_and(|it| it == place || Some(it) == last) => {
                return Err(plan.own[0].wrong(1, Wrong::Value, "another plan has this place"));
            }
            Some(report) => reports.push(report),
            None if plan.place().is_some_and(|it| it < place) => return Err(unsaid(&plan.own[0])),
            None if plan.own.iter().any(is_of_a_ruling) => return Err(unsaid(&plan.own[0])),
            None => {}
        }
    }
    let earlier = reports.iter().filter(|it| it.plan.place().is_none_or(|it| it < place));
    if earlier.count() < place { Err(unsaid(&run[0])) } else { Ok(reports) }
}

fn is_of_a_ruling(segment: &Segment) -> bool {
    segment.id() == "CAS" || segment.is("AMT", "EAF")
}

fn unexpected(segment: &Segment, why: &str) -> Fault {
    segment.fault(Code::UnexpectedSegment, why)
}

fn clamped(cents: i64) -> u32 {
    cents.clamp(0, u32::MAX.into()) as u32
}

fn place_of(code: &str) -> Option<usize> {
    ORDER.iter().position(|it| *it == code)
}

/// The parts that begin with an `id`, each up to the next.
fn loops<'a>(segments: &'a [Segment], id: &'a str) -> impl Iterator<Item = &'a [Segment]> {
    segments.chunk_by(move |_, next| next.id() != id).filter(move |part| part[0].id() == id)
}

/// The segments of a claim that are under no other plan.
fn outside(run: &[Segment]) -> impl Iterator<Item = &Segment> {
    let lines = loops(run, "LX").flat_map(|line| until(line, &["SVD"]));
    until(run, &["SBR", "LX"]).iter().chain(lines)
}

/// In the order in which they pay.
fn plans(run: &[Segment]) -> Result<Vec<Plan<'_>>, Fault> {
    let (head, lines) = (until(run, &["LX"]), Vec::from_iter(loops(run, "LX")));
    let mut elsewhere = until(head, &["SBR"]).iter().chain(&run[head.len()..]);
    if let Some(stray) = elsewhere.find(|segment| segment.is("AMT", "D")) {
        return Err(unexpected(stray, "AMT*D must be under its plan's SBR"));
    }
    if let Some(stray) = head.iter().find(|segment| segment.id() == "SVD") {
        return Err(unexpected(stray, "it must be under its line's LX"));
    }
    if let Some(extra) = loops(head, "SBR").nth(ORDER.len()) {
        return Err(unexpected(&extra[0], "there are too many other plans"));
    }
    let plan = |own| {
        let payer = find(own, "NM1", "PR").map(|it| it.element(9));
        Plan { own, payer, lines: vec![Vec::new(); lines.len()] }
    };
    let mut plans = Vec::from_iter(loops(head, "SBR").map(plan));
    for (place, line) in lines.iter().enumerate() {
        for ruling in loops(line, "SVD") {
            let (is_alone, payer) = (plans.len() == 1, Some(ruling[0].element(1)));
            let mut named = plans.iter_mut().filter(|it| is_alone || it.payer == payer);
            let (Some(plan), None) = (named.next(), named.next()) else {
                return Err(ruling[0].wrong(
                    1,
                    Wrong::Value,
                    "it must name one of the other plans",
                ));
            };
            plan.lines[place].push(ruling);
        }
    }
    plans.sort_by_key(|plan| plan.place().unwrap_or(ORDER.len()));
    Ok(plans)
}

/// A correction of an earlier ruling may be negative.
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
        (first, None) => first.map(|segment| cents(segment, 2).map(i64::from)).transpose(),
    }
}

/// Each `CAS`, with each element of it that is the amount of an adjustment.
fn adjustments(segments: &[Segment]) -> impl Iterator<Item = (&Segment, usize)> {
    let all = segments.iter().filter(|segment| segment.id() == "CAS");
    let all = all.flat_map(|segment| (3..=18).step_by(3).map(move |at| (segment, at)));
    all.filter(|(it, at)| !it.element(at - 1).is_empty() || !it.element(*at).is_empty())
}

/// `None` if there is neither.
fn plus(one: Option<i64>, other: Option<i64>) -> Option<i64> {
    one.into_iter().chain(other).reduce(|one, other| one + other)
}

impl Sum for Figures {
    fn sum<I: Iterator<Item = Figures>>(all: I) -> Figures {
        all.fold(Figures::default(), |sum, next| Figures {
            paid: sum.paid + next.paid,
            contractual: sum.contractual + next.contractual,
            prior: sum.prior + next.prior,
            declined: sum.declined + next.declined,
            patients: plus(sum.patients, next.patients),
            share: plus(sum.share, next.share),
            raised: sum.raised + next.raised,
            is_included: sum.is_included || next.is_included,
        })
    }
}

impl Figures {
    /// The one at `element` of a `CAS`.
    fn of_adjustment(segment: &Segment, element: usize) -> Result<Figures, Fault> {
        let (cents, reason) = (signed(segment, element)?, segment.element(element - 1));
        let (raised, is_included) = ((-cents).max(0), reason == INCLUDED);
        let figures = Figures { raised, is_included, ..Figures::default() };
        let unknown = || {
            segment.wrong(element - 1, Wrong::Value, "this reason does not say who owes the amount")
        };
        Ok(match (segment.element(1), reason) {
            (_, "") | ("PR", PRIOR) => return Err(unknown()),
            ("CO" | "PI" | "OA" | "PR", PAID_TO_PATIENT) => {
                Figures { contractual: cents, ..figures }
            }
            ("PR", _) => {
                Figures { patients: Some(cents), share: Some(cents), ..Figures::default() }
            }
            ("PI" | "OA", PRIOR) => Figures { prior: cents, ..figures },
            ("CO" | "PI" | "OA", _) if NOT_ITS_OWN.contains(&reason) => {
                Figures { declined: cents, ..figures }
            }
            ("OA", _) if !PRICING.contains(&reason) => return Err(unknown()),
            ("CO" | "PI" | "OA", _) => Figures { contractual: cents, ..figures },
            _ => return Err(segment.wrong(1, Wrong::Value, "it must be CO, OA, PI or PR")),
        })
    }

    fn of_adjustments(segments: &[Segment]) -> Result<Figures, Fault> {
        adjustments(segments).map(|(segment, at)| Figures::of_adjustment(segment, at)).sum()
    }

    fn of_ruling(ruling: &[Segment]) -> Result<Figures, Fault> {
        let figures = Figures::of_adjustments(ruling)?;
        let share = amount(ruling, "EAF")?.or(figures.share);
        Ok(Figures { paid: signed(&ruling[0], 2)?, share, ..figures })
    }

    /// The adjustments that are not the patient's.
    fn adjusted(&self) -> i64 {
        self.contractual + self.prior + self.declined
    }

    /// As much of that as no `AMT*EAF` can give to the patient. The rest may be another plan's payment, or
    /// be for a service that this one has only turned away.
    fn written_off(&self) -> i64 {
        self.contractual.min(self.adjusted())
    }

    fn has_negative(&self) -> bool {
        self.raised > 0 || self.patients.unwrap_or(0) < 0
    }
}

impl Line {
    fn unpaid(&self) -> i64 {
        self.charge - self.figures.paid
    }

    /// The most that it can leave.
    fn most(&self) -> i64 {
        self.unpaid() - self.figures.written_off()
    }

    /// An `AMT*EAF` may be all that is unpaid, with the write-off still in it.
    fn share(&self) -> Option<i64> {
        self.figures.share.map(|share| share.min(self.most()))
    }

    /// What is wrong with its figures.
    fn conflict(&self) -> Option<&'static str> {
        let figures = self.figures;
        let patients = figures.patients.or(figures.share).unwrap_or(0);
        if figures.paid.min(patients).min(figures.share.unwrap_or(0)) < 0 {
            Some("what this plan has paid or left of the line comes to less than nothing")
        } else if figures.has_negative() && figures.adjusted() + patients != self.unpaid() {
            Some("a line with a negative adjustment must balance")
        } else if figures.patients.unwrap_or(0) > self.most() {
            Some("what this plan has paid and adjusted comes to more than the line")
        } else if figures.patients.is_some() && self.share() > Some(patients + figures.declined) {
            Some("the line's AMT*EAF is more than its CAS*PR")
        } else {
            None
        }
    }
}

impl Plan<'_> {
    fn place(&self) -> Option<usize> {
        place_of(self.own[0].element(1))
    }

    fn has_lines(&self) -> bool {
        self.lines.iter().any(|rulings| !rulings.is_empty())
    }

    /// A line is bundled into the one that its `SVD06` names, if that has been raised by its charge.
    fn lines(&self, claim: &Claim, run: &[Segment]) -> Result<Vec<Line>, Fault> {
        let of_line = |rulings: &Vec<_>| rulings.iter().copied().map(Figures::of_ruling).sum();
        let figures: Vec<Figures> = self.lines.iter().map(of_line).collect::<Result<_, _>>()?;
        let number = |segment: &Segment, element| segment.element(element).parse::<u32>().ok();
        let numbers = loops(run, "LX").enumerate().filter(|(place, _)| figures[*place].raised > 0);
        let raised =
            BTreeMap::from_iter(numbers.filter_map(|(at, line)| Some((number(&line[0], 1)?, at))));
        let rulings = self.lines.iter().enumerate();
        let rulings = rulings.flat_map(|(place, all)| all.iter().map(move |it| (place, &it[0])));
        let named = rulings.filter_map(|(place, it)| Some((place, *raised.get(&number(it, 6)?)?)));
        let mut joined = Vec::from_iter(named);
        joined.extend(self.unnamed(claim, &figures, &joined)?);
        let line = |places: Vec<usize>| Line {
            charge: places.iter().map(|place| i64::from(claim.services[*place].cents)).sum(),
            figures: places.iter().map(|place| figures[*place]).sum(),
            places,
        };
        Ok(bundles(figures.len(), joined).into_iter().map(line).collect())
    }

    /// The lines that are bundled without an `SVD06`, each with the only line that can have its charge.
    fn unnamed(
        &self,
        claim: &Claim,
        figures: &[Figures],
        named: &[(usize, usize)],
    ) -> Result<Vec<(usize, usize)>, Fault> {
        let (raised, others): (Vec<_>, Vec<_>) =
            (0..figures.len()).partition(|at| figures[*at].raised > 0);
        let has_no_name = |at: &usize| self.lines[*at].iter().all(|it| it[0].element(6).is_empty());
        let is_included = |at: &usize| figures[*at].is_included && figures[*at].paid == 0;
        let unnamed = Vec::from_iter(others.into_iter().filter(is_included).filter(has_no_name));
        let charge = |at: &usize| i64::from(claim.services[*at].cents);
        let named = BTreeSet::from_iter(named.iter().filter(|(at, to)| at != to).map(|it| it.0));
        let spare = raised.iter().map(|at| figures[*at].raised).sum::<i64>()
            - named.iter().map(charge).sum::<i64>();
        let included = unnamed.iter().map(charge).sum::<i64>();
        // A negative adjustment of any other size is a rate or an incentive, and they are only packaged.
        let charges = BTreeSet::from_iter(unnamed.iter().map(charge).chain([included]));
        let is_moved = |cents: i64| cents > 0 && charges.contains(&cents);
        let rulings = raised.iter().flat_map(|at| &self.lines[*at]);
        let mut amounts =
            rulings.flat_map(|it| adjustments(it)).flat_map(|(it, at)| signed(it, at));
        match (&raised[..], unnamed.first()) {
            ([only], _) if spare == included => Ok(unnamed.iter().map(|at| (*at, *only)).collect()),
            (_, Some(first))
                if spare > 0 && (is_moved(spare) || amounts.any(|it| is_moved(-it))) =>
            {
                let why = "it must name the line that this one is bundled into";
                Err(self.lines[*first][0][0].wrong(6, Wrong::Value, why))
            }
            _ => Ok(Vec::new()),
        }
    }
}

impl<'a> Report<'a> {
    /// `None` if it has not ruled. `AMT*A8` of the whole bill says that it was not billed, since it would pay nothing.
    fn read(plan: &'a Plan, claim: &Claim, run: &[Segment]) -> Result<Option<Report<'a>>, Fault> {
        let lines = plan.lines(claim, run)?;
        let billed = lines.iter().map(|line| line.charge).sum();
        let by_line = plan.has_lines().then(|| lines.iter().map(|line| line.figures.paid).sum());
        let nothing = amount(plan.own, "A8")?.filter(|cents| *cents == billed).map(|_| 0);
        let Some(paid) = amount(plan.own, "D")?.or(by_line).or(nothing) else { return Ok(None) };
        let own = Figures { paid, ..Figures::of_adjustments(plan.own)? };
        Ok(Some(Report { plan, billed, own, said: amount(plan.own, "EAF")?, lines }))
    }

    fn refusal(&self, why: &str) -> Fault {
        unexpected(&self.plan.own[0], why)
    }

    fn of_lines(&self) -> Figures {
        self.lines.iter().map(|line| Figures { share: line.share(), ..line.figures }).sum()
    }

    /// Of the claim and its lines together.
    fn all(&self) -> Figures {
        Figures { paid: self.own.paid, ..[self.own, self.of_lines()].into_iter().sum() }
    }

    fn unpaid(&self) -> i64 {
        self.billed - self.own.paid
    }

    /// How much more its lines are said to be paid than it has paid.
    fn taken_off(&self) -> i64 {
        if self.plan.has_lines() { self.of_lines().paid - self.own.paid } else { 0 }
    }

    /// As much of that as is left to the patient.
    fn share_taken_off(&self) -> i64 {
        self.own.patients.unwrap_or(0).min(self.taken_off()).max(0)
    }

    /// Whether all that it says is that none of the claim is its own.
    fn only_passes_it_on(&self) -> bool {
        let all = self.all();
        all.paid == 0
            && self.said.or(all.share).is_none()
            && [all.declined, all.adjusted()] == [self.billed; 2]
    }

    /// Whether an amount is not its own, and no `AMT*EAF` says if the patient owes that.
    fn leaves_a_part_open(&self) -> bool {
        let is_open = |line: &Line| {
            let mut rulings = line.places.iter().flat_map(|place| &self.plan.lines[*place]);
            line.figures.declined > 0 && !rulings.any(|it| find(it, "AMT", "EAF").is_some())
        };
        self.said.is_none() && (self.own.declined > 0 || self.lines.iter().any(is_open))
    }

    fn is_balanced(&self) -> bool {
        let all = self.all();
        let shares = [all.patients, all.share, self.said].map(|share| share.unwrap_or(0));
        shares.contains(&(self.unpaid() - all.adjusted()))
    }

    fn check(&self) -> Result<(), Fault> {
        let taken_off = self.share_taken_off();
        for line in &self.lines {
            let mut rulings = line.places.iter().flat_map(|place| &self.plan.lines[*place]);
            let most = line.share().unwrap_or(0) + taken_off.min(line.figures.paid);
            let is_over = self.lines.len() > 1 && most > line.charge;
            let why = "this plan leaves more of the line than its charge: a bundle needs SVD06";
            let why = line.conflict().or(is_over.then_some(why));
            if let Some((why, ruling)) = why.zip(rulings.next()) {
                return Err(unexpected(&ruling[0], why));
            }
        }
        let of_claim = self.own.adjusted().max(0) + self.own.patients.unwrap_or(0).max(0);
        if self.own.has_negative() && (!self.is_balanced() || self.all().share.unwrap_or(0) < 0) {
            Err(self.refusal("a claim with a negative adjustment must balance"))
        } else if self.taken_off() > of_claim {
            Err(self.refusal("this plan's lines show more than it has paid, and no CAS says why"))
        } else if self.taken_off() > 0 && self.own.declined > 0 {
            Err(self.refusal(
                "this plan's lines show a payment, of which it says that a part is not its own",
            ))
        } else {
            Ok(())
        }
    }

    /// What it says that the patient owes. If it does not say, what it leaves unexplained of what
    /// was owed `before`.
    fn left(&self, before: i64) -> Result<i64, Fault> {
        let (all, unpaid) = (self.all(), self.unpaid());
        let of_lines: i64 = self.lines.iter().map(|line| line.figures.written_off()).sum();
        let explained = all.adjusted() + all.patients.unwrap_or(0);
        if explained > unpaid.max(0) {
            let why = "what this plan has paid and adjusted comes to more than the claim";
            return self.left_beside_repeats(of_lines).ok_or_else(|| self.refusal(why));
        }
        let left = self.said.or(all.share).unwrap_or((unpaid - explained).min(before - all.paid));
        let left = left.min(unpaid - self.own.written_off() - of_lines);
        let open = self.lines.iter().filter(|it| self.plan.has_lines() && it.share().is_none());
        let room: i64 = open.map(|it| (it.unpaid() - it.figures.adjusted()).max(0)).sum();
        // A plan that has paid nothing and gives no share may have passed the whole claim on.
        let most = all.share.map(|it| it + room).or((all.paid > 0).then_some(unpaid - explained));
        // What it puts down to earlier plans has been paid by someone else, if they have taken nothing off the bill.
        let is_paid_elsewhere = before == self.billed && self.leaves_prior(left);
        if is_paid_elsewhere || most.is_some_and(|most| left > most + all.declined) {
            return Err(self.refusal("this plan's AMT*EAF is more than its other figures leave"));
        }
        Ok(left)
    }

    /// Whether so much can be `left` only with some of what it puts down to earlier plans.
    fn leaves_prior(&self, left: i64) -> bool {
        let all = self.all();
        left > self.unpaid() - all.adjusted() + all.declined
    }

    /// Its `AMT*EAF`, if its figures fit the bill without those that are for other plans, and with those that the
    /// claim repeats of its lines taken once. Its lines have `written_off` so much.
    fn left_beside_repeats(&self, written_off: i64) -> Option<i64> {
        let once = |own, of_lines| if own == of_lines { own } else { own + of_lines };
        let most = self.unpaid() - once(self.own.written_off(), written_off);
        let [own, of_lines] = [self.own, self.of_lines()].map(|it| it.patients.unwrap_or(0));
        let patients = self.all().patients.map(|_| once(own, of_lines));
        let is_net = |said: &i64| *said < self.unpaid() || *said <= most;
        let said = self.said.filter(is_net).filter(|it| patients.is_none_or(|all| *it <= all))?;
        (patients.unwrap_or(0) <= most).then_some(said.min(most))
    }

    /// Which lines it has `left` so much of.
    fn by_line(&self, left: i64) -> Result<Left, Fault> {
        if self.taken_off() < 0 && self.plan.lines.iter().any(Vec::is_empty) {
            let why = "this plan has ruled on only some lines, and has paid more than they show";
            return Err(self.refusal(why));
        }
        // What it leaves may include lines that it has only turned away, if the others cannot account for that.
        let leaves_more = left > self.unpaid() - self.all().adjusted();
        let leaves_prior = self.leaves_prior(left);
        let of_line = |line: &Line| {
            let figures = line.figures;
            let is_turned_away = leaves_prior && figures.paid == 0 && figures.contractual == 0;
            let unexplained = clamped(if is_turned_away {
                line.most()
            } else if leaves_more {
                line.unpaid() - figures.adjusted() + figures.declined
            } else {
                line.unpaid() - figures.adjusted()
            });
            let (places, paid) = (line.places.clone(), clamped(figures.paid));
            LeftOfLine { places, paid, unexplained, share: line.share().map(clamped) }
        };
        let lines = Vec::from_iter(self.lines.iter().map(of_line));
        if self.may_repeat_shares(left, &lines) {
            return Err(self.refusal("its CAS*PR may only repeat its lines' shares: give AMT*EAF"));
        }
        let taken_off = clamped(self.share_taken_off());
        Ok(Left { paid: clamped(self.own.paid), cents: clamped(left), taken_off, lines })
    }

    /// Whether the claim's `CAS*PR` is the sum of its lines' shares, and nothing shows that it is owed beside them.
    fn may_repeat_shares(&self, left: i64, lines: &[LeftOfLine]) -> bool {
        let open = lines.iter().filter(|line| line.share.is_none());
        let room: i64 = open.map(|line| i64::from(line.unexplained)).sum();
        let own = self.own.patients.unwrap_or(0);
        self.of_lines().share == Some(own)
            && self.said.is_none()
            && own > room + self.taken_off().max(0)
            && left > own
            && self.unpaid() != self.all().adjusted() + 2 * own
    }
}
