//! Random secondary and later claims, in both formats, against a plain model.
//!
//! Each plan splits a line's charge into its payment, the patient's share and its adjustments. What is then left
//! of the line is what was left before less that payment, and at most that share. A document gives only some of
//! these figures. So the model tries every history that has those, which small amounts make possible.
//!
//! A claim is refused exactly if a plan has left a share and does not state it, or leaves nothing and does not balance.
//! It has a doubt exactly if a plan has not accounted for all of the charges, or if the last one's share is more than was left.
//! No doubt excuses an amount.

mod balanced;
mod recoded;
mod respelt;

use std::collections::BTreeSet;

use ledgerline_x12::Remainder;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::documents::fhir::resource::Resource;

const CLAIMS: u64 = 10_000;

type Dollars = u32;

/// What a plan has done with a line, or with all of them.
#[derive(Clone, Copy, Default)]
struct Split {
    paid: Dollars,
    share: Dollars,
    adjusted: Dollars,
}

/// What a document says of that.
#[derive(Clone, Copy)]
struct Figures {
    paid: Dollars,
    share: Option<Dollars>,
    adjusted: Option<Dollars>,
    /// The payment and the share together.
    eligible: Dollars,
}

struct Report {
    /// What it has really done.
    all: Split,
    whole: Figures,
    lines: Vec<Option<Figures>>,
    /// It is for the whole claim, and the lines' payments are given as they were before it came off.
    deductible: Dollars,
}

/// What the words that a document has chosen for a report let a reader see.
struct Told {
    has_priced: bool,
    is_accounted_for: bool,
    /// Whether the claim does not balance, and its own share is just that of its lines, so that it counts only once.
    may_repeat: bool,
    /// Whether it gives its write-offs as the earlier plans', and says nothing of a share.
    blames_earlier: bool,
}

fn sum(lines: &[Split]) -> Split {
    lines.iter().fold(Split::default(), |sum, it| Split {
        paid: sum.paid + it.paid,
        share: sum.share + it.share,
        adjusted: sum.adjusted + it.adjusted,
    })
}

fn splits(charge: Dollars, owed: Dollars) -> Vec<Split> {
    let split = |paid, share| Split { paid, share, adjusted: charge - paid - share };
    (0..=owed).flat_map(|paid| (0..=charge - paid).map(move |share| split(paid, share))).collect()
}

/// A plan that neither pays nor leaves anything has only turned the claim away, unless it is the last.
fn left_after(owed: &[Dollars], lines: &[Split], is_last: bool) -> Vec<Dollars> {
    let is_passed_over = !is_last && sum(lines).paid + sum(lines).share == 0;
    let left = |(owed, it): (&Dollars, &Split)| (owed - it.paid).min(it.share);
    if is_passed_over { owed.to_vec() } else { owed.iter().zip(lines).map(left).collect() }
}

/// Whether a plan has written all off, and no later one is seen to have priced the claim. Each comes with whether it is.
fn is_settled(plans: &[(Split, bool)]) -> bool {
    let last_priced = plans.iter().rposition(|(_, has_priced)| *has_priced).unwrap_or(0);
    plans[last_priced..].iter().any(|(all, _)| all.paid + all.share == 0)
}

impl Figures {
    /// Adjustments that are given need not be all that there are.
    fn fit(&self, split: &Split, deductible: Dollars) -> bool {
        (split.paid..=split.paid + deductible).contains(&self.paid)
            && self.share.is_none_or(|share| self.paid + share == split.paid + split.share)
            && self.adjusted.is_none_or(|adjusted| adjusted <= split.adjusted)
    }
}

