//! What earlier plans have left to the patient of each line of a claim, in whatever format they were reported.
//!
//! Only what a plan says that the patient owes is left. Nothing is inferred from what it has not paid: an amount
//! that is in doubt adds nothing, and is told. What one plan has left also bounds what the later ones can leave.

use std::iter::Sum;

/// As many plans as X12 has places for.
pub const PLACES: u8 = 11;

/// The reasons by which a plan says that another is liable, or that it does not cover the patient.
const NOT_ITS_OWN: [&str; 10] = ["19", "20", "21", "22", "26", "27", "31", "32", "33", "109"];

/// The reasons for which an amount in the group `OA` is a write-off. That group does not say whose it is.
const PRICING: [&str; 5] = ["45", "59", "94", "97", "253"];

/// The reasons for an amount that is included in the payment for another service.
const INCLUDED: [&str; 2] = ["59", "97"];

const PRIOR: &str = "23";
const PAID_TO_PATIENT: &str = "100";

/// What a plan says of a line, or of a claim apart from its lines. Each is a net amount, in cents.
#[derive(Clone, Copy, Debug, Default)]
pub struct Figures {
    pub paid: i64,
    /// What the plan says that the patient owes.
    pub share: Option<i64>,
    /// What the hospital says that the patient owes: `AMT*EAF`.
    pub asked: Option<i64>,
    /// Every adjustment that is not the patient's.
    pub adjusted: i64,
    /// As much of that as it puts down to earlier plans, says is for another to cover, or gives to no one.
    pub prior: i64,
    pub declined: i64,
    pub doubtful: i64,
    /// What its negative adjustments add to the charge: a higher rate, interest, or a bundled line.
    pub added: i64,
    /// What is known to be outside the plan's price, though no adjustment names it.
    pub unpriced: i64,
    pub is_included: bool,
}

impl Figures {
    /// Of one adjustment, with X12's group and reason code.
    pub fn of_adjustment(group: &str, reason: &str, cents: i64) -> Figures {
        if group == "PR" && ![PRIOR, PAID_TO_PATIENT].contains(&reason) {
            return Figures { share: Some(cents), ..Figures::default() };
        }
        let (added, is_included) = ((-cents).max(0), INCLUDED.contains(&reason));
        let figures = Figures { adjusted: cents, added, is_included, ..Figures::default() };
        match (group, reason) {
            (_, PAID_TO_PATIENT) => figures,
            ("CO" | "PI" | "OA", PRIOR) => Figures { prior: cents, ..figures },
            _ if NOT_ITS_OWN.contains(&reason) => Figures { declined: cents, ..figures },
            ("CO" | "PI", _) => figures,
            ("OA", _) if PRICING.contains(&reason) => figures,
            _ => Figures { doubtful: cents.max(0), ..figures },
        }
    }

    /// What it has neither paid nor adjusted of a `charge`.
    fn rest_of(&self, charge: i64) -> i64 {
        charge - self.paid - self.adjusted
    }

    /// What the patient owes of a line, if anyone says. The hospital can add only what the plan has declined.
    fn share_of(&self, charge: i64) -> Option<i64> {
        let stated = self.share.map(|share| share.min(self.rest_of(charge)));
        let most = stated.unwrap_or(self.rest_of(charge)) + self.declined;
        self.asked.map(|asked| asked.min(most)).or(stated).map(|share| share.max(0))
    }
}

impl Sum for Figures {
    fn sum<I: Iterator<Item = Figures>>(all: I) -> Figures {
        let plus = |one: Option<i64>, other| one.into_iter().chain(other).reduce(|a, b| a + b);
        all.fold(Figures::default(), |sum, next| Figures {
            paid: sum.paid + next.paid,
            share: plus(sum.share, next.share),
            asked: plus(sum.asked, next.asked),
            adjusted: sum.adjusted + next.adjusted,
            prior: sum.prior + next.prior,
            declined: sum.declined + next.declined,
            doubtful: sum.doubtful + next.doubtful,
            added: sum.added + next.added,
            unpriced: sum.unpriced + next.unpriced,
            is_included: sum.is_included || next.is_included,
        })
    }
}

