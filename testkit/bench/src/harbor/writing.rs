//! Turning the schedule's tasks and records into calls on the Harbor application.

use std::ops::Range;

use ledgerline_client::{Client, Key, Transaction, VaultError};
use ledgerline_harbor::{
    self as harbor, Cents, Line, LineRuling, Operation, Record as _, Ruling, Status, encrypted,
};
use rand::{Rng, RngExt};

use super::{Claim, Names, Record, Stage, Task};
use crate::filler::filler;

/// Makes every small record about 200 bytes.
const NOTE_BYTES: usize = 190;

/// Makes a fee schedule about 200 bytes.
const PROCEDURES: Range<u32> = 0..25;

const FEES: Range<Cents> = 5_000..500_000;

/// Less than any fee, so that every payment moves money.
const DEDUCTIBLES: Range<Cents> = 0..FEES.start / 2;

fn note(random: &mut impl Rng) -> Vec<u8> {
    filler(random, NOTE_BYTES)
}

/// Each has an account of its own, and is no duplicate: once a patient has had every procedure, they get modifiers.
fn bill(random: &mut impl Rng, names: &Names, claim: Claim, bytes: u32) -> harbor::Submit {
    let procedure = (claim.plan.patient % PROCEDURES.end + claim.visit) % PROCEDURES.end;
    let round = Some(claim.visit / PROCEDURES.end).filter(|it| *it > 0);
    let line = Line::new(procedure.to_string(), random.random_range(FEES));
    let lines = vec![Line { modifiers: round.iter().map(u32::to_string).collect(), ..line }];
    let reference = Some(format!("{:x}-{}", names.run, claim.id));
    let (document, note) = (filler(random, bytes as usize), note(random));
    harbor::Submit { reference, document, note, ..harbor::Submit::new(names.claim(claim), lines) }
}

impl Task {
    /// The key at which Harbor lets it share a transaction.
    pub fn batch_on(&self, client: &Client, names: &Names) -> Option<Key> {
        let Stage::Adjudicate { .. } = self.stage else { return None };
        harbor::Adjudicate::new(names.claim(self.claim)).batch_key(client)
    }

    /// Has the client read the keys that it would know already, if it had dealt with the other party in the last minutes.
    pub async fn meet(
        &self,
        client: &Client,
        names: &Names,
    ) -> Result<(), ledgerline_client::Error> {
        let (vault, other) = (client.vault(), names.member(self.counterparty()));
        futures::try_join!(vault.current(client.name()), vault.current(other))?;
        if let Err(VaultError::Ledger(error)) = vault.digest_keys().await {
            return Err(error);
        }
        if vault.hides_names()
            && let Err(VaultError::Ledger(error)) =
                vault.pseudonyms(names.member(self.claim.plan.payer)).await
        {
            return Err(error);
        }
        Ok(())
    }

    pub async fn run(
        &self,
        transaction: &Transaction,
        names: &Names,
        random: &mut impl Rng,
    ) -> Result<(), harbor::Error> {
        let claim = names.claim(self.claim);
        match self.stage {
            Stage::Submit { bytes } => {
                bill(random, names, self.claim, bytes).run(transaction).await.map(drop)
            }
            Stage::Adjudicate { bytes } => {
                let (document, note) = (filler(random, bytes as usize), note(random));
                harbor::Adjudicate { document, note, ..harbor::Adjudicate::new(claim) }
                    .run(transaction)
                    .await
                    .map(drop)
            }
            Stage::Pay => {
                harbor::Pay { claim, note: note(random) }.run(transaction).await.map(drop)
            }
            Stage::Coordinate { secondary } => {
                let (secondary, note) = (names.stored_plan(secondary), note(random));
                harbor::Coordinate { claim, secondary, note }.run(transaction).await.map(drop)
            }
        }
    }
}