impl Report {
    fn draw(lines: &[Split], random: &mut StdRng) -> Report {
        let [shown, shares, adjustments] =
            [(); 3].map(|()| *[0., 0.5, 1., 1.].choose(random).unwrap());
        let has_deductible = shown == 1. && random.random_bool(0.2);
        let mut deductible = 0;
        let mut figures = |split: &Split| {
            let moved = if has_deductible { random.random_range(0..=split.share) } else { 0 };
            deductible += moved;
            let share = random.random_bool(shares).then_some(split.share - moved);
            let adjusted = random.random_bool(adjustments).then_some(split.adjusted);
            random.random_bool(shown).then_some(Figures {
                paid: split.paid + moved,
                share,
                adjusted,
                eligible: split.paid + split.share,
            })
        };
        let (given, all) = (Vec::from_iter(lines.iter().map(&mut figures)), sum(lines));
        let mut report = Report {
            all,
            whole: Figures {
                paid: all.paid,
                share: None,
                adjusted: None,
                eligible: all.paid + all.share,
            },
            lines: given,
            deductible,
        };
        // Some shares without their total would pass for all, and so would some adjustments without any share.
        let by_line = report.of_lines(|it| it.share);
        let needs_share = deductible > 0 || by_line.is_some_and(|it| it < all.share);
        report.whole.share = (needs_share || random.random()).then_some(all.share);
        let lacks_some = report.of_lines(|it| it.adjusted).unwrap_or(0) < all.adjusted;
        let needs_adjusted = lacks_some && report.whole.share.or(by_line).is_none();
        report.whole.adjusted = (needs_adjusted || random.random()).then_some(all.adjusted);
        report
    }

    fn of_lines(&self, figure: fn(&Figures) -> Option<Dollars>) -> Option<Dollars> {
        self.lines.iter().flatten().filter_map(figure).reduce(|sum, next| sum + next)
    }

    fn stated(&self, figure: fn(&Figures) -> Option<Dollars>) -> Dollars {
        figure(&self.whole).or(self.of_lines(figure)).unwrap_or(0)
    }

    /// Whether it leaves in doubt what was paid on each line.
    fn is_in_doubt(&self) -> bool {
        self.of_lines(|it| Some(it.paid)).is_some_and(|paid| paid < self.whole.paid)
            || (self.deductible > 0 && self.lines.len() > 1)
    }

    /// Every way in which the plan can have ruled, if so much was `owed`.
    fn readings(&self, charges: &[Dollars], owed: &[Dollars], share: Dollars) -> Vec<Vec<Split>> {
        let mut all = vec![Vec::new()];
        for (place, given) in self.lines.iter().enumerate() {
            let mut line = splits(charges[place], owed[place]);
            line.retain(|split| given.is_none_or(|it| it.fit(split, self.deductible)));
            let longer = |start: &Vec<Split>| {
                Vec::from_iter(line.iter().map(|it| [start, &[*it][..]].concat()))
            };
            all = all.iter().flat_map(longer).collect();
        }
        all.retain(|lines| (sum(lines).paid, sum(lines).share) == (self.whole.paid, share));
        all
    }
}

