//! What one plan's [`Report`] leaves to the patient.
//!
//! Only what a plan says that the patient owes is left. Nothing is inferred from what it has not paid: an amount
//! that is in doubt adds nothing, and is told.

use crate::Kind::*;
use crate::remainder::{Allowance, Budget};
use crate::{Figures, Report, bundles};

/// A line, or those that a plan has priced as one.
pub(crate) struct Line {
    pub places: Vec<usize>,
    charge: i64,
    pub figures: Figures,
    /// What the patient owes, if anyone says.
    share: Option<i64>,
    /// Whether that is what the hospital asks.
    is_asked: bool,
}

impl Line {
    fn rest(&self) -> i64 {
        self.figures.rest_of(self.charge)
    }
}

/// A report, laid against the charges of its claim.
pub(crate) struct Ruling<'a> {
    pub report: &'a Report,
    pub lines: Vec<Line>,
    /// Of the claim and its lines together.
    pub all: Figures,
    /// How much more its lines are said to be paid than it has paid.
    pub taken_off: i64,
    /// What the hospital asks for the claim, if the plan's figures have room for that.
    asked: Option<i64>,
}

/// The line that has the price of those that are only said to be included in another: the one that has been raised
/// by just their charges, or is priced above its own.
fn packaged(charges: &[i64], lines: &[Figures]) -> Vec<(usize, usize)> {
    let is_included = |place: &usize| lines[*place].is_paid_elsewhere();
    let (included, others): (Vec<_>, Vec<_>) = (0..lines.len()).partition(is_included);
    let moved: i64 = included.iter().map(|place| charges[*place]).sum();
    let has_price = |at: &usize| {
        lines[*at][Added] == moved || lines[*at][Paid] + lines[*at].share() > charges[*at]
    };
    let all = Vec::from_iter(others.into_iter().filter(has_price));
    let Some(first) = all.first().filter(|_| moved > 0) else { return Vec::new() };
    all.iter().chain(&included).map(|place| (*first, *place)).collect()
}