/// One earlier plan's ruling.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// Its `paid` and `asked` are of the whole claim. Its other amounts are beside those of the lines.
    pub own: Figures,
    /// One for each line of the claim. That of a line on which it has not ruled is empty.
    pub lines: Vec<Figures>,
    /// Whether it contradicts itself in a way that only its format shows.
    pub is_contradictory: bool,
}

/// A report, laid against the charges of its claim.
struct Ruling<'a> {
    charges: &'a [i64],
    report: &'a Report,
    shares: Vec<Option<i64>>,
    /// Of the claim and its lines together.
    all: Figures,
    /// The share that is of no one line.
    own_share: i64,
    /// How much more its lines are said to be paid than it has paid.
    taken_off: i64,
}

impl<'a> Ruling<'a> {
    fn new(charges: &'a [i64], report: &'a Report) -> Ruling<'a> {
        let (own, of_lines) = (report.own, report.lines.iter().copied().sum::<Figures>());
        let all = Figures { paid: own.paid, ..[own, of_lines].into_iter().sum() };
        let taken_off = (of_lines.paid - own.paid).max(0);
        let shares = report.lines.iter().zip(charges).map(|(it, charge)| it.share_of(*charge));
        let (shares, own_share) = (shares.collect(), own.share.unwrap_or(0));
        Ruling { charges, report, shares, all, own_share, taken_off }
    }

    fn lines(&self) -> impl Iterator<Item = (i64, &Figures, Option<i64>)> {
        let all = self.charges.iter().zip(&self.report.lines).zip(&self.shares);
        all.map(|((charge, figures), share)| (*charge, figures, *share))
    }

    fn rest(&self) -> i64 {
        self.all.rest_of(self.charges.iter().sum())
    }

    fn states_a_share(&self) -> bool {
        self.all.share.or(self.all.asked).is_some()
    }

    /// Whether all that it says is that the claim is for another plan to cover.
    fn passes_it_on(&self) -> bool {
        let Figures { paid, adjusted, prior, declined, .. } = self.all;
        !self.states_a_share() && [paid, self.rest(), adjusted - prior - declined] == [0; 3]
    }

    /// Whether it has done more than turn the claim away.
    fn has_priced(&self) -> bool {
        self.all.paid > 0 || self.all.adjusted > self.all.declined
    }

    fn stated(&self) -> i64 {
        self.shares.iter().flatten().sum::<i64>() + self.own_share
    }

    /// The most that its figures can leave.
    fn most(&self) -> i64 {
        let open = self.lines().map(|(charge, it, share)| match share {
            None if self.report.own.share.is_none() => it.rest_of(charge).max(0),
            _ => 0,
        });
        let beside = if self.report.own.share.is_none() { self.taken_off } else { 0 };
        (self.stated() + open.sum::<i64>() + beside).min(self.rest()) + self.all.declined
    }

    /// What it leaves in all. Unless that `counts` by itself, it is only a bound on a later plan's word.
    fn left(&self, counts: bool) -> i64 {
        let left = match self.report.own.asked {
            Some(asked) => asked.min(self.most()),
            None if !counts || self.passes_it_on() => self.most(),
            None => self.stated().min(self.most()),
        };
        left.max(0)
    }

    fn is_contradictory(&self) -> bool {
        let is_wrong = |share: Option<i64>, rest| !(0..=rest).contains(&share.unwrap_or(0));
        self.report.is_contradictory
            || is_wrong(self.all.share, self.rest())
            || self.lines().any(|(charge, it, _)| is_wrong(it.share, it.rest_of(charge)))
    }

    /// What it has not accounted for, where the hospital does not say what is owed either.
    fn unexplained(&self) -> i64 {
        let asked = self.lines().filter(|(_, it, _)| it.asked.is_some());
        let answered: i64 =
            asked.map(|(charge, it, _)| it.rest_of(charge) - it.share.unwrap_or(0)).sum();
        let rest = self.rest() - self.all.share.unwrap_or(0) - self.all.unpriced - answered;
        if self.report.own.asked.is_some() { 0 } else { rest }
    }

    fn doubts(&self) -> impl Iterator<Item = String> {
        let (left, share) = (self.left(true), self.all.share.unwrap_or(0));
        let asked = self.report.own.asked.or(self.all.asked);
        let all = [
            (self.unexplained(), "is neither paid, adjusted nor left to the patient"),
            (self.all.doubtful, "is adjusted for a reason that does not say who owes it"),
            (self.all.declined - (left - share).max(0), "is said to be for another plan to cover"),
            (asked.map_or(0, |it| it - left), "is asked for beyond what it has left"),
            (asked.map_or(0, |_| share - left), "of the patient's share is not asked for"),
        ];
        let some = all.into_iter().filter(|(cents, _)| *cents > 0);
        some.map(|(cents, what)| format!("${}.{:02} {what}", cents / 100, cents % 100))
    }

    /// Why nothing can be made of it.
    fn flaw(&self, counts: bool) -> Option<&'static str> {
        let is_open = self.unexplained() > 0 || self.all.doubtful > 0;
        if self.is_contradictory() {
            Some("its figures contradict each other, or come to more than was billed")
        } else if counts && is_open && !self.states_a_share() {
            Some("it does not say what the patient owes")
        } else {
            None
        }
    }

    /// Whether the line has been priced above its charge, as one is that others are bundled into.
    fn is_raised(&self, place: usize) -> bool {
        self.report.lines[place].paid + self.shares[place].unwrap_or(0) > self.charges[place]
    }

    fn budget(&self, left: i64) -> Budget {
        let share = |place: usize| self.shares[place].unwrap_or(0);
        let places = || 0..self.charges.len();
        let raised: i64 = places().filter(|it| self.is_raised(*it)).map(share).sum();
        let rest = |place: usize| {
            let figures = self.report.lines[place];
            (figures.rest_of(self.charges[place]) + figures.declined - share(place)).max(0)
        };
        // What is of no one line goes first to the lines that have no share.
        let open: i64 = places().filter(|it| self.shares[*it].is_none()).map(rest).sum();
        let of_lines: i64 = places().map(share).sum();
        let spare = (left - of_lines - self.taken_off - open).max(0);
        let line = |(place, (charge, figures, stated)): (usize, (i64, &Figures, Option<i64>))| {
            let unshared = if stated.is_some() { rest(place).min(spare) } else { rest(place) };
            let room =
                unshared.min(left - of_lines).max(0) + self.taken_off.min(figures.paid.max(0));
            let moved = if self.is_raised(place) { share(place) } else { 0 };
            let is_bundled = figures.is_included && figures.paid == 0;
            let bundled = if is_bundled { raised.min(charge) } else { 0 };
            Allowance { own: share(place) - moved, room: room + moved + bundled }
        };
        let lines = self.lines().enumerate().map(line).collect();
        Budget { lines, pool: (left - of_lines + raised).max(0) }
    }
}

