//! One true history, written in many ways: in either format, by line, for the claim or both, and in any order.
//!
//! Each way must leave just the last plan's share, and none is refused. With one amount then repeated, or left out, it
//! must leave the same, be refused, or leave less and show a doubt.

use rand::seq::SliceRandom;

use super::*;

/// X12's group and reason for each thing that a plan can do with an amount, and FHIR's category if there is one.
const WAYS: [(&str, &str, Option<&str>); 13] = [
    ("", "", Some("benefit")),
    ("PR", "1", Some("deductible")),
    ("PR", "2", Some("coinsurance")),
    ("PR", "3", Some("copay")),
    ("PR", "96", None),
    ("OA", "187", None),
    ("CO", "45", Some("discount")),
    ("OA", "23", Some("priorpayerpaid")),
    ("OA", "94", None),
    ("OA", "100", None),
    ("OA", "133", None),
    ("CO", "253", None),
    ("PI", "45", None),
];
const PAID: usize = 0;
const COINSURANCE: usize = 2;
const PREPAID: usize = 5;
const WRITTEN_OFF: usize = 6;
const PRIOR: usize = 7;
const RAISED: usize = 8;

type Amounts = [i64; WAYS.len()];

fn share(amounts: &Amounts) -> i64 {
    amounts[1..=PREPAID].iter().sum()
}

fn total(lines: &[Amounts]) -> Amounts {
    std::array::from_fn(|way| lines.iter().map(|line| line[way]).sum())
}

/// What each plan has done with each line.
fn draw(charges: &[Dollars], random: &mut StdRng) -> Vec<Vec<Amounts>> {
    let mut plans = Vec::<Vec<Amounts>>::new();
    for _ in 0..random.random_range(1..=3) {
        let mut ways = Vec::from_iter(0..WAYS.len());
        ways.retain(|way| ![PREPAID, PRIOR, RAISED].contains(way) && random.random_bool(0.5));
        let line = |(place, charge): (usize, &Dollars)| {
            let (mut line, charge) = (Amounts::default(), i64::from(*charge));
            let owed = plans.last().map_or(charge, |plan| share(&plan[place]));
            line[PRIOR] = charge - owed;
            // Each leaves something, so that none is passed over.
            line[COINSURANCE] = 1;
            (1..owed).for_each(|_| line[*ways.choose(random).unwrap_or(&PAID)] += 1);
            if random.random_bool(0.2) {
                line[PREPAID] = -random.random_range(0..share(&line));
            }
            if plans.is_empty() && random.random_bool(0.2) {
                line[RAISED] = -random.random_range(0..2 * charge);
            }
            line[PAID] -= line[PREPAID] + line[RAISED];
            line
        };
        plans.push(charges.iter().enumerate().map(line).collect());
    }
    plans
}

/// Whether a plan's adjustments are given by line, and whether for the claim.
type Levels = (bool, bool);

struct Writer {
    random: StdRng,
    /// Whether the next list of amounts is to have one repeated or left out.
    spoils: bool,
}

impl Writer {
    fn list<T: Clone>(&mut self, mut all: Vec<T>) -> Vec<T> {
        all.shuffle(&mut self.random);
        if std::mem::take(&mut self.spoils) {
            let last = all.pop().filter(|_| self.random.random());
            all.extend([last.clone(), last].into_iter().flatten());
        }
        all
    }

    fn segments(&mut self, amounts: &Amounts, asks: bool) -> String {
        let given = WAYS.iter().zip(amounts).skip(1).filter(|(_, it)| **it != 0);
        let all = given.map(|((group, reason, _), it)| format!("CAS*{group}*{reason}*{it}~"));
        self.list(all.chain(asks.then(|| format!("AMT*EAF*{}~", share(amounts)))).collect())
            .concat()
    }

    fn x12(
        &mut self,
        charges: &[Dollars],
        plans: &[(Vec<Amounts>, Levels)],
    ) -> (String, Option<Remainder>) {
        let order = ["P", "S", "T", "A"];
        let mut lines =
            Vec::from_iter(charges.iter().map(|it| format!("LX*1~SV1*HC:1*{it}*UN*1~")));
        let mut others = Vec::new();
        for (name, (plan, (by_line, of_claim))) in order.iter().zip(plans).rev() {
            let (all, asks) = (total(plan), self.random.random());
            for (line, it) in lines.iter_mut().zip(plan).filter(|_| *by_line) {
                *line += &format!("SVD*{name}*{}~{}", it[PAID], self.segments(it, asks));
            }
            let own = if *of_claim { self.segments(&all, asks) } else { String::new() };
            others.push(format!("SBR*{name}~{own}AMT*D*{}~NM1*PR*2*Q*****PI*{name}~", all[PAID]));
        }
        let text = format!(
            "NM1*85*2*H*****XX*1~SBR*{}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*9~CLM*A*{}***11:B:1~{}{}",
            order[plans.len()],
            charges.iter().sum::<Dollars>(),
            self.list(others).concat(),
            lines.concat()
        );
        (text.clone(), read_837(&text))
    }

