//! Random claims whose earlier plans use every kind of adjustment, of a line or of the whole claim, and balance to the cent.
//!
//! No plan leaves more than was owed before it, so the last one's word is what is left. A claim must be paid just that.
//! It is refused exactly if a plan declines a part of it and states no share. It has a doubt exactly if something that is
//! declined is not left.

use super::*;

/// What a plan can do with a dollar of a charge. It is an index of [`Amounts`].
const PAID: usize = 0;
const SHARE: usize = 1;
const WRITTEN_OFF: usize = 2;
const PRIOR: usize = 3;
const DECLINED: usize = 4;

type Amounts = [Dollars; 5];

const CODES: [(usize, &str, &str); 4] =
    [(SHARE, "PR", "2"), (WRITTEN_OFF, "CO", "45"), (PRIOR, "OA", "23"), (DECLINED, "CO", "109")];

struct Plan {
    lines: Vec<Amounts>,
    shows_lines: bool,
    /// The kind that it gives only for the whole claim. Its lines' payments are as they were before that came off.
    moved: Option<usize>,
    /// Whether the patient owes what it has declined, if it says.
    is_declined_owed: Option<bool>,
    /// Whether it says so of each line, and not of the claim.
    says_by_line: bool,
}

impl Plan {
    fn draw(charges: &[Dollars], owed: &[Dollars], random: &mut StdRng) -> Plan {
        let mut kinds = vec![PAID, SHARE, WRITTEN_OFF, DECLINED];
        kinds.retain(|_| random.random_bool(0.6));
        let line = |(charge, owed): (&Dollars, &Dollars)| {
            let mut amounts = Amounts::default();
            amounts[PRIOR] = charge - owed;
            (0..*owed).for_each(|_| amounts[*kinds.choose(random).unwrap_or(&SHARE)] += 1);
            amounts
        };
        let (lines, shows_lines) =
            (charges.iter().zip(owed).map(line).collect(), random.random_bool(0.8));
        let moved = (shows_lines && random.random()).then(|| random.random_range(SHARE..=DECLINED));
        let is_declined_owed = random.random_bool(0.7).then(|| random.random());
        let says_by_line = shows_lines && moved.is_none() && random.random();
        Plan { lines, shows_lines, moved, is_declined_owed, says_by_line }
    }

    fn sum(&self, kind: usize) -> Dollars {
        self.lines.iter().map(|line| line[kind]).sum()
    }

    fn only_passes_it_on(&self) -> bool {
        let mut others = (PAID..PRIOR).map(|kind| self.sum(kind));
        self.is_declined_owed.is_none() && others.all(|it| it == 0)
    }

    fn left(&self) -> Vec<Dollars> {
        let is_owed = self.is_declined_owed.unwrap_or(self.only_passes_it_on());
        self.lines.iter().map(|line| line[SHARE] + line[DECLINED] * u32::from(is_owed)).collect()
    }

    fn has_moved(&self, kind: usize) -> bool {
        self.moved == Some(kind) && self.sum(kind) > 0
    }

    fn shown(&self, mut line: Amounts) -> Amounts {
        self.moved.inspect(|kind| line[PAID] += std::mem::take(&mut line[*kind]));
        line
    }

    /// What it gives for the claim apart from its lines.
    fn own(&self) -> Amounts {
        let is_own = |kind| kind == PAID || !self.shows_lines || self.moved == Some(kind);
        std::array::from_fn(|kind| if is_own(kind) { self.sum(kind) } else { 0 })
    }

    fn has_priced(&self) -> bool {
        (PAID..PRIOR).any(|kind| self.sum(kind) > 0)
    }

    /// Whether something that it has declined is not left. A `later` plan that prices the claim takes that on.
    fn is_in_doubt(&self, later: &[Plan]) -> bool {
        let is_taken_on = self.only_passes_it_on() || later.iter().any(Plan::has_priced);
        self.sum(DECLINED) > 0 && !self.is_declined_owed.unwrap_or(is_taken_on)
    }

    /// Whether it states no share, beside a doubt or beside lines that are said to be paid what it has declined.
    fn is_refused(&self, later: &[Plan]) -> bool {
        let states_a_share = self.sum(SHARE) > 0 || self.is_declined_owed.is_some();
        !states_a_share && (self.is_in_doubt(later) || self.has_moved(DECLINED))
    }
}