fn x12(
    charges: &[Dollars],
    reports: &[Report],
    told: &mut Vec<Told>,
    random: &mut StdRng,
) -> (String, Option<Remainder>) {
    let order = ["P", "S", "T", "A"];
    let mut lines = Vec::from_iter(charges.iter().map(|it| format!("LX*1~SV1*HC:1*{it}*UN*1~")));
    let mut text = format!(
        "NM1*85*2*H*****XX*1~SBR*{}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*9~CLM*A*{}***11:B:1~",
        order[reports.len()],
        charges.iter().sum::<Dollars>()
    );
    let segment =
        |start: &str, it: Option<Dollars>| it.map_or(String::new(), |it| format!("{start}*{it}~"));
    for (plan, report) in order.iter().zip(reports) {
        let group = *["CAS*CO*45", "CAS*PI*45", "CAS*OA*23"].choose(random).unwrap();
        let share = *["CAS*PR*2", "AMT*EAF"].choose(random).unwrap();
        let rest = |figure: fn(&Figures) -> _| {
            Some(figure(&report.whole)? - report.of_lines(figure).unwrap_or(0))
        };
        text += &format!("SBR*{plan}~AMT*D*{}~", report.whole.paid);
        text += &segment(group, rest(|it| it.adjusted));
        let is_adjustment = random.random();
        // An `AMT*EAF` answers for all the rest of its claim or its line.
        let answered = |(line, charge): (&Option<Figures>, &Dollars)| {
            let line = line.filter(|it| it.share.is_some() && share == "AMT*EAF")?;
            Some(charge - line.paid - line.adjusted.unwrap_or(0))
        };
        let answered: Dollars = report.lines.iter().zip(charges).filter_map(answered).sum();
        let of_lines = report.of_lines(|it| it.share).filter(|_| share != "AMT*EAF").unwrap_or(0);
        let shared = of_lines
            + if is_adjustment { rest(|it| it.share).unwrap_or(0) } else { report.deductible };
        let (paid, adjusted) = (report.all.paid, report.stated(|it| it.adjusted));
        told.push(Told {
            may_repeat: shared == 2 * of_lines
                && of_lines > report.deductible
                && adjusted < report.all.adjusted,
            blames_earlier: group == "CAS*OA*23"
                && report.deductible == 0
                && report.whole.share.or(report.of_lines(|it| it.share)).is_none(),
            has_priced: paid + shared > 0 || (adjusted > 0 && group != "CAS*OA*23"),
            is_accounted_for: (!is_adjustment && report.whole.share.is_some())
                || paid + adjusted + shared + answered >= charges.iter().sum(),
        });
        text += &match is_adjustment {
            true => segment("CAS*PR*1", rest(|it| it.share)),
            false => {
                segment("CAS*PR*1", Some(report.deductible).filter(|it| *it > 0))
                    + &segment("AMT*EAF", report.whole.share)
            }
        };
        text += &format!("NM1*PR*2*Q*****PI*{plan}~");
        for (line, given) in lines.iter_mut().zip(&report.lines) {
            let Some(it) = given else { continue };
            *line += &format!(
                "SVD*{plan}*{}~{}{}",
                it.paid,
                segment(group, it.adjusted),
                segment(share, it.share)
            );
        }
    }
    text.extend(lines);
    let remainder = read_837(&text);
    (text, remainder)
}

/// `None` if it is refused.
fn read_837(text: &str) -> Option<Remainder> {
    Some(ledgerline_x12::Claim::from_text(text)?.earlier?.remainder).filter(|it| it.flaw.is_none())
}

fn entry(code: &str, dollars: Dollars) -> Value {
    let system = if code.len() == 2 {
        "https://x12.org/codes/claim-adjustment-group-codes"
    } else {
        "urn:other"
    };
    json!({ "category": { "coding": [{ "system": system, "code": code }] }, "amount": { "value": dollars } })
}

fn response(id: usize, report: &Report, told: &mut Vec<Told>, random: &mut StdRng) -> Value {
    let group = *["CO", "PI", "discount"].choose(random).unwrap();
    let has_rates: bool = random.random();
    let mut word = || *["PR", "memberliability", "copay"].choose(random).unwrap();
    let entries = |it: &Figures, word: &str| {
        let (share, rate) =
            (it.share.map(|it| entry(word, it)), has_rates.then(|| entry("eligible", it.eligible)));
        Value::from_iter(
            [Some(entry("benefit", it.paid)), share, rate, it.adjusted.map(|it| entry(group, it))]
                .into_iter()
                .flatten(),
        )
    };
    let (mut whole, word, of_whole) = (report.whole, word(), word());
    // Beside a share of the whole Claim, only a total that is called a share counts. It may go without saying.
    if report.deductible > 0 && report.lines.iter().flatten().all(|it| it.share.is_some()) {
        whole.share = whole.share.filter(|_| random.random());
    }
    let of_whole = if report.deductible > 0 { "PR" } else { of_whole };
    let shares = [(word, report.of_lines(|it| it.share)), (of_whole, whole.share)];
    let adjusted = report.stated(|it| it.adjusted);
    told.push(Told {
        may_repeat: false,
        blames_earlier: false,
        has_priced: whole.paid + adjusted > 0
            || shares.iter().any(|it| it.0 == "copay" && it.1 > Some(0)),
        is_accounted_for: adjusted == report.all.adjusted || (has_rates && whole.eligible > 0),
    });
    let total = entries(&whole, of_whole);
    let item = |(it, at): (&Option<Figures>, u8)| {
        Some(json!({ "itemSequence": at, "adjudication": entries(it.as_ref()?, word) }))
    };
    json!({
        "resourceType": "ClaimResponse", "id": id.to_string(), "total": total,
        "item": Value::from_iter(report.lines.iter().zip(1..).filter_map(item)),
        "adjudication": Value::from_iter((report.deductible > 0).then(|| entry("PR", report.deductible))),
    })
}

