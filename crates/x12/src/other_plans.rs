//! What the patient's other plans have left of a claim.
//!
//! ```text
//! CLM
//!   SBR      another plan         CAS, AMT*D (paid), AMT*EAF (left to the patient), NM1*PR
//!   LX
//!     SVD    its ruling on a line  CAS, AMT*EAF
//! ```

use crate::claim::{cents, find, until};
use crate::fault::{Code, Wrong};
use crate::values::scaled;
use crate::{Claim, Fault, Left, LeftOfLine, Remainder, Segment, Service};

/// The codes of `SBR01`, in the order in which plans pay.
const ORDER: [&str; 11] = ["P", "S", "T", "A", "B", "C", "D", "E", "F", "G", "H"];

struct Plan<'a> {
    /// From its `SBR` on.
    own: &'a [Segment],
    /// The id by which its rulings name it.
    payer: Option<&'a str>,
    /// For each line of the claim, its rulings on that line, each from its `SVD` on.
    lines: Vec<Vec<&'a [Segment]>>,
}

/// `run` is the claim from its `CLM` on. `None` if no other plan has ruled on it.
pub(crate) fn remainder(claim: &Claim, run: &[Segment]) -> Result<Option<Remainder>, Fault> {
    let billed: i64 = claim.services.iter().map(|service| i64::from(service.cents)).sum();
    let place = place_of(&claim.responsibility).unwrap_or(0);
    let unsaid = |at: &Segment| {
        at.fault(Code::MissingSegment("AMT"), "each earlier plan must say what it has paid (AMT*D)")
    };
    let (mut left, mut unpaid, mut ruled, mut shares) = (billed, billed, 0, Vec::new());
    for plan in plans(run)? {
        match plan.paid()? {
            Some(paid) => {
                (left, unpaid) = (plan.left(billed, unpaid, paid)?, unpaid - paid);
                // No later plan undoes its write-off, unless it has only turned the claim away.
                if paid > 0 || left > 0 {
                    unpaid = unpaid.min(left);
                    shares.push(plan.by_line(claim, paid, left)?);
                }
                ruled += 1;
            }
            None if plan.place() < place => return Err(unsaid(&plan.own[0])),
            None => {}
        }
    }
    if ruled < place {
        return Err(unsaid(&run[0]));
    }
    let why = "with several earlier plans, none may take a share of the whole claim off its lines' payments";
    let remainder = Remainder::after(clamped(left.min(unpaid)), &shares);
    let remainder = remainder.ok_or_else(|| run[0].fault(Code::UnexpectedSegment, why))?;
    Ok((ruled > 0).then_some(remainder))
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

/// In the order in which they pay.
fn plans(run: &[Segment]) -> Result<Vec<Plan<'_>>, Fault> {
    let (head, lines) = (until(run, &["LX"]), Vec::from_iter(loops(run, "LX")));
    let mut outside = until(head, &["SBR"]).iter().chain(&run[head.len()..]);
    if let Some(stray) = outside.find(|segment| segment.is("AMT", "D")) {
        return Err(stray.fault(Code::UnexpectedSegment, "AMT*D must be under its plan's SBR"));
    }
    if let Some(extra) = loops(head, "SBR").nth(ORDER.len()) {
        return Err(extra[0].fault(Code::UnexpectedSegment, "there are too many other plans"));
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
    plans.sort_by_key(Plan::place);
    Ok(plans)
}

/// A correction of an earlier ruling may be negative.
fn signed(segment: &Segment, element: usize) -> Result<i64, Fault> {
    match segment.element(element).strip_prefix('-').and_then(|size| scaled(size, 2)) {
        Some(size) => Ok(-i64::from(size)),
        None => cents(segment, element).map(i64::from),
    }
}

/// `None` if there are no amounts.
fn total(amounts: impl Iterator<Item = Result<Option<i64>, Fault>>) -> Result<Option<i64>, Fault> {
    amounts
        .filter_map(Result::transpose)
        .try_fold(None, |sum, next| Ok(Some(sum.unwrap_or(0) + next?)))
}

fn amount(segments: &[Segment], qualifier: &str) -> Result<Option<i64>, Fault> {
    let found = segments.iter().filter(|segment| segment.is("AMT", qualifier));
    total(found.map(|segment| Ok(Some(cents(segment, 2)?.into()))))
}

/// The sum of the adjustments in one group, or in all.
fn adjusted(segments: &[Segment], group: Option<&str>) -> Result<Option<i64>, Fault> {
    let is_wanted =
        |it: &&Segment| it.id() == "CAS" && group.is_none_or(|group| it.element(1) == group);
    let elements = segments
        .iter()
        .filter(is_wanted)
        .flat_map(|it| (3..=18).step_by(3).map(move |at| (it, at)));
    total(
        elements
            .filter(|(it, at)| !it.element(*at).is_empty())
            .map(|(it, at)| signed(it, at).map(Some)),
    )
}

fn paid_by<'a>(rulings: impl Iterator<Item = &'a [Segment]>) -> Result<Option<i64>, Fault> {
    total(rulings.map(|ruling| signed(&ruling[0], 2).map(Some)))
}