impl<'a> Ruling<'a> {
    pub fn new(charges: &[i64], report: &'a Report) -> Ruling<'a> {
        let (own, of_lines) = (report.own, report.lines.iter().copied().sum::<Figures>());
        let mut all: Figures = [own, of_lines].into_iter().sum();
        all[Paid] = own[Paid];
        // If its adjustments of the whole claim make that balance, no line need balance by itself.
        let is_priced_whole = own.adjusted() != 0
            && of_lines[Paid] == own[Paid]
            && all.rest_of(charges.iter().sum()) == all.share();
        let line = |places: Vec<usize>| {
            let charge = places.iter().map(|place| charges[*place]).sum();
            let parts = places.iter().map(|place| report.lines[*place]);
            let mut figures: Figures = parts.clone().sum();
            // What is asked for one line of a bundle does not lower another's share.
            figures.asked =
                figures.asked.map(|_| parts.filter_map(|it| it.asked.or(it.stated_share())).sum());
            if is_priced_whole {
                figures[Added] += (figures.share() - figures.rest_of(charge)).max(0);
            }
            // What is asked for can add only what is declined or unbound.
            let rest = figures.rest_of(charge);
            let stated = figures.stated_share().map(|share| share.min(rest));
            let most = stated.unwrap_or(rest) + figures[Declined] + figures[Unbound];
            let asked = figures.asked.filter(|asked| *asked <= most);
            let share = asked.or(stated).map(|share| share.max(0));
            Line { places, charge, figures, share, is_asked: asked.is_some() }
        };
        let joined = if report.joined.is_empty() {
            packaged(charges, &report.lines)
        } else {
            report.joined.clone()
        };
        let lines = bundles(charges.len(), joined).into_iter().map(line).collect();
        let taken_off = (of_lines[Paid] - own[Paid]).max(0);
        let ruling = Ruling { report, lines, all, taken_off, asked: None };
        Ruling { asked: own.asked.filter(|asked| *asked <= ruling.most() + all[Unbound]), ..ruling }
    }

    fn billed(&self) -> i64 {
        self.lines.iter().map(|line| line.charge).sum()
    }

    fn rest(&self) -> i64 {
        self.all.rest_of(self.billed())
    }

    fn states_a_share(&self) -> bool {
        self.all.states_share || self.asked.is_some() || self.open().count() < self.lines.len()
    }

    /// Whether all that it says is that the claim is for another plan to cover.
    pub fn passes_it_on(&self) -> bool {
        let all = self.all;
        all[Declined] > 0
            && all.asked.is_none()
            && [all[Paid], all.share(), self.rest(), all.adjusted() - all[Prior] - all[Declined]]
                == [0; 4]
    }

    /// Whether it has done more than turn the claim away.
    pub fn has_priced(&self) -> bool {
        self.all[Paid] > 0
            || self.all.cost_sharing() > 0
            || self.all.adjusted() > self.all[Declined] + self.all[Prior]
    }

    pub fn has_written_all_off(&self) -> bool {
        [self.all[Paid], self.all[Sent], self.all.share(), self.unexplained()] == [0; 4]
            && !self.is_contradictory()
    }

    fn of_lines(&self) -> i64 {
        self.lines.iter().filter_map(|line| line.share).sum()
    }

    /// The lines for which no one gives a share.
    fn open(&self) -> impl Iterator<Item = &Line> {
        self.lines.iter().filter(|line| line.share.is_none())
    }

    /// As much of what has been taken off its lines' payments as can be the patient's share.
    fn moved(&self) -> i64 {
        let own = self.report.own;
        own.stated_share().unwrap_or(self.taken_off - own.adjusted()).clamp(0, self.taken_off)
    }

    /// The most that its figures can leave, without what is unbound.
    fn most(&self) -> i64 {
        let open = self.open().map(|line| line.rest().max(0)).sum::<i64>() + self.moved();
        // A share that has only come off the lines' payments says nothing of the open lines.
        let own =
            self.report.own.stated_share().filter(|share| !(1..=self.taken_off).contains(share));
        (self.of_lines() + own.unwrap_or(open)).min(self.rest()) + self.all[Declined]
    }

    /// What it leaves in all. What it has declined is left too if a later plan `is_priced`, and so has taken that on.
    pub fn left(&self, is_priced: bool) -> i64 {
        let is_taken_on = (is_priced && self.all.asked.is_none()) || self.passes_it_on();
        let declined = if is_taken_on { self.all[Declined] } else { 0 };
        let stated = self.of_lines() + self.report.own.share() + declined;
        self.asked
            .unwrap_or(stated)
            .min(self.rest() + self.all[Declined] + self.all[Unbound])
            .max(0)
    }

    fn is_contradictory(&self) -> bool {
        self.report.is_contradictory
            || !(0..=self.rest()).contains(&self.all.share())
            || self.lines.iter().any(|line| !(0..=line.rest()).contains(&line.figures.share()))
            // Only a balance shows that a spending account's payment is in the plan's, and not yet off the share.
            || (self.all[Prepaid] > 0 && self.unexplained() > 0)
            || (self.taken_off > 0 && self.report.own[Declined] > 0 && !self.states_a_share())
            || self.all.asked.is_some_and(|asked| asked < 0)
    }

    /// What it has not accounted for, where the hospital does not say what is owed either.
    fn unexplained(&self) -> i64 {
        let asked = self.lines.iter().filter(|it| it.is_asked);
        let answered: i64 = asked.map(|line| line.rest() - line.figures.share()).sum();
        let rest = self.rest() - self.all.share() - self.all[Unpriced] - answered;
        if self.asked.is_some() { 0 } else { rest.max(0) }
    }

    /// Each with whether it is only an aside to a share that the plan states, and so leaves nothing to guess.
    pub fn doubts(&self, left: i64) -> impl Iterator<Item = (String, bool)> {
        let share = self.all.share();
        let asked = self.report.own.asked.or(self.all.asked);
        // Medicare takes 2% off each line's payment, and a response need not say so.
        let is_sequestered = self.unexplained() <= self.all[Paid] / 49 + self.lines.len() as i64;
        let all = [
            (
                self.unexplained(),
                "is neither paid, adjusted nor left to the patient",
                is_sequestered,
            ),
            (self.all[Doubtful], "is adjusted for a reason that does not say who owes it", true),
            (
                self.all[Declined] - (left - share).max(0),
                "is said to be for another plan to cover",
                true,
            ),
            (asked.map_or(0, |it| it - left), "is asked for beyond what it has left", false),
            (asked.map_or(0, |_| share - left), "of the patient's share is not asked for", false),
        ];
        all.into_iter().filter_map(move |(cents, what, is_aside)| {
            Some((doubt(cents, what)?, is_aside && share > 0))
        })
    }

    /// What it has put down to the earlier plans, though they `paid` less than that, and left it `owed` by the patient.
    ///
    /// Reason 23 rightly gives their payments, with or without their write-offs. A share that is stated settles it too.
    pub fn unclaimed(&self, paid: i64, owed: i64, left: i64) -> Option<String> {
        let gone = owed - self.all[Paid] - self.all[Sent] - left;
        let beyond = self.all[Prior] - paid;
        let is_exact = self.all[Prior] + owed == self.billed();
        let what = "is put down to earlier plans, which had left it to the patient";
        doubt(gone.min(beyond), what).filter(|_| !is_exact && !self.states_a_share())
    }

    /// Why nothing can be made of it.
    pub fn flaw(&self, left: i64) -> Option<&'static str> {
        let is_open =
            self.unexplained() > 0 || (!self.states_a_share() && self.doubts(left).count() > 0);
        if self.is_contradictory() {
            Some("its figures contradict each other, or come to more than was billed")
        } else if is_open && left == 0 {
            Some("it does not say what the patient owes, or what became of the rest of the bill")
        } else {
            None
        }
    }