/// What one plan has left.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Budget {
    lines: Vec<Allowance>,
    /// What is of no one line.
    pool: i64,
}

/// What is left of a line, and the most that it can have of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Allowance {
    own: i64,
    room: i64,
}

impl Budget {
    fn left_of(&self, place: usize) -> i64 {
        self.lines[place].own + self.lines[place].room.min(self.pool)
    }

    fn spend(&mut self, place: usize, cents: i64) {
        let cents = cents.clamp(0, self.left_of(place));
        let Allowance { own, room } = &mut self.lines[place];
        let pooled = (cents - *own).max(0);
        (*own, *room, self.pool) = (*own - (cents - pooled), *room - pooled, self.pool - pooled);
    }
}

/// What the patient still owes after the earlier plans.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Remainder {
    cents: i64,
    /// The charges, and then one for each plan. Every later payment has come out of each.
    budgets: Vec<Budget>,
    /// The places of the lines, in the order in which they draw on a pool.
    order: Vec<usize>,
    /// What a person should look at. None of it is counted as left.
    pub doubts: Vec<String>,
    /// The one of those for which the claim should not be submitted.
    pub flaw: Option<String>,
}

impl Remainder {
    /// Of a claim with these `charges`. The `reports` are in the order in which their plans pay.
    pub fn after(charges: &[u32], reports: &[Report]) -> Remainder {
        let charges = Vec::from_iter(charges.iter().copied().map(i64::from));
        let rulings = Vec::from_iter(reports.iter().map(|it| Ruling::new(&charges, it)));
        let (mut cents, mut budgets) = (charges.iter().sum::<i64>(), Vec::<Budget>::new());
        let (mut order, mut doubts, mut flaw) = (Vec::from_iter(0..charges.len()), vec![], None);
        for (turn, ruling) in rulings.iter().enumerate() {
            let counts = !rulings[turn + 1..].iter().any(Ruling::has_priced);
            let of_plan = |what: &str| format!("plan {}: {what}", turn + 1);
            let own_flaw = ruling.flaw(counts).map(of_plan);
            doubts.extend(own_flaw.clone());
            doubts.extend(ruling.doubts().filter(|_| counts).map(|it| of_plan(&it)));
            flaw = flaw.or(own_flaw);

            let (left, paid) = (ruling.left(counts), ruling.all.paid);
            // It has only turned the claim away, and a later plan has priced it all the same.
            if !counts && left == 0 && paid == 0 {
                continue;
            }
            for budget in &mut budgets {
                for (place, line) in ruling.report.lines.iter().enumerate() {
                    budget.spend(place, line.paid - line.added - ruling.taken_off);
                }
            }
            let owed =
                if budgets.is_empty() { left } else { cents - (paid - ruling.all.added).max(0) };
            cents = owed.clamp(0, left);
            budgets.push(ruling.budget(left));
            order.sort_by_key(|place| !ruling.is_raised(*place));
        }
        let lines = charges.iter().map(|own| Allowance { own: *own, room: 0 }).collect();
        budgets.insert(0, Budget { lines, pool: 0 });
        Remainder { cents, budgets, order, doubts, flaw }
    }

