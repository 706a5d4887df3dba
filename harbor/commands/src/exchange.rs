//! The demo's honest members, and the claims that they settle.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ledgerline_client::{Client, MemberId, Options, Saved, ShardId};
use ledgerline_cluster::Cluster;
use ledgerline_gateway::Meter;
use ledgerline_harbor::{
    Accept, Adjudicate, Cents, ClaimId, ContractId, Coordinate, Coverage, CoverageId, Deductible,
    Enrol, FeeSchedule, Line, Offer, Operation, Pay, Record, Ruling, Stage, Status, Submit,
    account_key,
};

use crate::money::dollars;

pub const KNEE_SCAN: &str = "73721";
const BILLED: Cents = 185_000;
const FEE: Cents = 120_000;
const DEDUCTIBLE: Cents = 20_000;
const COINSURANCE_PERCENT: u8 = 20;

/// The demo may be sharing a small machine with a compiler.
pub fn unhurried() -> Options {
    Options { timeout: Duration::from_secs(60), ..Options::default() }
}

#[derive(Clone)]
pub struct Exchange {
    pub hospital: Client,
    pub insurer: Client,
    pub other_insurer: Client,
    /// Times each transaction of [`settle`](Self::settle).
    pub meter: Meter,
}

impl Exchange {
    /// Starts clients for three members, each with its own key.
    pub async fn connect(cluster: &Cluster) -> anyhow::Result<Exchange> {
        let charter = cluster.charter();
        let connect = async |member| {
            let client =
                Client::connect(charter.clone(), cluster.member_key(MemberId(member))).await?;
            client.vault().use_keyring(cluster.keyring_path(MemberId(member)))?;
            anyhow::Ok(client)
        };
        Ok(Exchange {
            hospital: connect(charter.terms().members.len() as u16 - 1).await?,
            insurer: connect(0).await?,
            other_insurer: connect(1).await?,
            meter: Meter::default(),
        })
    }

    pub async fn warm_up(&self) -> anyhow::Result<()> {
        for client in [&self.hospital, &self.insurer, &self.other_insurer] {
            client.warm_up().await?;
        }
        Ok(())
    }

    pub async fn sign_contract(&self) -> anyhow::Result<()> {
        self.sign_contract_with(&self.insurer).await
    }

    async fn sign_contract_with(&self, insurer: &Client) -> anyhow::Result<()> {
        let (payer, provider) = (insurer.name().into(), self.hospital.name().into());
        let contract = ContractId { payer, provider };
        let schedule = FeeSchedule { fees: [(KNEE_SCAN.into(), FEE)].into() };
        save(insurer, Offer { contract: contract.clone(), schedule, days: Default::default() })
            .await?;
        save(&self.hospital, Accept { contract, offer: None }).await.map(drop)
    }

    fn claim(&self, region: &str, patient: &str) -> ClaimId {
        let (provider, payer) = (self.hospital.name().into(), self.insurer.name().into());
        ClaimId { region: region.into(), patient: patient.into(), provider, payer, id: 1 }
    }

    /// Returns the claim and its payment.
    pub async fn settle_step_by_step(&self) -> anyhow::Result<(ClaimId, Saved<Cents>)> {
        let (hospital, insurer) = (self.hospital.name(), self.insurer.name());
        let other = self.other_insurer.name();
        let claim = self.claim("r0", "ada");
        let secondary = CoverageId { region: "r1".into(), payer: other.into(), ..claim.coverage() };
        cover(&self.insurer, &claim.coverage()).await?;
        cover(&self.other_insurer, &secondary).await?;
        println!(
            "Ada is insured by {insurer} in region r0, and by {other} in region r1. A patient's"
        );
        println!("records never leave their region; contracts and accounts are spread everywhere.");

        println!("\nHospital {hospital} bills {} for a scan of her knee.", dollars(BILLED));
        let allowed = narrate(&self.hospital, submit(&claim)).await?.value;
        println!("Insurer {insurer} adjudicates. Its contract allows {}.", dollars(allowed));
        let ruling = narrate(&self.insurer, adjudicate(&claim)).await?.value;
        let Ruling::Approved { insurer_owes, patient_owes, .. } = ruling else {
            bail!("it was denied")
        };
        let (owed, share) = (dollars(insurer_owes), dollars(patient_owes));
        println!("After Ada's deductible and coinsurance, {insurer} owes {owed}, and pays.");
        let payment = narrate(&self.insurer, pay(&claim)).await?;
        println!("It passes Ada's {share} on to {other}, with a small fee for the trouble.");
        // Only the hospital, which deals with both insurers, can tell one what the ledger calls the other's patient.
        self.sign_contract_with(&self.other_insurer).await?;
        let secondary = secondary.stored(self.hospital.vault()).await?;
        let coordinate = Coordinate { claim: claim.clone(), secondary, note: Vec::new() };
        narrate(&self.insurer, coordinate).await?;
        let stored = claim.stored(self.insurer.vault()).await?;
        println!("Replicas know her only as {}, and cannot open her documents.", stored.patient);
        Ok((claim, payment))
    }

