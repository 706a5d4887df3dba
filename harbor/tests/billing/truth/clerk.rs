//! Plays one history on the ledger, and keeps the books by what the hospital meant: a bill's newest entry stands.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::bills::{Bill, Entry, Form, Purpose};
use super::care::Worth;
use super::contradictions::Contradiction;
use super::forms::Draft;
use super::history::{History, Step};
use super::office::Office;

/// What a bill should have come to.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub bill: Bill,
    /// Of each version, oldest first.
    pub keys: Vec<String>,
    /// The number of the newest entry that has arrived.
    newest: usize,
    is_waiting: bool,
    worth: Worth,
    refunded: i64,
}

impl Page {
    /// What the hospital holds.
    pub fn cents(&self) -> i64 {
        self.worth.benefit - self.refunded
    }

    fn key(&self) -> &str {
        self.keys.last().unwrap()
    }

    fn number(&self) -> &str {
        self.key().rsplit('/').next().unwrap()
    }

    /// The insurer's command for the latest version.
    fn command(&self, verb: &str) -> String {
        format!("claim {verb} {} --as m{}", self.key(), self.bill.insurer)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Clerk {
    pub history: History,
    /// By the bill's id.
    pub books: BTreeMap<usize, Page>,
    /// Each entry as it was first sent, by its number.
    sent: BTreeMap<usize, String>,
    saved: BTreeSet<usize>,
}

impl Clerk {
    pub fn new(history: History) -> Clerk {
        let (books, sent, saved) = Default::default();
        Clerk { history, books, sent, saved }
    }

    pub fn play(&mut self, office: &Office, act: usize) {
        for step in self.history.act(act).to_vec() {
            match step {
                Step::Send(number) => self.send(office, number),
                Step::Settle(bill) => self.settle(office, bill),
                Step::Refund(bill) => self.refund(office, bill),
            }
        }
    }

    fn made(&self, number: usize) -> String {
        self.history.made(number).map_or_else(now, |day| format!("{day}T09:00:00Z"))
    }

    fn text_of(&mut self, number: usize) -> String {
        let (patient, entry) = (&self.history.patient, &self.history.entries[number]);
        let made = self.made(number);
        let key = self.books.get(&entry.bill.id).map(Page::key);
        let draft = Draft { patient, entry, number, made, key, flaw: None };
        self.sent.entry(number).or_insert_with(|| draft.write()).clone()
    }

    fn send(&mut self, office: &Office, number: usize) {
        let text = self.text_of(number);
        let Entry { bill, purpose, form, .. } = self.history.entries[number];
        let answer = office.send(form, &text).remove(0);
        let context = format!("{text}\n{answer}\n{:?}", self.books.get(&bill.id));
        let is_repeat = answer["result"] == "repeated" || answer["repeated"] == true;
        let is_refused = answer["result"] == "rejected" || answer["error"].is_string();
        if self.saved.contains(&number) {
            return assert!(is_repeat, "it has been saved before: {context}");
        }
        if self.books.get(&bill.id).is_some_and(|it| number < it.newest) {
            return assert!(is_refused, "a newer entry has overtaken it: {context}");
        }
        if let Some(late) = self.taken_for_a_repeat(bill, &answer).filter(|_| is_refused) {
            self.sent.remove(&number);
            self.books
                .get(&late)
                .inspect(|it| drop(office.said(&format!("claim void {} --as m7", it.key()))));
            self.set_apart(office, late);
            return self.send(office, number);
        }
        assert!(!is_refused && !is_repeat, "it is new, and ordinary: {context}");

        let parties = format!("claim/r0/{}/m7/m{}/", self.history.patient.id, bill.insurer);
        let key = answer["claim"].as_str().map_or(format!("{parties}{number}"), String::from);
        assert!(key.starts_with(&parties), "it is for {parties}: {context}");
        let before = self.books.remove(&bill.id);
        if let Some(before) = before.as_ref().filter(|_| self.history.is_reversed_at_once) {
            office.said(&before.command("reverse"));
        }
        let mut keys = before.map_or(Vec::new(), |it| it.keys);
        let (is_waiting, worth) = (purpose != Purpose::Void, Worth::default());
        keys.extend(is_waiting.then_some(key));
        let page = Page { bill, keys, newest: number, is_waiting, worth, refunded: 0 };
        self.books.insert(bill.id, page);
        self.saved.insert(number);
        if let Some(late) = self.taken_for_its_twin(&answer) {
            self.set_apart(office, late);
        }
    }

    /// The lookalike that a replacement is said to restate, if a twin has been withdrawn under a number of its own.
    /// Nothing in the account tells of that one, so its files are just those of a restating.
    fn taken_for_its_twin(&self, answer: &Value) -> Option<usize> {
        let told = answer["doubts"].to_string();
        let is_told =
            |it: &&Page| told.contains(&format!("restates the late charge {},", it.number()));
        let late = self.books.values().find(is_told)?.bill;
        let is_its_twin = |it: &Page| {
            (it.bill.account, it.bill.is_apart) == (late.account, true)
                && self.history.entries[it.newest].purpose == Purpose::Void
        };
        (late.is_a_lookalike && self.books.values().any(is_its_twin)).then_some(late.id)
    }

    /// The lookalike for which an entry of this `bill` has been refused as a repeat, if it has.
    fn taken_for_a_repeat(&self, bill: Bill, answer: &Value) -> Option<usize> {
        let why = answer.to_string();
        let is_named = |it: &&Page| why.contains(&format!("claim {} of this account", it.number()));
        let mut bills =
            [bill].into_iter().chain(self.books.values().filter(is_named).map(|it| it.bill));
        let late = bills.find(|it| it.is_a_lookalike && !it.is_apart)?;
        ["bills some of the same care", "a different claim with this identifier"]
            .iter()
            .any(|it| why.contains(it))
            .then_some(late.id)
    }

    /// Gives a late charge a number of its own. If it has been saved, and since voided, it is billed anew as it stood.
    fn set_apart(&mut self, office: &Office, late: usize) {
        let own = self.history.entries.iter_mut().filter(|it| it.bill.id == late);
        own.for_each(|it| it.bill.is_apart = true);
        let Some(page) = self.books.remove(&late) else { return };
        if self.history.is_reversed_at_once {
            office.said(&page.command("reverse"));
        }
        let History { patient, entries, .. } = &self.history;
        let entry =
            &Entry { purpose: Purpose::Original, form: Form::X12, ..entries[page.newest].clone() };
        let (number, made) = (entries.len() + 1 + page.newest, self.made(page.newest));
        let text = Draft { patient, entry, number, made, key: None, flaw: None }.write();
        let answer = office.send(Form::X12, &text).remove(0);
        assert!(answer["result"] == "submitted", "it has a number of its own: {text}\n{answer}");
        let (keys, worth) = (vec![answer["claim"].as_str().unwrap().into()], Worth::default());
        let page = Page { bill: entry.bill, keys, is_waiting: true, worth, refunded: 0, ..page };
        self.books.insert(late, page);
    }

    /// It accepts a doubt only of a service that was truly done twice in a day, so any other hold fails the test.
    fn settle(&mut self, office: &Office, bill: usize) {
        let patient = &self.history.patient;
        let plan = |it: &Page| (it.bill.insurer, patient.accounts[it.bill.account].came.year);
        let sharing = self.books.values().filter(|it| plan(it) == plan(&self.books[&bill]));
        let met = sharing.map(|it| it.worth.deductible).sum();
        let page = self.books.get_mut(&bill).unwrap();
        let Entry { services, is_denied, .. } = &self.history.entries[page.newest];
        if !std::mem::take(&mut page.is_waiting) {
            return;
        }
        if *is_denied {
            office.said(&(page.command("deny") + " CO-16"));
        } else {
            let (command, account) =
                (page.command("adjudicate"), &patient.accounts[page.bill.account]);
            let output = office.desk.command_of(&office.program, &command).output().unwrap();
            let [mut said, why] =
                [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
            if let Some((_, rest)) = why.split_once("in doubt: ") {
                let twice = (1..).zip(services).filter(|(_, it)| account.times_done(it) > 1);
                let due =
                    Vec::from_iter(twice.map(|(at, _)| format!("line {at} may be a duplicate")));
                let mut doubts = rest.split(". If that").next().unwrap().split("; ");
                let is_due = |doubt: &str| due.iter().any(|it| doubt.starts_with(it));
                assert!(doubts.all(is_due), "{why}{patient:?}");
                said = office.said(&(command + " --accept-doubts"));
            }
            let is_approved = said.contains("insurer owes");
            assert!(is_approved, "{why}{}{patient:?}", office.said(&page.command("show")));
            office.said(&page.command("pay"));
            page.worth = patient.worth(page.bill.insurer, services, met);
        }
    }

    fn refund(&mut self, office: &Office, bill: usize) {
        let page = self.books.get_mut(&bill).unwrap();
        let dollars = page.cents() / 100 / 4;
        if dollars > 0 {
            office.said(&format!("claim refund {} {dollars} --as m7", page.key()));
            page.refunded += 100 * dollars;
        }
    }

    pub fn contradict(&self, office: &Office) {
        let History { patient, entries, contradiction, .. } = &self.history;
        let Contradiction { flaw, entry } = contradiction;
        let (number, made) = (entries.len(), now());
        let text = Draft { patient, entry, number, made, key: None, flaw: Some(*flaw) }.write();
        let answer = office.send(entry.form, &text).remove(0);
        if answer["result"] == "submitted" {
            let (claim, insurer) = (answer["claim"].as_str().unwrap(), entry.bill.insurer);
            let ruling = office.answers(&format!("claim adjudicate {claim} --as m{insurer}"));
            let is_held = ruling[0]["detail"].to_string().contains("in doubt");
            assert!(is_held, "{flaw:?} is neither refused nor held: {text}");
        }
    }

    /// Sends all that has been in a file once more, as one file of each form.
    pub fn resend(&self, office: &Office) {
        for form in [Form::X12, Form::Fhir] {
            let own = self.sent.iter().filter(|it| self.history.entries[*it.0].form == form);
            let text = String::from_iter(own.map(|it| it.1.as_str()));
            for answer in if text.is_empty() { Vec::new() } else { office.send(form, &text) } {
                let result = answer["result"].as_str().unwrap_or("rejected");
                assert!(["repeated", "rejected"].contains(&result), "{text}\n{answer}");
            }
        }
    }
}

/// A minute ahead, so that it is after any command so far, however that has corrected its clock.
fn now() -> String {
    humantime::format_rfc3339_micros(SystemTime::now() + Duration::from_secs(60)).to_string()
}