fn fhir(
    charges: &[Dollars],
    reports: &[Report],
    told: &mut Vec<Told>,
    random: &mut StdRng,
) -> (String, Option<Remainder>) {
    let responses = reports.iter().enumerate().map(|(id, it)| response(id, it, told, random));
    secondary_claim(charges, responses.collect())
}

fn secondary_claim(charges: &[Dollars], responses: Vec<Value>) -> (String, Option<Remainder>) {
    let item = |(charge, at): (_, u8)| json!({ "sequence": at, "net": { "value": charge }, "productOrService": {} });
    let plan = |id| json!({ "claimResponse": { "reference": format!("#{id}") } });
    let party = json!({ "reference": "Any/1" });
    let claim = json!({
        "resourceType": "Claim", "id": "1", "status": "active", "use": "claim", "type": {},
        "patient": party, "provider": party, "insurer": party,
        "item": Value::from_iter(charges.iter().zip(1..).map(item)),
        "insurance": Value::from_iter((0..responses.len()).map(plan).chain([json!({ "focal": true })])),
        "contained": responses,
    });
    let text = claim.to_string();
    let remainder = Resource::parse(text.as_bytes())
        .ok()
        .and_then(|it| it.remainder)
        .filter(|it| it.flaw.is_none());
    (text, remainder)
}

fn assert_none(mut wrong: Vec<String>) {
    wrong.sort_by_key(String::len);
    assert!(
        wrong.is_empty(),
        "{} are wrong, such as\n{}",
        wrong.len(),
        wrong[..wrong.len().min(5)].join("\n")
    );
}

/// One claim, and what its plans have done.
struct Case {
    charges: Vec<Dollars>,
    reports: Vec<Report>,
    /// What is left of each line, in every history that has those reports.
    possible: BTreeSet<Vec<Dollars>>,
    /// The least that any plan has left in all, or that was billed, less all that has been paid since.
    most: Dollars,
}

impl Case {
    fn draw(random: &mut StdRng) -> Case {
        let charges =
            Vec::from_iter((0..random.random_range(1..=3)).map(|_| random.random_range(1..=4)));
        let (mut owed, mut possible) = (charges.clone(), BTreeSet::from([charges.clone()]));
        let (mut reports, mut most) = (Vec::new(), charges.iter().sum::<Dollars>());
        for later in (0..random.random_range(1..=3)).rev() {
            let draw = |(charge, owed): (&_, &_)| *splits(*charge, *owed).choose(random).unwrap();
            let lines = Vec::from_iter(charges.iter().zip(&owed).map(draw));
            let (report, all) = (Report::draw(&lines, random), sum(&lines));
            let next = |owed: &Vec<_>| {
                let readings = report.readings(&charges, owed, all.share);
                Vec::from_iter(readings.iter().map(|lines| left_after(owed, lines, later == 0)))
            };
            possible = possible.iter().flat_map(next).collect();
            owed = left_after(&owed, &lines, later == 0);
            most = left_after(&[most], &[all], later == 0)[0];
            reports.push(report);
        }
        Case { charges, reports, possible, most }
    }

