//! Random files of originals, corrections and voids are spoilt, interrupted, mended and sent again in
//! any order, while the directory changes. After each sending the ledger must be as a plain model is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use ledgerline_client::{Client, Options};
use ledgerline_harbor::{Bill, ClaimId, Directory, Error, Inquire, fhir, x12};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::desk::{Desk, file, replacing, resource, scan};
use crate::exchange::save;

const SEEDS: u64 = 12;
const CLAIMS: usize = 3;
const FILES: usize = 4;
const SENDINGS: usize = 14;

/// The hospital's own code for a scan, which has no fee unless the directory lists it.
const OWN_CODE: &str = "SCAN";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Original,
    Correction,
    Void,
}

#[derive(Clone, Debug)]
struct Entry {
    /// Its place in all that the billing system has made.
    number: usize,
    claim: String,
    kind: Kind,
    dollars: u32,
    has_own_code: bool,
    /// Whether a FHIR correction has an identifier of its own.
    is_renamed: bool,
    /// It is rejected until it is mended.
    is_spoilt: bool,
}

/// What should stand of a claim.
#[derive(Debug)]
struct Standing {
    versions: Vec<u32>,
    is_void: bool,
    last: Entry,
}

#[derive(Default)]
struct Model {
    claims: BTreeMap<String, Standing>,
    saved: BTreeSet<usize>,
    lists_own_code: bool,
}

impl Model {
    fn send(&mut self, entry: &Entry, is_x12: bool) -> &'static str {
        if self.saved.contains(&entry.number) {
            return "repeated";
        }
        let has_no_fee = entry.has_own_code && !self.lists_own_code && entry.kind != Kind::Void;
        let word = match (entry.kind, self.claims.get_mut(&entry.claim)) {
            _ if entry.is_spoilt || has_no_fee => return "rejected",
            (Kind::Original, _) => {
                let (versions, last) = (vec![entry.dollars], entry.clone());
                self.claims
                    .insert(entry.claim.clone(), Standing { versions, is_void: false, last });
                "submitted"
            }
            (_, None) => return "rejected",
            (_, Some(claim)) => claim.change(entry, is_x12),
        };
        if word != "rejected" {
            self.saved.insert(entry.number);
        }
        word
    }
}

impl Standing {
    fn change(&mut self, entry: &Entry, is_x12: bool) -> &'static str {
        let says = |it: &Entry| (it.kind, it.dollars, it.has_own_code);
        let is_later = entry.number > self.last.number;
        let word = match entry.kind {
            Kind::Void if self.is_void => return "repeated",
            _ if self.is_void => return "rejected",
            _ if is_x12 && says(entry) == says(&self.last) => "repeated",
            _ if !is_later => return "rejected",
            Kind::Void => {
                self.is_void = true;
                "voided"
            }
            _ => {
                self.versions.push(entry.dollars);
                "corrected"
            }
        };
        if is_later {
            self.last = entry.clone();
        }
        word
    }
}

/// One billing system's files.
struct Draw {
    seed: u64,
    is_x12: bool,
    /// If they do not say when they were made, they are first sent in that order.
    is_dated: bool,
    files: Vec<Vec<Entry>>,
}

impl Draw {
    fn new(seed: u64, is_x12: bool, dice: &mut StdRng) -> Draw {
        let mut lives = Vec::from_iter((0..CLAIMS).map(|_| life(dice)));
        let mut draw = Draw { seed, is_x12, is_dated: seed % 2 == 1, files: vec![vec![]; FILES] };
        let total: usize = lives.iter().map(Vec::len).sum();
        for number in 0..total {
            let mut claims = std::iter::repeat_with(|| dice.random_range(0..CLAIMS));
            let claim = claims.find(|claim| !lives[*claim].is_empty()).unwrap();
            let entry = draw.entry(number, claim, lives[claim].remove(0), dice);
            draw.files[number * FILES / total].push(entry);
        }
        draw
    }

    fn entry(&self, number: usize, claim: usize, kind: Kind, dice: &mut StdRng) -> Entry {
        let is_renamed = !self.is_x12 && kind == Kind::Correction && dice.random_bool(0.5);
        // Two Claims that say just the same are one.
        let dollars = match self.is_x12 || is_renamed {
            true => 100 * dice.random_range(1..=3),
            false => 500 + number as u32,
        };
        // Once it is mended, nothing would tell any other Claim from a new one.
        let is_known_again = kind == Kind::Original || is_renamed || self.is_dated;
        let can_be_spoilt = self.is_x12 || (kind != Kind::Void && is_known_again);
        let (has_own_code, is_spoilt) =
            (dice.random_bool(0.25), can_be_spoilt && dice.random_bool(0.25));
        let claim = format!("{}-{claim}", self.seed);
        Entry { number, claim, kind, dollars, has_own_code, is_renamed, is_spoilt }
    }

