//! Random 837s as billing systems write them: several interchanges, groups, sets and levels, with
//! dependants and other plans, in any delimiters and line breaks. Each claim must be paid to the cent.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::desk::Desk;
use super::remittances::checked_total;
use crate::common::tools::{repository, succeed, tool};

/// Each with its fee in cents. The last has none.
const CODES: [(&str, u32); 3] = [("99213", 15_000), ("73721", 120_000), ("J1100", 0)];

/// Those of elements, components, repetitions and segments, and what follows a segment.
const DELIMITERS: [([char; 4], &str); 6] = [
    (['*', ':', '^', '~'], ""),
    (['*', ':', '^', '~'], "\r\n"),
    (['|', '>', '!', '\''], "\n"),
    (['*', '<', '{', '\n'], ""),
    (['\x1d', '\x1f', '\x1e', '\x1c'], ""),
    (['^', '*', ':', '\r'], "\n"),
];

const ADDRESS: &str = "N3*1 QUAY STREET~N4*PORTLAND*ME*041011234";

/// The segments of a file in the usual delimiters, and what each of its claims must come to.
struct Export {
    dice: StdRng,
    seed: u64,
    is_professional: bool,
    levels: usize,
    /// By `CLM01`: the patient, and the cents that are paid. `None` if it must be rejected.
    due: BTreeMap<String, Option<(String, u32)>>,
}

impl Export {
    fn some(
        &mut self,
        most: usize,
        mut part: impl FnMut(&mut Export, usize) -> String,
    ) -> (usize, String) {
        let count = self.dice.random_range(1..=most);
        (count, (1..=count).map(|number| part(self, number)).collect())
    }

    fn dollars(&mut self, cents: u32) -> String {
        let text = format!("{}.{:02}", cents / 100, cents % 100);
        let short = text.trim_end_matches('0').trim_end_matches('.');
        if self.dice.random_bool(0.5) { short.into() } else { text }
    }

    fn interchange(&mut self, number: usize) -> String {
        let (groups, text) = self.some(2, Export::group);
        let (blank, parties) = (" ".repeat(10), "ZZ*STBRENDAN      *ZZ*HARBOR         ");
        format!(
            "ISA*00*{blank}*00*{blank}*{parties}*270106*0930*^*00501*{number:09}*0*P*:~{text}IEA*{groups}*{number:09}~"
        )
    }

    fn group(&mut self, number: usize) -> String {
        self.is_professional = self.dice.random_bool(0.5);
        let guide = if self.is_professional { "005010X222A1" } else { "005010X223A2" };
        let (sets, text) = self.some(2, |export, number| {
            export.levels = 0;
            let (_, providers) = export.some(2, |export, _| export.provider());
            let text = format!(
                "ST*837*{number:04}*{guide}~BHT*0019*00*B{}-{}*20270106*093015*CH~\
                 NM1*41*2*ST BRENDAN*****46*STBRENDAN~PER*IC*OFFICE*TE*5555550100~\
                 NM1*40*2*HARBOR*****46*HARBOR~{providers}",
                export.seed,
                export.due.len(),
            );
            format!("{text}SE*{}*{number:04}~", text.matches('~').count() + 1)
        });
        format!("GS*HC*STBRENDAN*HARBOR*20270106*0930*{number}*X*{guide}~{text}GE*{sets}*{number}~")
    }

    fn level(&mut self) -> usize {
        self.levels += 1;
        self.levels
    }

    fn provider(&mut self) -> String {
        let own = self.level();
        let (_, below) = self.some(2, |export, _| export.subscriber(own));
        format!(
            "HL*{own}**20*1~NM1*85*2*ST BRENDAN*****XX*1234567893~{ADDRESS}~REF*EI*010203040~NM1*87*2~{ADDRESS}~{below}"
        )
    }

