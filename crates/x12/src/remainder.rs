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
    pub lines: Vec<LeftOfLine>,
}

/// Lines that a plan has bundled count as one.
pub struct LeftOfLine {
    /// Where they are in the claim. Each place is in exactly one line.
    pub places: Vec<usize>,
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
    /// Which of those each place in the claim has.
    line_at: Vec<usize>,
}

/// A line's share, and the most that it can have of the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Allowance {
    own: u32,
    loose: u32,
    extra: u32,
}

/// The places of a claim's `lines`, each with those that it is `joined` to.
pub fn bundles(lines: usize, joined: impl IntoIterator<Item = (usize, usize)>) -> Vec<Vec<usize>> {
    let mut all = Vec::from_iter((0..lines).map(|place| vec![place]));
    let mut bundle_at = Vec::from_iter(0..lines);
    for (one, other) in joined {
        let mut pair = [bundle_at[one], bundle_at[other]];
        pair.sort_by_key(|bundle| all[*bundle].len());
        if pair[0] != pair[1] {
            let moved = std::mem::take(&mut all[pair[0]]);
            moved.iter().for_each(|place| bundle_at[*place] = pair[1]);
            all[pair[1]].extend(moved);
        }
    }
    all.retain(|places| !places.is_empty());
    all.iter_mut().for_each(|places| places.sort_unstable());
    all
}

impl Left {
    fn places(&self) -> usize {
        self.lines.iter().map(|line| line.places.len()).sum()
    }

    fn shows_more_than_paid(&self) -> bool {
        self.lines.iter().map(|line| u64::from(line.paid)).sum::<u64>() > self.paid.into()
    }
}

impl Budget {
    fn new(plan: &Left) -> Budget {
        let rest =
            plan.lines.iter().filter_map(|it| it.share).fold(plan.cents, u32::saturating_sub);
        let unmoved = rest.saturating_sub(plan.taken_off);
        let open = plan.lines.iter().filter(|it| it.share.is_none()).map(|it| it.unexplained);
        let spare = open.fold(unmoved, u32::saturating_sub);
        let allowance = |line: &LeftOfLine| {
            let moved = plan.taken_off.min(line.paid);
            let Some(own) = line.share else {
                return Allowance { own: 0, loose: line.unexplained, extra: moved };
            };
            let most = line.unexplained.min(own.saturating_add(spare)).saturating_add(moved);
            Allowance { own, loose: 0, extra: most.saturating_sub(own) }
        };
        let mut line_at = vec![0; plan.places()];
        for (number, line) in plan.lines.iter().enumerate() {
            line.places.iter().for_each(|place| line_at[*place] = number);
        }
        let (loose, lines) = (unmoved - spare, plan.lines.iter().map(allowance).collect());
        Budget { loose, extra: rest - loose, lines, line_at }
    }

    fn left_of(&self, place: usize) -> u32 {
        let Allowance { own, loose, extra } = self.lines[self.line_at[place]];
        own.saturating_add(loose.min(self.loose) + extra.min(self.extra))
    }

    /// Returns what the line has no room for.
    fn spend(&mut self, place: usize, cents: u32) -> u32 {
        let Allowance { own, loose, extra } = &mut self.lines[self.line_at[place]];
        let mut rest = cents.saturating_sub(*own);
        *own -= cents - rest;
        for (most, pool) in [(loose, &mut self.loose), (extra, &mut self.extra)] {
            let part = rest.min(*most).min(*pool);
            (rest, *most, *pool) = (rest - part, *most - part, *pool - part);
        }
        rest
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
        let is_in_doubt = |(turn, plan): (usize, &Left)| {
            plan.lines.len() > 1
                && (plan.taken_off > 0 || (turn > 0 && plan.shows_more_than_paid()))
        };
        if plans.len() > 1 && plans.iter().enumerate().any(is_in_doubt) {
            return None;
        }
        let mut remainder = Remainder::of(u32::MAX);
        for plan in plans {
            for budget in &mut remainder.budgets {
                for line in &plan.lines {
                    let paid = line.paid.min(plan.paid);
                    line.places.iter().fold(paid, |rest, place| budget.spend(*place, rest));
                }
            }
            remainder.cents = remainder.cents.saturating_sub(plan.paid).min(plan.cents);
            remainder.budgets.push(Budget::new(plan));
            // What no line can take is left of none.
            let mut trial = remainder.clone();
            remainder.cents = (0..plan.places()).map(|place| trial.take(place, u32::MAX)).sum();
        }
        Some(Remainder { cents: remainder.cents.min(cents), ..remainder })
    }

    /// Takes what is still owed of the line at `place`, up to what is `allowed` for it.
    pub fn take(&mut self, place: usize, allowed: u32) -> u32 {
        let limits = self.budgets.iter().map(|budget| budget.left_of(place));
        let owed = limits.fold(allowed.min(self.cents), u32::min);
        for budget in &mut self.budgets {
            budget.spend(place, owed);
        }
        self.cents -= owed;
        owed
    }
}
