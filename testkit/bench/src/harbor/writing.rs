//! Turning the schedule's tasks and records into calls on the Harbor application.

use std::ops::Range;

use ledgerline_client::{Key, Transaction};
use ledgerline_harbor::{self as harbor, Cents, Operation, Procedure, Record as _, Ruling, Status};
use rand::{Rng, RngExt};

use super::{Claim, Names, Record, Stage, Task};
use crate::filler::filler;

/// Makes every small record about 200 bytes.
const NOTE_BYTES: usize = 190;

/// Makes a fee schedule about 200 bytes.
const PROCEDURES: Range<Procedure> = 0..25;

const FEES: Range<Cents> = 5_000..500_000;

/// Less than any fee, so that every payment moves money.
const DEDUCTIBLES: Range<Cents> = 0..FEES.start / 2;

fn note(random: &mut impl Rng) -> Vec<u8> {
    filler(random, NOTE_BYTES)
}

fn bill(random: &mut impl Rng, bytes: u32) -> harbor::Claim {
    harbor::Claim {
        procedure: random.random_range(PROCEDURES),
        billed: random.random_range(FEES),
        document: filler(random, bytes as usize),
    }
}

impl Task {
    /// The key at which Harbor lets it share a transaction.
    pub fn batch_on(&self, names: &Names) -> Option<Key> {
        let Stage::Adjudicate { .. } = self.stage else { return None };
        let (claim, document, note) = (names.claim(self.claim), Vec::new(), Vec::new());
        harbor::Adjudicate { claim, document, note }.batch_on()
    }

    pub async fn run(
        &self,
        transaction: &Transaction,
        names: &Names,
        random: &mut impl Rng,
    ) -> Result<(), harbor::Error> {
        let (claim, note) = (names.claim(self.claim), note(random));
        match self.stage {
            Stage::Submit { bytes } => {
                let harbor::Claim { procedure, billed, document } = bill(random, bytes);
                let submit = harbor::Submit { claim, procedure, billed, document, note };
                submit.run(transaction).await.map(drop)
            }
            Stage::Adjudicate { bytes } => {
                let document = filler(random, bytes as usize);
                harbor::Adjudicate { claim, document, note }.run(transaction).await.map(drop)
            }
            Stage::Pay => harbor::Pay { claim, note }.run(transaction).await.map(drop),
            Stage::Coordinate { secondary } => {
                let secondary = names.plan(secondary);
                harbor::Coordinate { claim, secondary, note }.run(transaction).await.map(drop)
            }
        }
    }
}

/// Writes a second payment without a look at the first, which leaves it to the replicas to refuse.
pub(crate) fn pay_again(transaction: &Transaction, names: &Names, claim: Claim) {
    let payment = harbor::Payment { amount: 0, note: Vec::new() };
    transaction.create(names.claim(claim).payment_key(), payment.to_value());
}

impl Record {
    /// Roughly what it adds to a transaction.
    pub fn bytes(&self) -> usize {
        match *self {
            Record::Plan(_) => 2 * NOTE_BYTES,
            Record::Contract { .. } | Record::Submitted(_) => NOTE_BYTES,
            Record::Claim { bytes, .. } | Record::Approval { bytes, .. } => {
                bytes as usize + NOTE_BYTES
            }
        }
    }

    pub fn write(&self, transaction: &Transaction, names: &Names, random: &mut impl Rng) {
        match *self {
            Record::Plan(plan) => {
                let coverage = harbor::Coverage { active: true, details: note(random) };
                let deductible = harbor::Deductible {
                    remaining: random.random_range(DEDUCTIBLES),
                    coinsurance_percent: 20,
                    details: note(random),
                };
                harbor::enrol(transaction, &names.plan(plan), &coverage, &deductible);
            }
            Record::Contract { payer, provider } => {
                let fees = PROCEDURES.map(|procedure| (procedure, random.random_range(FEES)));
                let schedule = harbor::FeeSchedule { fees: fees.collect() };
                harbor::agree(transaction, &names.contract(payer, provider), &schedule);
            }
            Record::Claim { claim, bytes } => {
                transaction.create(names.claim(claim).claim_key(), bill(random, bytes).to_value());
            }
            Record::Submitted(claim) => {
                let status = Status { stage: harbor::Stage::Submitted, note: note(random) };
                transaction.create(names.claim(claim).status_key(), status.to_value());
            }
            Record::Approval { claim, bytes } => {
                let (claim, insurer_owes) = (names.claim(claim), random.random_range(FEES));
                let response = harbor::Response {
                    ruling: Ruling::Approved { insurer_owes, patient_owes: insurer_owes / 4 },
                    document: filler(random, bytes as usize),
                };
                let status = Status { stage: harbor::Stage::Approved, note: note(random) };
                transaction.create(claim.response_key(), response.to_value());
                transaction.create(claim.status_key(), status.to_value());
            }
        }
    }
}