fn in_x12(charges: &[Dollars], plans: &[Plan]) -> (String, Option<Remainder>) {
    let adjustments = |amounts: Amounts| {
        let given = CODES.iter().filter(|(kind, ..)| amounts[*kind] > 0);
        String::from_iter(
            given.map(|(kind, it, why)| format!("CAS*{it}*{why}*{}~", amounts[*kind])),
        )
    };
    let order = ["P", "S", "T", "A"];
    let mut lines = Vec::from_iter(charges.iter().map(|it| format!("LX*1~SV1*HC:1*{it}*UN*1~")));
    let mut text = format!(
        "NM1*85*2*H*****XX*1~SBR*{}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*9~CLM*A*{}***11:B:1~",
        order[plans.len()],
        charges.iter().sum::<Dollars>()
    );
    for (name, plan) in order.iter().zip(plans) {
        text += &format!("SBR*{name}~{}AMT*D*{}~", adjustments(plan.own()), plan.sum(PAID));
        let (says, left) = (plan.is_declined_owed.is_some(), plan.left());
        if says && !plan.says_by_line {
            text += &format!("AMT*EAF*{}~", left.iter().sum::<Dollars>());
        }
        text += &format!("NM1*PR*2*Q*****PI*{name}~");
        for (place, line) in lines.iter_mut().enumerate().filter(|_| plan.shows_lines) {
            let shown = plan.shown(plan.lines[place]);
            *line += &format!("SVD*{name}*{}~{}", shown[PAID], adjustments(shown));
            if says && plan.says_by_line {
                *line += &format!("AMT*EAF*{}~", left[place]);
            }
        }
    }
    text.extend(lines);
    let remainder = read_837(&text);
    (text, remainder)
}

fn in_fhir(charges: &[Dollars], plans: &[Plan]) -> (String, Option<Remainder>) {
    let entries = |amounts: Amounts| {
        let given = CODES.iter().filter(|(kind, ..)| amounts[*kind] > 0);
        let given = given.map(|(kind, group, why)| {
            let mut entry = entry(group, amounts[*kind]);
            entry["reason"] = json!({ "coding": [{ "code": why }] });
            entry
        });
        Vec::from_iter([entry("benefit", amounts[PAID])].into_iter().chain(given))
    };
    let response = |(id, plan): (usize, &Plan)| {
        let shown = plan.lines.iter().zip(1..).filter(|_| plan.shows_lines);
        let items = shown.map(|(line, at): (_, u8)| {
            json!({ "itemSequence": at, "adjudication": entries(plan.shown(*line)) })
        });
        json!({
            "resourceType": "ClaimResponse", "id": id.to_string(), "item": Value::from_iter(items),
            "adjudication": entries(plan.own())[1..],
            "total": entries(std::array::from_fn(|kind| plan.sum(kind))),
        })
    };
    secondary_claim(charges, plans.iter().enumerate().map(response).collect())
}

fn is_right(charges: &[Dollars], last: &Plan, remainder: &Remainder) -> bool {
    let left = last.left();
    let is_by_line = last.shows_lines && !last.has_moved(SHARE) && !last.has_moved(DECLINED);
    let mut all = remainder.clone();
    let total = charges.iter().enumerate().map(|(place, it)| all.take(place, 100 * it) / 100);
    // A line is paid no more for the others being denied.
    let mut alone =
        (0..charges.len()).map(|place| remainder.clone().take(place, 100 * charges[place]) / 100);
    total.sum::<Dollars>() == left.iter().sum::<Dollars>()
        && (!is_by_line || left.iter().all(|it| alone.next() == Some(*it)))
}

fn check(is_fhir: bool) {
    let mut wrong = Vec::new();
    for seed in 0..CLAIMS {
        let random = &mut StdRng::seed_from_u64(seed);
        let charges =
            Vec::from_iter((0..random.random_range(1..=3)).map(|_| random.random_range(1..=6)));
        let (mut owed, mut plans) = (charges.clone(), Vec::new());
        for _ in 0..random.random_range(1..=3) {
            let mut plan = Plan::draw(&charges, &owed, random);
            // A response has nothing like an `AMT*EAF`.
            plan.is_declined_owed = plan.is_declined_owed.filter(|_| !is_fhir);
            owed = plan.left();
            plans.push(plan);
        }
        let (text, remainder) = if is_fhir { in_fhir } else { in_x12 }(&charges, &plans);
        let any = |is: fn(&Plan, &[Plan]) -> bool| {
            (0..plans.len()).any(|at| is(&plans[at], &plans[at + 1..]))
        };
        let last = plans.last().unwrap();
        let found = remainder.map(|it| (is_right(&charges, last, &it), !it.doubts.is_empty()));
        if found != (!any(Plan::is_refused)).then(|| (true, any(Plan::is_in_doubt))) {
            wrong.push(format!("{found:?}, where {owed:?} is left: {text}"));
        }
    }
    assert_none(wrong);
}

#[test]
fn an_837_that_balances_is_paid_exactly_what_is_left_or_is_rejected_as_the_guide_says() {
    check(false);
}

#[test]
fn a_fhir_claim_that_balances_is_paid_exactly_what_is_left_or_is_refused_as_the_guide_says() {
    check(true);
}