    fn subscriber(&mut self, parent: usize) -> String {
        let (own, id) = (self.level(), ["W1001", "W1002"][self.dice.random_range(0..2)]);
        let (is_secondary, has_twins) = (self.dice.random_bool(0.5), self.dice.random_bool(0.4));
        let claims = |export: &mut Export, patient: &str| {
            export.some(2, |export, _| export.claim(patient, is_secondary)).1
        };
        let twin = |export: &mut Export, number: usize| {
            let (level, name) = (export.level(), ["CLEO", "DAN"][number - 1]);
            let claims = claims(export, &format!("{id}-{name}"));
            format!(
                "HL*{level}*{own}*23*0~PAT*19~NM1*QC*1*LOVELL*{name}~{ADDRESS}~DMG*D8*20150301*U~{claims}"
            )
        };
        let below = if has_twins { self.some(2, twin).1 } else { claims(self, id) };
        let (order, relation) =
            (if is_secondary { 'S' } else { 'P' }, if has_twins { "" } else { "18" });
        format!(
            "HL*{own}*{parent}*22*{}~SBR*{order}*{relation}*G100******12~NM1*IL*1*LOVELL*ADA****MI*{id}~{ADDRESS}~\
             DMG*D8*19561210*F~NM1*PR*2*PENOBSCOT*****PI*60054~{ADDRESS}~{below}",
            u8::from(has_twins)
        )
    }

    /// Its segments, what it bills, what the contract allows, and what a first plan has paid and left.
    fn line(&mut self, number: usize, is_ruled: bool) -> (String, [u32; 4]) {
        let (code, fee) = CODES[self.dice.random_range(0..if number == 1 { 2 } else { 3 })];
        let (units, thousandths) =
            [("1", 1_000), ("2.50", 2_500), (".333", 333)][self.dice.random_range(0..3)];
        let billed = self.dice.random_range(1..200_000);
        let eligible = self.dice.random_range(0..=billed);
        let left = self.dice.random_range(0..=eligible);
        let [charge, paid, off, deductible, share] =
            [billed, eligible - left, billed - eligible, left / 3, left - left / 3]
                .map(|it| self.dollars(it));
        let (service, revenue_code) = match self.is_professional {
            true => (format!("SV1*HC:{code}::25:::A NOTE*{charge}*UN*{units}***1"), ""),
            false => (format!("SV2*0510*HC:{code}*{charge}*UN*{units}"), "0510"),
        };
        let mut text = format!("LX*{number}~{service}~DTP*472*RD8*20261230-20261231~");
        if is_ruled {
            text += &format!(
                "SVD*99999*{paid}*HC:{code}*{revenue_code}*{units}~CAS*CO*45*{off}~\
                 CAS*PR*1*{deductible}**2*{share}~DTP*573*D8*20270105~"
            );
        }
        (text, [billed, billed.min(fee * thousandths / 1_000), eligible - left, left])
    }

    fn claim(&mut self, patient: &str, is_secondary: bool) -> String {
        let (account, mut lines) = (format!("{}-{}", self.seed, self.due.len()), Vec::new());
        let is_by_line = is_secondary && self.dice.random_bool(0.5);
        let (_, text) = self.some(4, |export, number| {
            let (text, amounts) = export.line(number, is_by_line);
            lines.push(amounts);
            text
        });
        let [billed, allowed, paid, left] =
            [0, 1, 2, 3].map(|at| lines.iter().map(|it| it[at]).sum::<u32>());
        let owed = match (is_secondary, is_by_line) {
            (false, _) => allowed,
            (true, false) => allowed.min(left),
            (true, true) => lines.iter().map(|it| it[1].min(it[3])).sum(),
        };
        let is_spoilt = self.dice.random_bool(0.1);
        self.due.insert(account.clone(), (!is_spoilt).then(|| (patient.into(), owed)));
        let [total, off, paid, left] =
            [billed + u32::from(is_spoilt), billed - paid - left, paid, left]
                .map(|it| self.dollars(it));
        let head = match self.is_professional {
            true => "11:B:1*Y*A*Y*Y~HI*ABK:M25562",
            false => "13:A:1**A*Y*Y~DTP*434*RD8*20261230-20261231~CL1*1*1*01~HI*ABK:M25562",
        };
        let ruling = match (is_secondary, is_by_line) {
            (false, _) => "SBR*S*01*******CI".into(),
            (true, false) => {
                format!("SBR*P*01*******CI~CAS*CO*45*{off}~CAS*PR*2*{left}~AMT*D*{paid}")
            }
            (true, true) => format!("SBR*P*01*******CI~AMT*D*{paid}"),
        };
        format!(
            "CLM*{account}*{total}***{head}~{ruling}~OI***Y***Y~NM1*IL*1*HALE*BOB****MI*W1002~\
             NM1*PR*2*ANOTHER PLAN*****PI*99999~REF*F8*THEIRS~{text}"
        )
    }