    /// Takes what is still owed of the line at `place`, up to the `most` that is wanted.
    pub fn take(&mut self, place: usize, most: u32) -> u32 {
        let limits = self.budgets.iter().map(|budget| budget.left_of(place));
        let owed = limits.fold(self.cents.min(most.into()), i64::min);
        self.budgets.iter_mut().for_each(|budget| budget.spend(place, owed));
        self.cents -= owed;
        owed as u32
    }

    /// What is left of each line. What is of no one line goes first where it is `allowed`, so that it can be paid.
    pub fn by_line(&self, allowed: &[u32]) -> Vec<u32> {
        let (mut rest, mut left) = (self.clone(), vec![0; self.order.len()]);
        self.order.iter().for_each(|place| left[*place] = rest.take(*place, allowed[*place]));
        self.order.iter().for_each(|place| left[*place] += rest.take(*place, u32::MAX));
        left
    }

    /// Whether so much can be `left` of each line.
    pub fn covers(&self, left: &[u32]) -> bool {
        let mut rest = self.clone();
        left.len() == self.order.len()
            && left.iter().enumerate().all(|(place, cents)| rest.take(place, *cents) == *cents)
    }

    /// Whether the line shares in an amount that a plan has left of the claim as a whole.
    pub fn is_pooled(&self, place: usize) -> bool {
        self.budgets.last().is_some_and(|it| it.lines[place].room.min(it.pool) > 0)
    }
}