    /// Each amount by its group, by its category, or by both.
    fn entries(&mut self, amounts: &Amounts) -> Vec<Value> {
        let entry = |code: &str, dollars: i64| json!({ "category": { "coding": [{ "code": code }] }, "amount": { "value": dollars } });
        let mut all = Vec::new();
        for (way, (group, reason, category)) in WAYS.into_iter().enumerate().skip(1) {
            // A discount stands for all of a list's write-offs.
            let category = category.filter(|_| way != WRITTEN_OFF || amounts[11..] == [0; 2]);
            let category = category.filter(|_| amounts[way] != 0 && self.random.random());
            all.extend(category.map(|code| entry(code, amounts[way])));
            if amounts[way] != 0 && (category.is_none() || self.random.random()) {
                all.push(entry(group, amounts[way]));
                all.last_mut().unwrap()["reason"] = json!({ "coding": [{ "code": reason }] });
            }
        }
        all.extend(self.random.random_bool(0.3).then(|| entry("memberliability", share(amounts))));
        let paid = *["benefit", "paidtoprovider"].choose(&mut self.random).unwrap();
        self.list(all).into_iter().chain([entry(paid, amounts[PAID])]).collect()
    }

    fn fhir(
        &mut self,
        charges: &[Dollars],
        plans: &[(Vec<Amounts>, Levels)],
    ) -> (String, Option<Remainder>) {
        let response = |(id, (plan, (by_line, of_claim))): (usize, &(Vec<Amounts>, Levels))| {
            let items = plan.iter().zip(1..).filter(|_| *by_line);
            let items = items.map(
                |(it, at): (_, u8)| json!({ "itemSequence": at, "adjudication": self.entries(it) }),
            );
            let items = items.collect();
            let mut response = json!({ "resourceType": "ClaimResponse", "id": id.to_string(), "item": self.list(items) });
            let fields = *[&["total"][..], &["adjudication"], &["total", "adjudication"]]
                .choose(&mut self.random)
                .unwrap();
            for field in fields.iter().filter(|_| *of_claim) {
                response[field] = self.entries(&total(plan)).into();
            }
            response
        };
        secondary_claim(charges, plans.iter().enumerate().rev().map(response).collect())
    }
}

fn check(spoils: bool) {
    let mut wrong = Vec::new();
    for seed in 0..CLAIMS / 5 {
        let random = &mut StdRng::seed_from_u64(seed);
        let charges =
            Vec::from_iter((0..random.random_range(1..=4)).map(|_| random.random_range(1..=12)));
        let history = draw(&charges, random);
        for write in [Writer::x12, Writer::fhir, Writer::x12, Writer::fhir] {
            let mut order = Vec::from_iter(0..charges.len());
            order.shuffle(random);
            let charges = Vec::from_iter(order.iter().map(|place| charges[*place]));
            let plans = Vec::from_iter(history.iter().map(|plan| {
                let levels = *[(true, false), (false, true), (true, true)].choose(random).unwrap();
                (Vec::from_iter(order.iter().map(|place| plan[*place])), levels)
            }));
            let (last, (by_line, _)) = plans.last().unwrap();
            let left = Vec::from_iter(last.iter().map(|line| 100 * share(line) as u32));
            let in_all = left.iter().sum();
            // The same amounts, stated in a claim's own fields, are all that such a document allows.
            let is_same = |it: &Remainder| {
                it.cents() == in_all
                    && it.covers(&left, None)
                    && (!by_line || (0..left.len()).all(|place| it.most_of(place) == left[place]))
            };
            let is_told = |it: &Remainder| spoils && it.cents() < in_all && !it.doubts.is_empty();
            let mut writer = Writer { random: StdRng::from_rng(random), spoils };
            let (text, found) = write(&mut writer, &charges, &plans);
            let is_right =
                |it: &Remainder| is_same(it) || is_told(it) || (spoils && it.cents() == in_all);
            if !found.as_ref().map_or(spoils, is_right) {
                wrong.push(format!(
                    "{:?}, where {left:?} is left: {text}",
                    found.map(|it| it.cents())
                ));
            }
        }
    }
    assert_none(wrong);
}

#[test]
fn a_claim_leaves_the_same_however_it_is_written() {
    check(false);
}

#[test]
fn an_amount_that_is_repeated_or_left_out_never_changes_what_is_left_in_silence() {
    check(true);
}
