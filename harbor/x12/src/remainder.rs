//! What is left to the patient of each line of a claim, whether an 837, a FHIR Claim or the claim's own fields say so.
//!
//! Each plan leaves a budget, out of which every later plan's payment comes. What is left is the least of them.

use std::cmp::Reverse;

use crate::Kind::{Owed, Paid, Sent};
use crate::Report;
use crate::ruling::{Line, Ruling, doubt};

/// What one plan has left.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Budget {
    pub lines: Vec<Allowance>,
    /// Which of those each place in the claim has.
    pub line_at: Vec<usize>,
    /// What is of no one line.
    pub pool: i64,
}

/// What is left of a line, and the most that it can have of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Allowance {
    pub own: i64,
    pub room: i64,
}

impl Budget {
    fn left_of(&self, place: usize) -> i64 {
        let Allowance { own, room } = self.lines[self.line_at[place]];
        own + room.min(self.pool)
    }

    fn is_bundled(&self, place: usize) -> bool {
        self.line_at.iter().filter(|it| **it == self.line_at[place]).count() > 1
    }

    /// Returns what the line has no room for.
    fn spend(&mut self, place: usize, wanted: i64) -> i64 {
        let cents = wanted.clamp(0, self.left_of(place));
        let Allowance { own, room } = &mut self.lines[self.line_at[place]];
        let pooled = (cents - *own).max(0);
        (*own, *room, self.pool) = (*own - (cents - pooled), *room - pooled, self.pool - pooled);
        wanted - cents
    }
}

/// What a claim says of one earlier plan's ruling, in cents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stated {
    pub paid: Option<i64>,
    /// The patient's share, and what is left. The hospital may ask for less than that share.
    pub share: i64,
    pub left: i64,
    /// As much of that as is left of each line alone.
    pub lines: Vec<i64>,
}

impl Stated {
    fn of(ruling: &Ruling) -> Stated {
        let (all, left) = (ruling.all, ruling.left(false));
        let budget = ruling.budget(left);
        let own = |at| if budget.is_bundled(at) { 0 } else { budget.lines[budget.line_at[at]].own };
        let lines = (0..budget.line_at.len()).map(own).collect();
        Stated { paid: Some(all[Paid] + all[Sent]), share: all.share(), left, lines }
    }
}

/// What the patient still owes after the earlier plans.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remainder {
    cents: i64,
    /// What it is made from, in the order in which the plans pay.
    pub plans: Vec<Stated>,
    /// What they have paid in all.
    pub(crate) paid: i64,
    /// The charges, and then one for each plan, out of which every later plan's payment has come.
    budgets: Vec<Budget>,
    /// Whether each line is said to be included in another, and so is the last to draw on a pool.
    included: Vec<bool>,
    /// As much of it as is for a service that a plan does not cover, and has not named.
    unplaced: i64,
    /// As much of it as has neither a line nor a reason, and so may be that too.
    unnamed: i64,
    /// What none of them covers of each line.
    uncovered: Vec<i64>,
    /// What a person should look at. None of it is counted as left.
    pub doubts: Vec<String>,
    /// Those of them that are beside a share which the plan states. What is left does not rest on them.
    pub asides: Vec<String>,
    /// The one of those for which the claim should not be submitted.
    pub flaw: Option<String>,
}

