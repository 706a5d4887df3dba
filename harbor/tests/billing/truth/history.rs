//! All that one seed decides: a patient's care, the entries that bill it, and the order in which things happen.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::bills::{self, Entry, Form, Purpose};
use super::care::Patient;
use super::contradictions::Contradiction;
use super::day::Day;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// The entry with this number arrives, perhaps not for the first time.
    Send(usize),
    /// The insurer rules on the bill with this id and pays it, if it is waiting.
    Settle(usize),
    /// The hospital gives back some of what this bill has been paid, if anything.
    Refund(usize),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct History {
    pub seed: u64,
    pub patient: Patient,
    /// In the order in which they were made.
    pub entries: Vec<Entry>,
    steps: Vec<Step>,
    /// Whether the insurer reverses each claim as soon as it is voided or replaced, or never.
    pub is_reversed_at_once: bool,
    /// It arrives after all else.
    pub contradiction: Contradiction,
}

/// A history is played in so many acts.
pub const ACTS: usize = 2;

impl History {
    pub fn draw(seed: u64) -> History {
        let dice = &mut StdRng::seed_from_u64(seed);
        let patient = Patient::draw(seed, dice);
        let threads = (0..patient.accounts.len()).flat_map(|it| bills::draw(&patient, it, dice));
        let (mut threads, mut entries) = (Vec::from_iter(threads), Vec::new());
        while !threads.is_empty() {
            let thread = dice.random_range(0..threads.len());
            entries.push(threads[thread].remove(0));
            threads.retain(|it| !it.is_empty());
        }
        bills::mark_lookalikes(&mut entries);
        let mut history = History {
            steps: (0..entries.len()).map(Step::Send).collect(),
            is_reversed_at_once: dice.random(),
            contradiction: Contradiction::draw(seed, &patient, &entries, dice),
            seed,
            patient,
            entries,
        };
        history.disturb(dice);
        history
    }

    /// Delays and repeats entries, and puts rulings and refunds between them.
    fn disturb(&mut self, dice: &mut StdRng) {
        for (number, Entry { bill, purpose, .. }) in self.entries.iter().enumerate() {
            let mut at = self.steps.iter().position(|it| *it == Step::Send(number)).unwrap();
            if *purpose == Purpose::Correction && self.made(number).is_some() && dice.random() {
                self.steps.remove(at);
                at = dice.random_range(at..=self.steps.len());
                self.steps.insert(at, Step::Send(number));
            }
            if dice.random_bool(0.7) {
                at += 1;
                self.steps.insert(at, Step::Settle(bill.id));
            }
            for step in [Step::Send(number), Step::Refund(bill.id), Step::Refund(bill.id)] {
                if dice.random_bool(0.3) {
                    self.steps.insert(dice.random_range(at + 1..=self.steps.len()), step);
                }
            }
        }
        let originals = self.entries.iter().filter(|it| it.purpose == Purpose::Original);
        self.steps.extend(originals.map(|it| Step::Settle(it.bill.id)));
    }

    pub fn act(&self, act: usize) -> &[Step] {
        let [start, end] = [act, act + 1].map(|it| it * self.steps.len() / ACTS);
        &self.steps[start..end]
    }

    /// The day on which an entry's file was made. A command is typed as the test runs, so neither that nor a later
    /// entry of its bill has a day in the past.
    pub fn made(&self, number: usize) -> Option<Day> {
        let bill = self.entries[number].bill.id;
        let mut so_far = self.entries[..=number].iter().filter(|it| it.bill.id == bill);
        let day = Day::new(2025, 1, 1) + 3 * number as i64;
        so_far.all(|it| it.form != Form::Typed).then_some(day)
    }
}