    /// In other delimiters, and perhaps wrapped.
    fn respell(&mut self, interchange: &str) -> String {
        let (own, after) = DELIMITERS[self.dice.random_range(0..DELIMITERS.len())];
        let letter = |it: char| match "*:^~".find(it) {
            Some(3) => format!("{}{after}", own[3]),
            place => place.map_or(it, |place| own[place]).to_string(),
        };
        let text = String::from_iter(interchange.chars().map(letter));
        let width = [80, 105, 132, usize::MAX][self.dice.random_range(0..4)];
        let lines = text.as_bytes().chunks(if text.contains('\n') { usize::MAX } else { width });
        lines.map(|line| format!("{}\r\n", str::from_utf8(line).unwrap())).collect()
    }
}

fn validate(desk: &Desk, name: &str) {
    let mut python = tool("python");
    python.arg(repository().join("harbor/tests/check_x12.py"));
    succeed(python.arg(desk.folder.path().join(name)));
}

/// Gives what is paid in all.
fn try_seed(desk: &Desk, seed: u64) -> i64 {
    let (dice, due) = (StdRng::seed_from_u64(seed), BTreeMap::new());
    let mut export = Export { dice, seed, is_professional: true, levels: 0, due };
    let interchanges = [1, 2].map(|number| export.interchange(number));
    fs::write(desk.folder.path().join("plain"), interchanges.concat().replace('~', "~\n")).unwrap();
    validate(desk, "plain");

    let mut send =
        || desk.submit("x12", interchanges.each_ref().map(|it| export.respell(it)).concat());
    let (first, again) = (send(), [send(), send(), send()]);
    validate(desk, "in.999");
    assert_eq!(first.len(), export.due.len(), "seed {seed}");
    for (place, result) in first.iter().enumerate() {
        let found = result["claim"].as_str().map(|claim| {
            desk.settle(claim);
            let paid = desk.latest(claim)["payment"]["cents"].as_u64().unwrap();
            (claim.split('/').nth(2).unwrap().to_owned(), paid as u32)
        });
        assert_eq!(found, export.due[result["account"].as_str().unwrap()], "{result}");
        let word = if found.is_some() { "repeated" } else { "rejected" };
        assert!(again.iter().all(|it| it[place]["result"] == word), "{result}");
    }
    export.due.values().flatten().map(|(_, cents)| i64::from(*cents)).sum()
}

/// `LEDGERLINE_DRAWS` asks for more than the usual number of seeds.
#[test]
fn random_837s_that_pyx12_accepts_are_paid_to_the_cent_in_any_delimiters() {
    let (desk, mut patients) = (Desk::open(), json!({}));
    desk.said("claim enrol r0 W1002");
    for (id, name) in [("W1001", "CLEO"), ("W1001", "DAN"), ("W1002", "CLEO"), ("W1002", "DAN")] {
        desk.said(&format!("claim enrol r0 {id}-{name}"));
        patients[format!("{id}|2015-03-01|{name}")] =
            json!({ "region": "r0", "id": format!("{id}-{name}") });
    }
    desk.list(json!({ "patients": patients }));
    let seeds = 0..std::env::var("LEDGERLINE_DRAWS").map_or(3, |it| it.parse().unwrap());
    let paid: i64 = seeds.map(|seed| try_seed(&desk, seed)).sum();
    desk.said("x12 remit out --directory directory");
    assert_eq!((checked_total(&desk), desk.balance()), (paid, paid));
}
