//! What is still owed of a claim after its earlier plans, in whatever format they were reported.
//!
//! What each plan has left is a budget. Every later payment, by another plan or by this one, comes out of
//! every budget before it.

/// What one plan has said of a claim.
pub struct Left {
    pub paid: u32,
    pub cents: u32,
    /// How much of what is left has come off what the lines are said to be paid.
    pub taken_off: u32,
    /// How much of it is of lines that the plan has put in place of those that were billed.
    pub recoded: u32,
    pub lines: Vec<LeftOfLine>,
}

pub struct LeftOfLine {
    pub paid: u32,
    /// What the plan has neither paid nor written off of the charge.
    pub unexplained: u32,
    /// What it leaves to the patient, if it says.
    pub share: Option<u32>,
}

/// What the patient still owes after the other plans: not what they have paid, nor what they have
/// made the hospital write off.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remainder {
    cents: u32,
    budgets: Vec<Budget>,
}

/// A line is paid from what is its own, then from what is loose, then from what is extra.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Budget {
    /// What is of the lines that have no share.
    loose: u32,
    /// What has come off the lines' payments, or is more than the lines that have no share can account for.
    extra: u32,
    lines: Vec<Allowance>,
}

/// A line's share, and the most that it can have of the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Allowance {
    own: u32,
    loose: u32,
    extra: u32,
}

impl Budget {
    fn new(plan: &Left) -> Budget {
        let rest =
            plan.lines.iter().filter_map(|it| it.share).fold(plan.cents, u32::saturating_sub);
        let unmoved = rest.saturating_sub(plan.taken_off).saturating_sub(plan.recoded);
        let open = plan.lines.iter().filter(|it| it.share.is_none()).map(|it| it.unexplained);
        let spare = open.fold(unmoved, u32::saturating_sub);
        let allowance = |line: &LeftOfLine| {
            let moved = plan.taken_off.min(line.paid).saturating_add(plan.recoded);
            let Some(own) = line.share else {
                return Allowance { own: 0, loose: line.unexplained, extra: moved };
            };
            let most = line.unexplained.min(own.saturating_add(spare)).saturating_add(moved);
            Allowance { own, loose: 0, extra: most.saturating_sub(own) }
        };
        let loose = unmoved - spare;
        Budget { loose, extra: rest - loose, lines: plan.lines.iter().map(allowance).collect() }
    }

    fn left_of(&self, place: usize) -> u32 {
        let Allowance { own, loose, extra } = self.lines[place];
        own.saturating_add(loose.min(self.loose) + extra.min(self.extra))
    }

    fn spend(&mut self, place: usize, cents: u32) {
        let Allowance { own, loose, extra } = &mut self.lines[place];
        let mut rest = cents.saturating_sub(*own);
        *own -= cents - rest;
        for (most, pool) in [(loose, &mut self.loose), (extra, &mut self.extra)] {
            let part = rest.min(*most).min(*pool);
            (rest, *most, *pool) = (rest - part, *most - part, *pool - part);
        }
    }
}

impl Remainder {
    /// So many `cents`, of any lines.
    pub fn of(cents: u32) -> Remainder {
        Remainder { cents, budgets: Vec::new() }
    }

    /// What is left after all the `plans`, of at most `cents`. `None` if there are several, and what one has
    /// paid on each line is in doubt.
    pub fn after(cents: u32, plans: &[Left]) -> Option<Remainder> {
        if plans.len() > 1 && plans.iter().any(|it| it.taken_off > 0 && it.lines.len() > 1) {
            return None;
        }
        let mut remainder = Remainder::of(u32::MAX);
        for plan in plans {
            for budget in &mut remainder.budgets {
                for (place, line) in plan.lines.iter().enumerate() {
                    budget.spend(place, line.paid.saturating_sub(plan.taken_off));
                }
            }
            remainder.cents = remainder.cents.saturating_sub(plan.paid).min(plan.cents);
            remainder.budgets.push(Budget::new(plan));
            // What no line can take is left of none.
            let mut trial = remainder.clone();
            remainder.cents = (0..plan.lines.len()).map(|place| trial.take(place, u32::MAX)).sum();
        }
        Some(Remainder { cents: remainder.cents.min(cents), ..remainder })
    }

    /// Takes what is still owed of the line at `place`, up to what is `allowed` for it.
    pub fn take(&mut self, place: usize, allowed: u32) -> u32 {
        let limits = self.budgets.iter().map(|budget| budget.left_of(place));
        let owed = limits.fold(allowed.min(self.cents), u32::min);
        self.budgets.iter_mut().for_each(|budget| budget.spend(place, owed));
        self.cents -= owed;
        owed
    }
}