impl Remainder {
    /// Of a claim with these `charges`. The `reports` are in the order in which their plans pay.
    pub fn after(charges: &[u32], reports: &[Report]) -> Remainder {
        let charges = Vec::from_iter(charges.iter().copied().map(i64::from));
        let rulings = Vec::from_iter(reports.iter().map(|it| Ruling::new(&charges, it)));
        let lines = charges.iter().map(|own| Allowance { own: *own, room: 0 }).collect();
        let included = vec![false; charges.len()];
        let budgets = vec![Budget { lines, line_at: (0..charges.len()).collect(), pool: 0 }];
        let paid = |by: &[Ruling]| by.iter().map(|it| it.all[Paid] + it.all[Sent]).sum();
        let mut all = Remainder {
            cents: charges.iter().sum(),
            plans: rulings.iter().map(Stated::of).collect(),
            paid: paid(&rulings),
            budgets,
            included,
            unplaced: 0,
            unnamed: 0,
            uncovered: charges.clone(),
            doubts: vec![],
            asides: vec![],
            flaw: None,
        };
        for (turn, ruling) in rulings.iter().enumerate() {
            let is_priced = rulings[turn + 1..].iter().any(Ruling::has_priced);
            let left = ruling.left(is_priced);
            // One that has only turned the claim away is passed over, if a later one has priced it all the same.
            if left == 0 && is_priced && ruling.has_written_all_off() {
                continue;
            }
            let of_plan = |what: &str| format!("plan {}: {what}", turn + 1);
            let flaw = ruling.flaw(left).map(of_plan);
            all.doubts.extend(flaw.clone());
            for (doubt, is_aside) in ruling.doubts(left) {
                all.doubts.push(of_plan(&doubt));
                all.asides.extend(is_aside.then(|| of_plan(&doubt)));
            }
            if all.budgets.len() > 1 {
                let owed = all.cents.min(rulings[turn - 1].left(false));
                let unclaimed = ruling.unclaimed(paid(&rulings[..turn]), owed, left);
                all.doubts.extend(unclaimed.map(|it| of_plan(&it)));
            }
            all.flaw = all.flaw.or(flaw);
            all.add(ruling, left);
        }
        let said = rulings.last().filter(|it| !it.passes_it_on()).map_or(0, |it| it.left(false));
        let what =
            "of the patient's share is more than the lines charge, or than a plan before had left";
        all.doubts.extend(doubt(said - all.cents, what));
        all
    }

    /// Takes the next plan's payments off what was owed, and holds the rest to what it has `left`.
    fn add(&mut self, ruling: &Ruling, left: i64) {
        // The first plan's payments do not come off the charges, since its rate may be above them.
        let (owed, earlier) = (self.cents, &mut self.budgets[1..]);
        if !earlier.is_empty() {
            self.cents -= (ruling.all[Paid] + ruling.all[Sent]).max(0);
        }
        for budget in earlier {
            for Line { places, figures, .. } in &ruling.lines {
                let paid = figures[Paid] + figures[Sent] - ruling.taken_off;
                places.iter().fold(paid, |rest, place| budget.spend(*place, rest));
            }
        }
        self.budgets.push(ruling.budget(left));
        self.included = ruling.report.lines.iter().map(|line| line.is_included).collect();
        for (least, line) in self.uncovered.iter_mut().zip(&ruling.report.lines) {
            *least = line[Owed].clamp(0, *least);
        }
        self.cents = self.cents.clamp(0, left);
        // A plan that covers none of what was owed does not tell one service from another.
        let unplaced = Some(ruling.uncovered(left)).filter(|it| *it < owed).unwrap_or(0);
        self.unplaced = unplaced.max(self.unplaced - (owed - self.cents));
        let unnamed = Some(ruling.unnamed(left)).filter(|it| *it < owed).unwrap_or(0);
        self.unnamed = unnamed.max(self.unnamed - (owed - self.cents));
        // What no line can take is left of none.
        self.cents = self.by_line(&vec![0; self.included.len()]).into_iter().map(i64::from).sum();
    }

    /// What is left in all.
    pub fn cents(&self) -> u32 {
        self.cents.try_into().unwrap_or(u32::MAX)
    }

    /// The most that can be left of the line at `place`. It has that much if no other takes what they share.
    pub fn most_of(&self, place: usize) -> u32 {
        self.budgets.iter().map(|budget| budget.left_of(place)).fold(self.cents, i64::min) as u32
    }

    /// Holds it to what a claim states as `left` of each line, and `in_all`.
    pub fn within(mut self, left: &[u32], in_all: u32) -> Remainder {
        let charges = self.budgets[0].lines.iter_mut().zip(left);
        charges.for_each(|(line, left)| line.own = line.own.min((*left).into()));
        Remainder { cents: self.cents.min(in_all.into()), ..self }
    }

    /// Takes what is still owed of the line at `place`, up to the `most` that is wanted.
    pub fn take(&mut self, place: usize, most: u32) -> u32 {
        let owed = i64::from(self.most_of(place).min(most));
        self.budgets.iter_mut().for_each(|budget| _ = budget.spend(place, owed));
        self.cents -= owed;
        owed as u32
    }

    /// What is left of each line. What is of no one line goes first where most is `allowed`, so that it can be paid.
    pub fn by_line(&self, allowed: &[u32]) -> Vec<u32> {
        let (mut rest, mut left) = (self.clone(), vec![0; self.included.len()]);
        let mut order = Vec::from_iter(0..left.len());
        order.sort_by_key(|place| (self.included[*place], Reverse(allowed[*place])));
        order.iter().for_each(|place| left[*place] = rest.take(*place, allowed[*place]));
        order.iter().for_each(|place| left[*place] += rest.take(*place, u32::MAX));
        left
    }