    fn text(&self, place: usize) -> String {
        let (entries, day) = (self.files[place].iter(), 11 + place * usize::from(self.is_dated));
        if !self.is_x12 {
            return entries.map(|entry| self.claim(entry, day) + "\n").collect();
        }
        let claims = Vec::from_iter(entries.map(segments));
        let batch = format!("B{}-{place}", self.seed);
        file(&batch, &Vec::from_iter(claims.iter().map(String::as_str)))
            .replace("*20270106*0930*CH", &format!("*202701{day}*0930*CH"))
    }

    fn claim(&self, entry: &Entry, day: usize) -> String {
        let own = if entry.is_renamed { format!("-{}", entry.number) } else { String::new() };
        let mut claim = resource(&format!("{}{own}", entry.claim), entry.dollars);
        match entry.kind {
            Kind::Original => {}
            Kind::Correction => {
                claim["created"] = format!("2027-01-05T09:{:02}:00Z", entry.number).into();
                claim = replacing(&entry.claim, claim);
            }
            Kind::Void => claim["status"] = "cancelled".into(),
        }
        if self.is_dated {
            claim["meta"] = json!({ "lastUpdated": format!("2027-01-{day}T09:30:00-05:00") });
        }
        claim.to_string().replace("73721", if entry.is_spoilt { "00000" } else { code(entry) })
    }

    /// What the shell does with a file before it saves any of it.
    async fn bills(&self, text: &str, directory: &Directory, client: &Client) -> Vec<Option<Bill>> {
        if !self.is_x12 {
            let file = fhir::File::new(text);
            file.delivery().note(client, patient()).await.unwrap();
            return file.bills(directory).unwrap().into_iter().map(Some).collect();
        }
        let interchanges = ledgerline_x12::read(text.as_bytes()).unwrap();
        let file = x12::File::new(&interchanges);
        file.delivery().note(client, patient()).await.unwrap();
        file.bills(directory).map(|(_, bill)| bill.ok()).collect()
    }
}

fn patient() -> Options {
    Options { timeout: crate::common::PATIENCE, ..Options::default() }
}

/// It may begin with a void of what was billed before the hospital joined the exchange.
fn life(dice: &mut StdRng) -> Vec<Kind> {
    let [before, corrections, after] = [2, 5, 2].map(|below| dice.random_range(0..below));
    let counts = [(Kind::Void, before), (Kind::Original, 1), (Kind::Correction, corrections)];
    let counts = counts.into_iter().chain([(Kind::Void, after)]);
    counts.flat_map(|(kind, count)| std::iter::repeat_n(kind, count)).collect()
}

fn code(entry: &Entry) -> &'static str {
    if entry.has_own_code { OWN_CODE } else { "73721" }
}

fn segments(entry: &Entry) -> String {
    let (frequency, original) = match entry.kind {
        Kind::Original => (1, ""),
        Kind::Correction => (7, &*entry.claim),
        Kind::Void => (8, &*entry.claim),
    };
    let text = scan(&entry.claim, frequency, original, entry.dollars).replace("73721", code(entry));
    if entry.is_spoilt { text.replace("***11:", "0***11:") } else { text }
}

struct Trial<'a> {
    desk: &'a Desk,
    hospital: &'a Client,
    draw: Draw,
    model: Model,
    /// Of each claim that has been billed.
    ids: BTreeMap<String, ClaimId>,
}

