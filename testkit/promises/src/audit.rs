//! After the load: asks for every outcome again, reads everything back, and looks at proofs and disks.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::Result;
use futures::{StreamExt, stream};
use ledgerline_client::{Charter, Client, ReplicaId};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::timeout;

use crate::calls::{self, Made, PATIENCE};
use crate::disk;
use crate::fleet::Home;
use crate::network::Site;
use crate::record::{Disk, OfflineCheck, Purpose, Write};
use crate::workload::{Plan, Step};

const AT_ONCE: usize = 64;
const KEYS_PER_READ: usize = 20;
const RECEIPT_EVERY: u64 = 10;
const OFFLINE_CHECKS: usize = 40;

/// Asks for the outcome of all that was saved or unknown, and for some of their receipts too.
pub async fn ask_again(auditor: &Client, made: &mut [Made]) {
    let ask = async |Made { call, header, .. }: &mut Made| {
        let Some(header) = header else { return };
        call.rulings.push(calls::ruling(|| auditor.outcome(header)).await);
        if call.id % RECEIPT_EVERY == 0 {
            call.rulings.push(calls::ruling(|| auditor.receipt(header)).await);
        }
    };
    // A cluster that answers nothing would take hours to ask. What goes unasked fails the check.
    let all = stream::iter(made).for_each_concurrent(AT_ONCE, ask);
    let _cut_short = timeout(4 * PATIENCE, all).await;
}

/// Reads every key that any attempt tried to write.
pub async fn read_back(auditor: &Client, made: &[Made]) -> Vec<Made> {
    let attempts = made.iter().flat_map(|made| &made.call.attempts);
    let writes = attempts.flat_map(|attempt| &attempt.writes);
    let keys: BTreeSet<_> = writes.map(|(key, how)| (key, matches!(how, Write::Add(_)))).collect();
    let step = |(key, is_counter): (&String, bool)| {
        if is_counter { Step::Counter(key.clone()) } else { Step::Get(key.clone()) }
    };
    let steps: Vec<Step> = keys.into_iter().map(step).collect();
    let read = |steps: &[Step]| {
        let plan = Plan::new(auditor.member().0, Purpose::ReadBack, steps.to_vec());
        async move { calls::make(auditor, &plan).await }
    };
    stream::iter(steps.chunks(KEYS_PER_READ).map(read)).buffered(AT_ONCE).collect().await
}

/// Gives `ledgerline verify` a sample of the proofs, as they are and with one bit changed.
pub fn verify_offline(
    home: &Home,
    made: &[Made],
    random: &mut StdRng,
) -> Result<Vec<OfflineCheck>> {
    let file = home.folder.join("sample.proof");
    let accepts = |bytes: &[u8]| {
        fs::write(&file, bytes)?;
        let mut verify = Command::new(&home.binary);
        verify.args(["verify", "--charter"]).arg(home.charter(Site::Major)).arg(&file);
        anyhow::Ok(verify.output()?.status.success())
    };
    let proofs: Vec<_> =
        made.iter().filter_map(|made| Some((made.call.id, made.proof.as_ref()?))).collect();
    let mut checks = Vec::new();
    for &(call, proof) in proofs.iter().step_by(proofs.len() / OFFLINE_CHECKS + 1) {
        let mut bytes = borsh::to_vec(proof)?;
        let accepts_genuine = accepts(&bytes)?;
        let place = random.random_range(0..bytes.len());
        bytes[place] ^= 1 << random.random_range(0..8);
        checks.push(OfflineCheck { call, accepts_genuine, accepts_altered: accepts(&bytes)? });
    }
    Ok(checks)
}

pub fn search_disks(home: &Home, charter: &Charter) -> Result<Vec<Disk>> {
    let search = |replica: ReplicaId| {
        let regions_found = disk::regions_found(&home.data(replica))?;
        let region = charter.shard(replica.shard).region.clone();
        Ok(Disk { replica: replica.to_string(), region, regions_found })
    };
    charter.replicas().map(search).collect()
}