    /// Whether a plan has put down to the earlier ones some of what they left to the patient.
    fn loses_a_share(&self, told: &[Told]) -> bool {
        let mut owed: Option<Dollars> = None;
        self.reports.iter().enumerate().any(|(turn, Report { all, .. })| {
            let unpaid = owed.map(|it| it.saturating_sub(all.paid));
            if all.paid + all.share == 0 && told[turn + 1..].iter().any(|it| it.has_priced) {
                return false;
            }
            owed = Some(unpaid.map_or(all.share, |it| it.min(all.share)));
            told[turn].blames_earlier && unpaid > Some(0)
        })
    }

    /// Prices the lines at these `places`, as if the others were denied.
    fn check(&self, places: &[usize], mut remainder: Remainder, told: &[Told], text: &str) {
        let Case { charges, possible, most, .. } = self;
        let paid =
            Vec::from_iter(places.iter().map(|it| remainder.take(*it, 100 * charges[*it]) / 100));
        let total: Dollars = paid.iter().sum();
        let left = || possible.iter().map(|left| places.iter().map(|it| left[*it]));
        let was_left = left().any(|left| left.zip(&paid).all(|(left, paid)| *paid <= left));
        let repeats = self.reports.iter().zip(told).filter(|(_, told)| told.may_repeat);
        let uncounted: Dollars = repeats.map(|(it, _)| it.all.share / 2).sum();
        let is_enough = left().any(|left| left.sum::<Dollars>() <= total + uncounted);
        // A share of the whole claim names no line, so only its total can be held against the lines.
        let is_in_doubt = self.reports.iter().any(Report::is_in_doubt);
        assert!(
            total <= *most && is_enough && (was_left || is_in_doubt),
            "{paid:?} on {places:?} of {possible:?}: {text}"
        );
    }
}

/// Writes a claim, and reads it as an insurer does.
type Format = fn(&[Dollars], &[Report], &mut Vec<Told>, &mut StdRng) -> (String, Option<Remainder>);

fn check(format: Format) {
    for seed in 0..CLAIMS {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut case, mut told) = (Case::draw(random), Vec::new());
        let (text, remainder) = format(&case.charges, &case.reports, &mut told, random);
        let hides_a_share = case.reports.iter().any(|it| it.stated(|it| it.share) < it.all.share);
        let is_unexplained =
            |(it, told): (&Report, &Told)| it.all.share == 0 && !told.is_accounted_for;
        let is_refused = hides_a_share || case.reports.iter().zip(&told).any(is_unexplained);
        assert_eq!(remainder.is_none(), is_refused, "{text}");
        let Some(remainder) = remainder else { continue };
        let plans = Vec::from_iter(
            case.reports.iter().zip(&told).map(|(it, told)| (it.all, told.has_priced)),
        );
        if is_settled(&plans) {
            (case.possible, case.most) = ([vec![0; case.charges.len()]].into(), 0);
        }
        let is_cut = remainder.cents() < 100 * plans[plans.len() - 1].0.share;
        let is_in_doubt =
            is_cut || case.loses_a_share(&told) || told.iter().any(|it| !it.is_accounted_for);
        assert_eq!(!remainder.doubts.is_empty(), is_in_doubt, "{:?}: {text}", remainder.doubts);
        for denied in 0..1 << case.charges.len() {
            let places = (0..case.charges.len()).filter(|place| denied >> place & 1 == 0);
            case.check(&Vec::from_iter(places), remainder.clone(), &told, &text);
        }
    }
}

#[test]
fn an_837_is_paid_what_its_earlier_plans_can_have_left() {
    check(x12);
}

#[test]
fn a_fhir_claim_is_paid_what_its_earlier_plans_can_have_left() {
    check(fhir);
}