    /// Takes a new patient's claim as far as its ruling, and returns what the insurer owes.
    pub async fn approve(&self, region: &str, patient: &str) -> anyhow::Result<(ClaimId, Cents)> {
        let claim = self.claim(region, patient);
        cover(&self.insurer, &claim.coverage()).await?;
        save(&self.hospital, submit(&claim)).await?;
        match save(&self.insurer, adjudicate(&claim)).await?.value {
            Ruling::Approved { insurer_owes, .. } => Ok((claim, insurer_owes)),
            Ruling::Denied => bail!("it was denied"),
        }
    }

    /// Takes a new patient's claim all the way, and returns its payment.
    pub async fn settle(&self, region: &str, patient: &str) -> anyhow::Result<Saved<Cents>> {
        let claim = self.claim(region, patient);
        self.meter.time(cover(&self.insurer, &claim.coverage())).await?;
        self.meter.time(save(&self.hospital, submit(&claim))).await?;
        self.meter.time(save(&self.insurer, adjudicate(&claim))).await?;
        self.meter.time(save(&self.insurer, pay(&claim))).await
    }

    pub async fn stage(&self, claim: &ClaimId) -> anyhow::Result<Stage> {
        let claim = claim.stored(self.hospital.vault()).await?;
        let value = self.hospital.get(claim.status_key()).await?.context("it has no status")?;
        Ok(Status::from_value(&value).context("its status is malformed")?.stage)
    }

    pub async fn show_balances(&self) -> anyhow::Result<()> {
        let mut sum = 0;
        for client in [&self.hospital, &self.insurer, &self.other_insurer] {
            let balance = client.counter(account_key(client.name())).await?;
            println!("  {:<14}{:>12}", title(client), dollars(balance));
            sum += balance;
        }
        println!("  {:<14}{:>12}", "sum", dollars(sum));
        ensure!(sum == 0, "money was made or lost");
        Ok(())
    }
}

/// Such as "hospital m33".
pub fn title(client: &Client) -> String {
    format!("{} {}", client.charter().member(client.member()).role, client.name())
}

fn submit(claim: &ClaimId) -> Submit {
    let (claim, document) = (claim.clone(), b"MRI, left knee, no contrast".into());
    // An account is one patient's.
    let reference = Some(format!("A-{}", claim.patient));
    Submit { reference, document, ..Submit::new(claim, vec![Line::new(KNEE_SCAN, BILLED)]) }
}

fn adjudicate(claim: &ClaimId) -> Adjudicate {
    Adjudicate { document: b"in network".into(), ..Adjudicate::new(claim.clone()) }
}

fn pay(claim: &ClaimId) -> Pay {
    Pay { claim: claim.clone(), note: b"with thanks".into() }
}

async fn cover(insurer: &Client, id: &CoverageId) -> anyhow::Result<()> {
    let coverage = Coverage { active: true, details: Vec::new() };
    let (remaining, coinsurance_percent) = (DEDUCTIBLE, COINSURANCE_PERCENT);
    let deductible = Deductible { remaining, coinsurance_percent, details: Vec::new() };
    save(
        insurer,
        Enrol { plan: id.clone(), coverage, deductible, days: Default::default(), place: None },
    )
    .await
    .map(drop)
}

async fn save<O: Operation>(client: &Client, operation: O) -> anyhow::Result<Saved<O::Output>> {
    let operation = &operation;
    let work = |transaction| async move { operation.run(&transaction).await };
    Ok(client.transact_with(unhurried(), work).await?)
}

/// Saves it, and says how long that took and who signed.
async fn narrate<O: Operation>(client: &Client, operation: O) -> anyhow::Result<Saved<O::Output>> {
    let began = Instant::now();
    let saved = save(client, operation).await?;
    let ms = began.elapsed().as_secs_f64() * 1e3;
    let name = |shard: ShardId| format!("{} ({})", shard.0, client.charter().shard(shard).region);
    let shards: Vec<String> = saved.expect_commit().proof.header.shards().map(name).collect();
    let plural = if shards.len() == 1 { "" } else { "s" };
    println!("  saved in {ms:.1} ms, with a proof signed by shard{plural} {}", shards.join(", "));
    Ok(saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Claims on one account would be taken for one patient's, and refused as the same care.
    #[test]
    fn each_patient_has_an_account_of_her_own() {
        let [ada, ben] = ["ada", "ben"].map(|patient| {
            let key = format!("claim/r0/{patient}/m7/m0/1");
            submit(&ClaimId::from_key(&key.into()).unwrap()).reference
        });
        assert_ne!(ada, ben);
    }
}