impl Trial<'_> {
    fn list_own_code(&mut self, is_listed: bool) {
        let codes = [OWN_CODE.into(), format!("http://www.ama-assn.org/go/cpt|{OWN_CODE}")];
        let listed = codes.iter().filter(|_| is_listed).map(|code| (code, "73721"));
        self.desk.list(json!({ "procedures": BTreeMap::from_iter(listed) }));
        self.model.lists_own_code = is_listed;
    }

    /// The word and the claim of each of the first `count` entries that is not rejected.
    async fn interrupt(&self, text: &str, count: usize) -> Vec<(String, ClaimId)> {
        let directory = fs::read_to_string(self.desk.folder.path().join("directory")).unwrap();
        let directory = Directory::from_json(&directory).unwrap();
        let (bills, mut results) = (self.draw.bills(text, &directory, self.hospital).await, vec![]);
        for bill in bills.into_iter().take(count).flatten() {
            match save(self.hospital, bill).await {
                Ok(saved) => results.push((saved.value.effect.word().into(), saved.value.claim)),
                Err(error) => assert!(!matches!(error, Error::Ledger(_)), "{error}"),
            }
        }
        results
    }

    fn submit(&self, text: &str) -> Vec<(String, ClaimId)> {
        let results = self.desk.submit(if self.draw.is_x12 { "x12" } else { "fhir" }, text);
        let result = |it: &serde_json::Value| {
            Some((it["result"].as_str()?.into(), ClaimId::from_key(&it["claim"].as_str()?.into())?))
        };
        results.iter().filter_map(result).collect()
    }

    async fn send(&mut self, place: usize, interrupted_at: Option<usize>) {
        let (text, entries) = (self.draw.text(place), &self.draw.files[place]);
        let mut results = match interrupted_at {
            Some(count) => self.interrupt(&text, count).await,
            None => self.submit(&text),
        };
        let tried = entries.iter().take(interrupted_at.unwrap_or(usize::MAX));
        let words = tried.map(|entry| (entry, self.model.send(entry, self.draw.is_x12)));
        // Of two entries that say just the same, either may be the one that is called a repeat.
        let says = |it: &Entry| (it.claim.clone(), it.kind, it.dollars, it.has_own_code);
        let has_twins = BTreeSet::from_iter(entries.iter().map(says)).len() < entries.len();
        let counts = |word: &str| word != "rejected" && !(has_twins && word == "repeated");
        results.retain(|(word, _)| counts(word));
        let (entries, words): (Vec<_>, Vec<_>) = words.filter(|it| counts(it.1)).unzip();
        let context = format!("seed {}, file {place}: {:#?}", self.draw.seed, self.draw.files);
        assert_eq!(Vec::from_iter(results.iter().map(|it| &*it.0)), words, "{context}");
        for (entry, (_, id)) in entries.into_iter().zip(results) {
            self.ids.entry(entry.claim.clone()).or_insert(id);
        }
        for (name, expected) in &self.model.claims {
            let inquire = Inquire { claim: self.ids[name].clone() };
            let story = save(self.hospital, inquire).await.unwrap().value;
            let billed = story.versions.iter().map(|it| it.claim.record.billed() / 100);
            let found = (Vec::from_iter(billed), story.latest().void.is_some());
            assert_eq!(found, (expected.versions.clone(), expected.is_void), "{name}, {context}");
        }
    }

    async fn run(mut self, dice: &mut StdRng) {
        let mut sent = 0;
        for _ in 0..SENDINGS {
            let choice = if self.draw.is_dated { FILES } else { FILES.min(sent + 1) };
            let place = dice.random_range(0..choice);
            sent = sent.max(place + 1);
            self.list_own_code(dice.random_bool(0.5));
            let count = self.draw.files[place].len();
            self.send(place, dice.random_bool(0.4).then(|| dice.random_range(0..=count))).await;
            self.draw.files[place].iter_mut().for_each(|it| it.is_spoilt &= dice.random_bool(0.5));
        }
        // Whatever has gone before, each claim ends as its last entry says.
        self.list_own_code(true);
        for place in 0..FILES {
            self.draw.files[place].iter_mut().for_each(|entry| entry.is_spoilt = false);
            self.send(place, None).await;
        }
        for (name, claim) in &self.model.claims {
            let last = self.draw.files.iter().flatten().rfind(|entry| entry.claim == *name);
            assert_eq!(claim.last.number, last.unwrap().number);
        }
    }
}

/// `LEDGERLINE_DRAWS` asks for more than the usual number of seeds.
async fn try_seeds(is_x12: bool) {
    let desk = &Desk::open();
    let hospital = &desk.cluster.client(7).await;
    for seed in 0..std::env::var("LEDGERLINE_DRAWS").map_or(SEEDS, |it| it.parse().unwrap()) {
        let dice = &mut StdRng::seed_from_u64(seed);
        let (draw, (model, ids)) = (Draw::new(seed, is_x12, dice), Default::default());
        Trial { desk, hospital, draw, model, ids }.run(dice).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_837s_leave_the_ledger_as_the_model_however_they_are_sent() {
    try_seeds(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_fhir_files_leave_the_ledger_as_the_model_however_they_are_sent() {
    try_seeds(false).await;
}