    /// The same, but what a plan has not covered, of no one line, goes first where least of it would be paid. It is
    /// for one service or another, and so cannot move to a line that is covered as a deductible can.
    pub fn surely_by_line(&self, allowed: &[u32]) -> Vec<u32> {
        let (mut rest, mut left) = (self.clone(), vec![0; self.included.len()]);
        let mut unplaced = self.unplaced;
        while unplaced > 0 {
            let parts = (0..left.len()).filter(|place| left[*place] == 0).filter_map(|place| {
                let (own, most) = (rest.own_of(place), i64::from(rest.most_of(place)));
                let part = (most - own).min(unplaced);
                let unpaid = own + part - own.max(allowed[place].into());
                (unpaid > 0).then(|| ((unpaid << 20) / part, part, own, place))
            });
            let Some((_, part, own, place)) = parts.max() else { break };
            // What a bundle has of its own is for all its lines.
            let own = if self.budgets.iter().any(|it| it.is_bundled(place)) { 0 } else { own };
            left[place] += rest.take(place, (own + part) as u32);
            unplaced -= part;
        }
        let unused = allowed.iter().zip(&left).map(|(allowed, left)| allowed.saturating_sub(*left));
        rest.by_line(&Vec::from_iter(unused))
            .iter()
            .zip(left)
            .map(|(more, left)| left + more)
            .collect()
    }

    /// What [`surely_by_line`](Self::surely_by_line) does not let be paid, and what it lets be paid for want of a reason.
    pub fn doubts_beside(&self, allowed: &[u32]) -> Vec<String> {
        let payable = |left: Vec<u32>| -> i64 {
            left.iter().zip(allowed).map(|(left, allowed)| i64::from(*left.min(allowed))).sum()
        };
        let (mut least, mut unnamed) = (self.clone(), self.unnamed.min(self.cents) as u32);
        for place in (0..allowed.len()).filter(|at| allowed[*at] == 0 && !self.included[*at]) {
            let own = least.own_of(place) as u32;
            unnamed -= least.take(place, own.saturating_add(unnamed)).saturating_sub(own);
        }
        let paid = payable(self.surely_by_line(allowed));
        let risked = (paid - payable(least.surely_by_line(allowed))).min(self.unnamed);
        let unpaid = "may be for a service that no plan covers, since an earlier one has not said which line it denied";
        let unsure = "counts as left of the covered lines, but may be for another, since an earlier plan gives no reason for it";
        let all = [doubt(payable(self.by_line(allowed)) - paid, unpaid), doubt(risked, unsure)];
        all.into_iter().flatten().collect()
    }

    /// What is left of the line at `place` with nothing from any pool.
    fn own_of(&self, place: usize) -> i64 {
        self.budgets.iter().map(|it| it.lines[it.line_at[place]].own).fold(self.cents, i64::min)
    }

    /// The hospital says that a `part` of a line's `charge` is not covered. If the earlier plans have left that part, it
    /// would be paid as if it were of the rest.
    pub(crate) fn exclude(&mut self, place: usize, part: u32, charge: u32) {
        let own = self.uncovered[place];
        let cents = (own + self.unplaced).min(part.into());
        if cents > 0
            && i64::from(self.most_of(place)) - cents < (charge - part).into()
            && part < charge
        {
            let cents = i64::from(self.take(place, cents as u32));
            self.unplaced -= (cents - own).max(0);
            self.doubts.extend(doubt(
                cents,
                &format!("may be for line {}'s SV207, which no plan covers", place + 1),
            ));
        }
    }

    /// Whether so much can be `left` of each line: of all at once, unless they are held to so much `in_all`.
    pub fn covers(&self, left: &[u32], in_all: Option<u32>) -> bool {
        let mut rest = self.clone();
        let fits = |(place, cents): (usize, &u32)| match in_all {
            Some(in_all) => *cents <= self.most_of(place) && in_all <= self.cents(),
            None => rest.take(place, *cents) == *cents,
        };
        left.len() == self.included.len() && left.iter().enumerate().all(fits)
    }

    /// Whether the line shares in an amount that a plan has left of several lines, or of the whole claim.
    pub fn is_pooled(&self, place: usize) -> bool {
        self.budgets.last().is_some_and(|budget| {
            budget.lines[budget.line_at[place]].room.min(budget.pool) > 0
                || budget.is_bundled(place)
        })
    }
}
