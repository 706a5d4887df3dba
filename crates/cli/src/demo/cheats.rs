//! Members that try what the table rules forbid.

use anyhow::bail;
use ledgerline_client::{Client, Error, Options, Transaction};
use ledgerline_harbor::{ClaimId, Payment, Record, Stage, Status, account_key};

use super::exchange::{Exchange, title, unhurried};
use crate::money::dollars;

const LOOT: u32 = 5_000_000;

pub async fn show(exchange: &Exchange, paid: &ClaimId) -> anyhow::Result<()> {
    let Exchange { hospital, insurer, other_insurer, .. } = exchange;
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

    println!("The {} looks at Ada's claim to its rival.", title(other_insurer));
    show_refused(other_insurer.get(paid.claim_key()).await.map(drop))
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
        Err(error) => return Err(error.into()),
        Ok(()) => bail!("the replicas allowed it"),
    }
    Ok(())
}
