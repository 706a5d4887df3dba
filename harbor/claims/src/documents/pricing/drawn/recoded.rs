//! Random claims whose earlier plans have bundled, split or ruled again on their lines, and have given every figure.
//!
//! Each has one history, so what is left is known exactly. A copy in which one thing is then spoilt must be refused, or
//! be paid no more, and less only with a doubt.

use rand::seq::SliceRandom;

use super::*;

struct Case {
    charges: Vec<Dollars>,
    /// The places of the lines that the plans rule on as one. The first is the one that the others are bundled into.
    bundles: Vec<Vec<usize>>,
    /// What each plan has done with each bundle.
    plans: Vec<Vec<Split>>,
    left: Vec<Dollars>,
    /// What each plan's response calls the patient's share.
    words: Vec<&'static str>,
}

impl Case {
    fn draw(most_plans: usize, random: &mut StdRng) -> Case {
        let lines = random.random_range(1..=4);
        let charges = Vec::from_iter((0..lines).map(|_| random.random_range(1..=5)));
        let mut places = Vec::from_iter(0..lines);
        places.shuffle(random);
        let bundles =
            Vec::from_iter(places.chunk_by(|_, _| random.random_bool(0.4)).map(Vec::from));
        let sums = Vec::from_iter(bundles.iter().map(|it| it.iter().map(|at| charges[*at]).sum()));
        let (mut left, mut plans) = (sums.clone(), Vec::new());
        for later in (0..random.random_range(1..=most_plans)).rev() {
            let draw = |(charge, owed): (&_, &_)| *splits(*charge, *owed).choose(random).unwrap();
            let plan = Vec::from_iter(sums.iter().zip(&left).map(draw));
            left = left_after(&left, &plan, later == 0);
            plans.push(plan);
        }
        let word = |_| *["PR", "memberliability", "copay"].choose(random).unwrap();
        let words = (0..plans.len()).map(word).collect();
        Case { charges, bundles, plans, left, words }
    }

    /// As its document tells it, in which a share may not be known for cost sharing.
    fn told(mut self, is_fhir: bool) -> Case {
        let told = |(plan, word): (&Vec<Split>, &&str)| {
            let all = sum(plan);
            (all, all.paid + all.adjusted > 0 || (all.share > 0 && (!is_fhir || *word == "copay")))
        };
        if is_settled(&Vec::from_iter(self.plans.iter().zip(&self.words).map(told))) {
            self.left.fill(0);
        }
        self
    }

    /// What is paid on each bundle and what should be, if the lines whose bits are set in `denied` are.
    fn priced(&self, mut remainder: Remainder, denied: usize) -> [Vec<Dollars>; 2] {
        let allowed =
            |(place, charge): (usize, &Dollars)| charge * (denied >> place & 1 == 0) as u32;
        let allowed = Vec::from_iter(self.charges.iter().enumerate().map(allowed));
        let paid =
            allowed.iter().enumerate().map(|(place, it)| remainder.take(place, 100 * it) / 100);
        let [paid, allowed] = [paid.collect(), allowed.clone()].map(|all: Vec<Dollars>| {
            Vec::from_iter(
                self.bundles.iter().map(|it| it.iter().map(|at| all[*at]).sum::<Dollars>()),
            )
        });
        [paid, allowed.iter().zip(&self.left).map(|(allowed, left)| *allowed.min(left)).collect()]
    }
}

/// It, or two that add up to it.
fn parts(whole: Split, random: &mut StdRng) -> Vec<Split> {
    let [paid, share, adjusted] =
        [whole.paid, whole.share, whole.adjusted].map(|it| random.random_range(0..=it));
    let rest = Split {
        paid: whole.paid - paid,
        share: whole.share - share,
        adjusted: whole.adjusted - adjusted,
    };
    if random.random() { vec![whole] } else { vec![Split { paid, share, adjusted }, rest] }
}

