//! Members that try what the table rules forbid.

use anyhow::bail;
use ledgerline_client::{Client, Error, Options, Transaction};
use ledgerline_harbor::{
    ClaimId, Contract, FeeSchedule, Payment, Record, Stage, Status, account_key,
};

use crate::exchange::{Exchange, KNEE_SCAN, title, unhurried};
use crate::money::dollars;

const LOOT: u32 = 5_000_000;

pub async fn show(exchange: &Exchange, paid: &ClaimId) -> anyhow::Result<()> {
    let Exchange { hospital, insurer, other_insurer, .. } = exchange;
    let paid = &paid.stored(insurer.vault()).await?;
    println!("These members have switched off their client's own checks, so each attempt really");
    println!("reaches the replicas, and it is they who answer.\n");

    attempt(hospital, &format!("takes {} from the insurer", dollars(LOOT)), |transaction| {
        transaction.add(account_key(insurer.name()), -i64::from(LOOT));
        transaction.add(account_key(hospital.name()), LOOT.into());
    })
    .await?;
    attempt(hospital, "credits itself out of thin air", |transaction| {
        transaction.add(account_key(hospital.name()), LOOT.into());
    })
    .await?;
    attempt(hospital, "files a claim that is already marked approved", |transaction| {
        let approved = Status { stage: Stage::Approved, note: Vec::new() };
        transaction.create(ClaimId { id: 2, ..paid.clone() }.status_key(), approved.to_value());
    })
    .await?;
    attempt(insurer, "records a second payment of Ada's claim", |transaction| {
        transaction.put(paid.payment_key(), Payment { amount: 1, note: Vec::new() }.to_value());
    })
    .await?;

    show_insurers_cheats(exchange, paid).await?;

    println!("The {} looks at Ada's claim to its rival.", title(other_insurer));
    show_refused(other_insurer.get(paid.claim_key()).await.map(drop))
}

async fn show_insurers_cheats(exchange: &Exchange, like: &ClaimId) -> anyhow::Result<()> {
    let Exchange { hospital, insurer, .. } = exchange;
    let (claim, owed) = exchange.approve(&like.region, "ben").await?;
    let claim = claim.stored(insurer.vault()).await?;
    let mark_paid = |transaction: &Transaction, amount| {
        let paid = Status { stage: Stage::Paid, note: Vec::new() };
        transaction.put(claim.status_key(), paid.to_value());
        transaction.create(claim.payment_key(), Payment { amount, note: Vec::new() }.to_value());
    };
    let send = |transaction: &Transaction, cents: i64| {
        transaction.add(account_key(insurer.name()), -cents);
        transaction.add(account_key(hospital.name()), cents);
    };
    let what = format!("owes {} for Ben, marks it paid, and moves no money", dollars(owed));
    attempt(insurer, &what, |transaction| mark_paid(transaction, owed)).await?;
    attempt(insurer, "pays $1.00 of it, and marks it paid", |transaction| {
        mark_paid(transaction, 100);
        send(transaction, 100);
    })
    .await?;
    attempt(insurer, "cuts the contract's fee to $1.00 without asking", |transaction| {
        let schedule = FeeSchedule { fees: [(KNEE_SCAN.into(), 100)].into() };
        transaction.create(claim.contract().offer_key(2), schedule.to_value());
        let cut = Contract { offered: 2, agreed: 2, schedule, ..Contract::default() };
        transaction.put(claim.contract().key(), cut.to_value());
    })
    .await?;
    attempt(insurer, "spends ten trillion dollars that it does not have", |transaction| {
        send(transaction, 1_000_000_000_000_000);
    })
    .await
}

async fn attempt(cheat: &Client, what: &str, writes: impl Fn(&Transaction)) -> anyhow::Result<()> {
    println!("The {} {what}.", title(cheat));
    let work = |transaction| {
        writes(&transaction);
        std::future::ready(Ok(()))
    };
    let options = Options { skip_local_checks: true, ..unhurried() };
    show_refused(cheat.transact_with(options, work).await.map(drop))
}

fn show_refused(result: Result<(), Error>) -> anyhow::Result<()> {
    match result {
        Err(Error::Denied(violation)) => println!("  refused: {violation}"),
        Err(Error::BrokenRule { rule, .. }) => println!("  refused by the rule \"{rule}\""),
        Err(error) => return Err(error.into()),
        Ok(()) => bail!("the replicas allowed it"),
    }
    Ok(())
}