/// What a plan's rulings on one line leave to the patient, if they say.
fn share_of(line: &[&[Segment]]) -> Result<Option<i64>, Fault> {
    total(line.iter().map(|ruling| Ok(amount(ruling, "EAF")?.or(adjusted(ruling, Some("PR"))?))))
}

impl Plan<'_> {
    fn place(&self) -> usize {
        place_of(self.own[0].element(1)).unwrap_or(ORDER.len())
    }

    fn rulings(&self) -> impl Iterator<Item = &[Segment]> {
        self.lines.iter().flatten().copied()
    }

    /// `None` if it has not ruled. `AMT*A8` says that it was not billed, since it would pay nothing.
    fn paid(&self) -> Result<Option<i64>, Fault> {
        let by_line = paid_by(self.rulings())?;
        let nothing = find(self.own, "AMT", "A8").map(|_| 0);
        Ok(amount(self.own, "D")?.or(by_line.map(|paid| paid.max(0))).or(nothing))
    }

    /// The sum of its adjustments in one group, or in all, of the claim and of its lines.
    fn adjusted(&self, group: Option<&str>) -> Result<Option<i64>, Fault> {
        total(self.rulings().chain([self.own]).map(|part| adjusted(part, group)))
    }

    /// Which lines it has `left` so much of, having `paid` so much in all.
    fn by_line(&self, claim: &Claim, paid: i64, left: i64) -> Result<Left, Fault> {
        let taken_off = paid_by(self.rulings())?.unwrap_or(paid) - paid;
        if taken_off < 0 && self.lines.iter().any(Vec::is_empty) {
            let why = "this plan has ruled on only some lines, and has paid more than they show";
            return Err(self.own[0].fault(Code::UnexpectedSegment, why));
        }
        // What it leaves may include lines that it has only turned away, if the others cannot account for that.
        let others = self.adjusted(None)?.unwrap_or(0) - self.adjusted(Some("PR"))?.unwrap_or(0);
        let billed: i64 = claim.services.iter().map(|service| i64::from(service.cents)).sum();
        let leaves_more = left > billed - paid - others;
        let of_line = |(place, service): (usize, &Service)| {
            let line = self.lines.get(place).map_or(&[][..], Vec::as_slice);
            let paid = paid_by(line.iter().copied())?.unwrap_or(0);
            let [all, contractual, patients] = [None, Some("CO"), Some("PR")].map(|group| {
                total(line.iter().map(|it| adjusted(it, group))).map(|it| it.unwrap_or(0))
            });
            let (contractual, others) = (contractual?, all? - patients?);
            let less = |adjustments| clamped(i64::from(service.cents) - paid - adjustments);
            // A line that others are bundled into has their charges as a negative adjustment.
            let most = less(contractual.min(others));
            let is_turned_away = leaves_more && paid == 0 && contractual == 0;
            let unexplained = if is_turned_away { most } else { less(others) };
            let share = share_of(line)?.map(|share| clamped(share).min(most));
            Ok(LeftOfLine { paid: clamped(paid), unexplained, share })
        };
        let lines = claim.services.iter().enumerate().map(of_line).collect::<Result<_, _>>()?;
        let taken_off = clamped(adjusted(self.own, Some("PR"))?.unwrap_or(0).min(taken_off));
        Ok(Left { paid: clamped(paid), cents: clamped(left), taken_off, recoded: 0, lines })
    }

    /// What it says that the patient owes. If it does not say, what it leaves unexplained of what
    /// was owed `before`.
    fn left(&self, billed: i64, before: i64, paid: i64) -> Result<i64, Fault> {
        let (said, all) = (amount(self.own, "EAF")?, self.adjusted(None)?);
        let unexplained = billed - paid - all.unwrap_or(0);
        if all.is_some() && unexplained < 0 {
            let why = "what this plan has paid and adjusted comes to more than the claim";
            return said.ok_or_else(|| self.own[0].fault(Code::UnexpectedSegment, why));
        }
        let lines = self.lines.iter().map(|line| share_of(line));
        let share = total(lines.chain([adjusted(self.own, Some("PR"))]))?;
        let left = said.or(share).unwrap_or(unexplained.min(before - paid));
        if paid == 0 && share.is_none() {
            // It may only have turned the claim away, which writes nothing off.
            return Ok(left);
        }
        // An `AMT*EAF` may be all that is unpaid, with the write-off still in it.
        Ok(left.min(billed - paid - self.adjusted(Some("CO"))?.unwrap_or(0)))
    }
}