    /// As much of what it has `left` of no one line as is for services that it does not cover.
    pub fn uncovered(&self, left: i64) -> i64 {
        let (own, pool) = (self.report.own, left - self.of_lines());
        // What is asked beyond a share that the plan states is what it has declined, or left unbound.
        let unpaid = if own.states_share { self.all[Declined] + self.all[Unbound] } else { 0 };
        (own[Owed] + (pool - own.share()).min(unpaid).max(0)).min(pool).max(0)
    }

    /// As much of what it has `left` of no one line as has no reason.
    pub fn unnamed(&self, left: i64) -> i64 {
        (left - self.of_lines() - self.report.own.cost_sharing() - self.uncovered(left)).max(0)
    }

    pub fn budget(&self, left: i64) -> Budget {
        let pool = (left - self.of_lines()).max(0);
        let takes_unbound = left > self.most();
        let unbound = |it: &Line| if takes_unbound { it.figures[Unbound] } else { 0 };
        let rest = |it: &Line| {
            (it.rest() + it.figures[Declined] + unbound(it) - it.share.unwrap_or(0)).max(0)
        };
        let own = self.report.own;
        let moved = (self.moved() + own.asked.map_or(0, |_| own[Declined])).min(self.taken_off);
        // What is of no one line goes to the lines that have no share, then to the others, and last beyond their prices.
        let priced = |it: &Line| (rest(it) - it.figures[Unpriced]).max(0);
        let open = |it: &Line| it.share.map_or(priced(it), |_| 0);
        let unmoved = (pool - moved).max(0);
        let spare = (unmoved - self.lines.iter().map(open).sum::<i64>()).max(0);
        let beyond = (unmoved - self.lines.iter().map(priced).sum::<i64>()).max(0);
        // What has come off the lines' payments goes back to them, even if it is more than they were.
        let paid = |it: &Line| it.figures[Paid].max(0);
        let unpaid = (moved - self.lines.iter().map(paid).sum::<i64>()).max(0);
        let (mut lines, mut line_at) = (Vec::new(), vec![0; self.report.lines.len()]);
        let mut above = 0;
        for line in &self.lines {
            let unshared =
                rest(line).min(priced(line) + beyond).min(open(line) + spare).min(unmoved);
            let has_returned = paid(line) > 0 || unpaid == moved;
            let room = unshared + if has_returned { moved.min(paid(line) + unpaid) } else { 0 };
            let share = line.share.unwrap_or(0);
            let own = share.min(line.charge);
            above += (share + room - line.charge).max(0);
            line.places.iter().for_each(|place| line_at[*place] = lines.len());
            lines.push(Allowance { own, room: room.min(line.charge - own) });
        }
        // What those lines' charges cannot hold is owed all the same, and goes to any line.
        let pool = pool + self.of_lines() - lines.iter().map(|it| it.own).sum::<i64>();
        let unplaced = (pool - lines.iter().map(|it| it.room).sum::<i64>()).clamp(0, above);
        lines.iter_mut().for_each(|it| it.room += unplaced);
        Budget { lines, line_at, pool }
    }
}

pub(crate) fn doubt(cents: i64, what: &str) -> Option<String> {
    (cents > 0).then(|| format!("${}.{:02} {what}", cents / 100, cents % 100))
}