/// A plan's rulings on the line that has the figures of a bundle, and is `raised` by the charges of the others.
fn rulings(plan: &str, mut whole: Split, mut raised: Dollars, random: &mut StdRng) -> String {
    let ruling = |sign: &str, Split { paid, share, adjusted }| {
        format!("SVD*{plan}*{sign}{paid}~CAS*CO*45*{sign}{adjusted}~CAS*PR*2*{sign}{share}~")
    };
    let (mut text, above_charge) = (String::new(), random.random_range(0..=1));
    if random.random_bool(0.2) {
        let mistaken = Split { paid: 2, share: 1, adjusted: 3 };
        text += &(ruling("", mistaken) + &ruling("-", mistaken));
    }
    (whole.adjusted, raised) = (whole.adjusted + above_charge, raised + above_charge);
    text.extend(parts(whole, random).into_iter().map(|it| ruling("", it)));
    if raised > 0 {
        text += &format!("CAS*{}*94*-{raised}~", ["CO", "OA"].choose(random).unwrap());
    }
    text
}

/// Its segments from the first other plan on, which are all that is spoilt, come second.
fn x12(case: &Case, random: &mut StdRng) -> [String; 2] {
    let Case { charges, bundles, plans, .. } = case;
    let line = |(charge, number): (_, u8)| format!("LX*{number}~SV1*HC:1*{charge}*UN*1~");
    let (mut lines, mut text) = (Vec::from_iter(charges.iter().zip(1..).map(line)), String::new());
    let order = ["P", "S", "T", "A"];
    for (plan, splits) in order.iter().zip(plans) {
        let all = sum(splits);
        let said = if random.random() { format!("AMT*EAF*{}~", all.share) } else { String::new() };
        text += &format!("SBR*{plan}~AMT*D*{}~{said}NM1*PR*2*Q*****PI*{plan}~", all.paid);
        for (places, split) in bundles.iter().zip(splits) {
            let raised = places[1..].iter().map(|place| charges[*place]).sum();
            lines[places[0]] += &rulings(plan, *split, raised, random);
            for place in &places[1..] {
                let (into, group) = (places[0] + 1, ["CO", "OA", "PI"].choose(random).unwrap());
                lines[*place] +=
                    &format!("SVD*{plan}*0****{into}~CAS*{group}*97*{}~", charges[*place]);
            }
        }
    }
    let start = format!(
        "NM1*85*2*H*****XX*1~SBR*{}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*9~CLM*A*{}***11:B:1~",
        order[plans.len()],
        charges.iter().sum::<Dollars>()
    );
    [start, text + &lines.concat()]
}

/// Repeats a segment, or changes an amount or its sign.
fn spoilt_x12(text: &str, random: &mut StdRng) -> String {
    let mut segments = Vec::from_iter(text.split_terminator('~').map(String::from));
    let has_amount =
        |at: &usize| ["AMT", "CAS", "SVD"].iter().any(|it| segments[*at].starts_with(it));
    let at = *Vec::from_iter((0..segments.len()).filter(has_amount)).choose(random).unwrap();
    let mut elements = Vec::from_iter(segments[at].split('*').map(String::from));
    let amount = if elements[0] == "CAS" { 3 } else { 2 };
    let old: i32 = elements[amount].parse().unwrap();
    elements[amount] = match random.random_range(0..4) {
        0 => (-old).to_string(),
        1 => random.random_range(0..=9).to_string(),
        2 => String::new(),
        _ => {
            segments.insert(at, segments[at].clone());
            old.to_string()
        }
    };
    segments[at] = elements.join("*");
    segments.join("~") + "~"
}