/// Pays a claim as if for the first time, which leaves it to the replicas to refuse.
pub(crate) async fn pay_again(
    transaction: &Transaction,
    names: &Names,
    claim: Claim,
) -> Result<(), harbor::Error> {
    let claim = names.claim(claim).stored(transaction.vault()).await?;
    let response = transaction.get(claim.response_key()).await?;
    let ruling = response.and_then(|it| harbor::Response::from_value(&it)).map(|it| it.ruling());
    let Some(Ruling::Approved { insurer_owes: amount, .. }) = ruling else {
        return Err(harbor::Error::ClaimDenied);
    };
    transaction
        .create(claim.payment_key(), harbor::Payment { amount, note: Vec::new() }.to_value());
    transaction.add(harbor::account_key(&claim.payer), -i64::from(amount));
    transaction.add(harbor::account_key(&claim.provider), amount.into());
    Ok(())
}

impl Record {
    /// Roughly what it adds to a transaction.
    pub fn bytes(&self) -> usize {
        match *self {
            Record::Plan(_) => 2 * NOTE_BYTES,
            Record::Offer { .. } | Record::Acceptance { .. } => 2 * NOTE_BYTES,
            Record::Claim { bytes, .. } | Record::Approval { bytes, .. } => {
                bytes as usize + NOTE_BYTES
            }
        }
    }

    pub async fn write(
        &self,
        transaction: &Transaction,
        names: &Names,
        random: &mut impl Rng,
    ) -> Result<(), harbor::Error> {
        match *self {
            Record::Plan(plan) => {
                let (remaining, details) = (random.random_range(DEDUCTIBLES), Vec::new);
                let enrol = harbor::Enrol {
                    plan: names.plan(plan),
                    coverage: harbor::Coverage { active: true, details: details() },
                    deductible: harbor::Deductible {
                        remaining,
                        coinsurance_percent: 20,
                        details: details(),
                    },
                    days: Default::default(),
                    place: None,
                };
                // Each is another patient's, so a batch's enrolments need not wait for each other's reads.
                enrol.perform(transaction).await?;
            }
            Record::Offer { payer, provider } => {
                let fees = PROCEDURES.map(|code| (code.to_string(), random.random_range(FEES)));
                let schedule = harbor::FeeSchedule { fees: fees.collect() };
                harbor::Offer {
                    contract: names.contract(payer, provider),
                    schedule,
                    days: Default::default(),
                }
                .run(transaction)
                .await?;
            }
            Record::Acceptance { payer, provider } => {
                // On a ledger that has been used before, another host may have yet to make this run's offer.
                let contract = names.contract(payer, provider);
                let terms = transaction.get(contract.key()).await?;
                let terms = terms.and_then(|it| harbor::Contract::from_value(&it));
                if terms.is_none_or(|terms| terms.agreed == terms.offered) {
                    return Err(harbor::Error::Missing("offer"));
                }
                harbor::Accept { contract, offer: None }.run(transaction).await?;
            }
            Record::Claim { claim, bytes } => {
                bill(random, names, claim, bytes).run(transaction).await?;
            }
            // It leaves the deductible alone, so that the loads of one patient do not conflict.
            Record::Approval { claim, bytes } => {
                let claim = names.claim(claim).stored(transaction.vault()).await?;
                let (bill, schedule) = harbor::price(transaction, &claim).await?;
                let approve = |line| {
                    let allowed = schedule.allowed(line).unwrap_or_default();
                    let coinsurance = allowed / 5;
                    LineRuling { benefit: allowed - coinsurance, coinsurance, ..Default::default() }
                };
                let lines = bill.lines.iter().map(approve).collect();
                let response = harbor::Response {
                    lines,
                    document: filler(random, bytes as usize),
                    ..Default::default()
                };
                let status = Status { stage: harbor::Stage::Approved, note: note(random) };
                let (vault, keys) =
                    (transaction.vault(), [claim.response_key(), claim.status_key()]);
                transaction
                    .create(&keys[0], encrypted(vault, &keys[0], response.to_value()).await?);
                transaction.put(&keys[1], encrypted(vault, &keys[1], status.to_value()).await?);
            }
        }
        Ok(())
    }
}
