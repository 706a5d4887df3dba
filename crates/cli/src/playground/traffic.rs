//! Sample claims, so that the console has something to show. It is a trickle, not a benchmark.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_harbor_commands::exchange::Exchange;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;

use super::settings::Settings;

/// Each claim is four transactions: enrolling, submitting, adjudicating and paying.
pub const CLAIMS_PER_SECOND: u32 = 20;

/// Enough that the claims stuck on a shard without a quorum do not soon crowd out the others.
const CLAIMS_IN_FLIGHT: usize = 512;

/// Whoever waits for a receipt asks each replica more than once, and so catches one that changes its
/// story. A transaction that goes smoothly asks only once.
const RECEIPT_ONE_IN: u32 = 5;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Writes nothing until the traffic is first switched on.
pub async fn settle_claims(exchange: Exchange, mut settings: watch::Receiver<Settings>) {
    let exchange = Arc::new(exchange);
    let regions: Vec<String> = exchange.insurer.charter().regions().map(Into::into).collect();
    let mut regions = regions.iter().cycle();
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / CLAIMS_PER_SECOND);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut claims, mut has_contract) = (JoinSet::new(), false);

    while settings.wait_for(|settings| settings.traffic).await.is_ok() {
        if !has_contract {
            has_contract = exchange.sign_contract().await.is_ok();
            if !has_contract {
                tokio::time::sleep(RETRY_AFTER).await;
            }
            continue;
        }
        ticks.tick().await;
        // The meter has counted those that failed.
        while claims.try_join_next().is_some() {}
        if let Some(region) = regions.next().filter(|_| claims.len() < CLAIMS_IN_FLIGHT) {
            claims.spawn(settle(exchange.clone(), region.clone()));
        }
    }
}

async fn settle(exchange: Arc<Exchange>, region: String) -> anyhow::Result<()> {
    let patient = format!("sample-{:010x}", rand::random::<u64>() >> 24);
    let payment = exchange.settle(&region, &patient).await?;
    if rand::random_ratio(1, RECEIPT_ONE_IN) {
        exchange.hospital.receipt(&payment.expect_commit().proof.header).await?;
    }
    Ok(())
}