fn response(id: usize, case: &Case, random: &mut StdRng) -> Value {
    let word = case.words[id];
    let entries = |it: Split| {
        json!([entry("benefit", it.paid), entry(word, it.share), entry("CO", it.adjusted)])
    };
    let (mut items, mut added) = (Vec::new(), Vec::new());
    for (places, split) in case.bundles.iter().zip(&case.plans[id]) {
        let mut parts = parts(*split, random);
        let sequences = Vec::from_iter(places.iter().map(|place| place + 1));
        if places.len() == 1 && random.random() {
            items.push(
                json!({ "itemSequence": sequences[0], "adjudication": entries(parts.remove(0)) }),
            );
        } else if random.random() {
            items.extend(
                sequences
                    .iter()
                    .map(|it| json!({ "itemSequence": it, "adjudication": [entry("benefit", 0)] })),
            );
        }
        added.extend(
            parts
                .into_iter()
                .map(|it| json!({ "itemSequence": sequences, "adjudication": entries(it) })),
        );
    }
    let total = if random.random() { entries(sum(&case.plans[id])) } else { json!([]) };
    json!({ "resourceType": "ClaimResponse", "id": id.to_string(), "item": items, "addItem": added, "total": total })
}

fn responses(case: &Case, random: &mut StdRng) -> Vec<Value> {
    (0..case.plans.len()).map(|id| response(id, case, random)).collect()
}

/// Repeats an item or an entry, or changes an amount.
fn spoil(response: &mut Value, random: &mut StdRng) {
    let is_there = |field: &&str| response[*field].get(0).is_some();
    let field = *Vec::from_iter(["item", "addItem", "total"].into_iter().filter(is_there))
        .choose(random)
        .unwrap();
    let mut list = response[field].as_array_mut().unwrap();
    if field != "total" && random.random_bool(0.8) {
        let at = random.random_range(0..list.len());
        list = list[at]["adjudication"].as_array_mut().unwrap();
    }
    let at = random.random_range(0..list.len());
    match list[at].get_mut("amount").filter(|_| random.random()) {
        Some(amount) => amount["value"] = random.random_range(-1..=9).into(),
        None => list.push(list[at].clone()),
    }
}

/// Writes a claim, spoilt or not, and reads it as an insurer does.
fn in_x12(case: &Case, is_spoilt: bool, random: &mut StdRng) -> (String, Option<Remainder>) {
    let [start, rest] = x12(case, random);
    let text = start + &if is_spoilt { spoilt_x12(&rest, random) } else { rest };
    let remainder = read_837(&text);
    (text, remainder)
}

fn in_fhir(case: &Case, is_spoilt: bool, random: &mut StdRng) -> (String, Option<Remainder>) {
    let mut responses = responses(case, random);
    if is_spoilt {
        spoil(&mut responses[0], random);
    }
    secondary_claim(&case.charges, responses)
}

fn check(is_fhir: bool, is_spoilt: bool) {
    let mut wrong = Vec::new();
    for seed in 0..CLAIMS {
        let random = &mut StdRng::seed_from_u64(seed);
        let case = Case::draw(if is_spoilt { 1 } else { 3 }, random).told(is_fhir);
        let (text, remainder) = if is_fhir { in_fhir } else { in_x12 }(&case, is_spoilt, random);
        let is_right = |remainder: &Remainder, denied| {
            let [paid, owed] = case.priced(remainder.clone(), denied);
            let is_cut = case.left.iter().sum::<Dollars>() < sum(case.plans.last().unwrap()).share;
            match is_spoilt {
                true => {
                    paid.iter().zip(&owed).all(|(paid, owed)| paid <= owed)
                        && (paid == owed || !remainder.doubts.is_empty())
                }
                false => paid == owed && remainder.doubts.is_empty() != is_cut,
            }
        };
        let mut denials = 0..1 << case.charges.len();
        if !remainder.map_or(is_spoilt, |it| denials.all(|denied| is_right(&it, denied))) {
            wrong.push(format!("{:?} is left of {:?}: {text}", case.left, case.bundles));
        }
    }
    assert_none(wrong);
}

#[test]
fn an_837_is_paid_exactly_what_is_left_of_lines_that_were_bundled_or_split() {
    check(false, false);
}

#[test]
fn a_fhir_claim_is_paid_exactly_what_is_left_of_items_that_were_bundled_or_split() {
    check(true, false);
}

#[test]
fn an_837_with_one_wrong_figure_is_rejected_or_is_paid_no_more() {
    check(false, true);
}

#[test]
fn a_fhir_claim_with_one_wrong_figure_is_refused_or_is_paid_no_more() {
    check(true, true);
}
