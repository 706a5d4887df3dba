//! After the load: asks for every outcome again, reads everything back, and looks at proofs and disks.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use ledgerline_client::{Charter, Client, Entry, Error, Key};
use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

use crate::calls::{self, Made, PATIENCE};
use crate::disk;
use crate::fleet::{Fleet, Home, Replica};
use crate::record::{Disk, OfflineCheck, Purpose, Write};
use crate::workload::{Plan, Step};

const AT_ONCE: usize = 64;
const KEYS_PER_READ: usize = 20;
const RECEIPT_EVERY: u64 = 10;
const OFFLINE_CHECKS: usize = 40;

/// Asks until there is an answer, of a cluster that is whole.
pub async fn insist<T>(mut ask: impl AsyncFnMut() -> Result<T, Error>) -> Result<T> {
    let mut last = None;
    let asking = async {
        loop {
            match ask().await {
                Ok(answer) => return answer,
                Err(error) => last = Some(error),
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(2 * PATIENCE, asking).await.with_context(|| format!("the last answer was {last:?}"))
}

/// A caller that is killed leaves no header. If its transaction committed, its mark leads to one.
/// A true repeat leaves the same mark, but has a header to show that it was the writer.
pub async fn trace_orphans(auditor: &Client, made: &mut [Made]) -> Result<()> {
    let known: BTreeSet<_> = made.iter().filter_map(|made| made.call.stamp).collect();
    for orphan in made.iter_mut().filter(|made| made.call.orphaned) {
        let mark = orphan.call.writes().find(|(_, write)| matches!(write, Write::Create(_)));
        let mark = Key::from(mark.context("an orphan has no mark")?.0.as_str());
        let entry = insist(async || auditor.entry(&mark).await).await;
        if let Entry::Record { stamp, .. } = entry.with_context(|| format!("reading {mark}"))? {
            let proof = insist(async || auditor.provenance(&mark, stamp).await).await;
            let header = proof.with_context(|| format!("the writer of {mark}"))?.header.clone();
            if !known.contains(&calls::stamp(&header)) {
                orphan.sent(header);
            }
        }
    }
    Ok(())
}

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
        verify.args(["verify", "--charter"]).arg(home.chain()).arg(&file);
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

pub fn search_disks(fleet: &Fleet, charter: &Charter) -> Result<Vec<Disk>> {
    let search = |replica: &Replica| {
        let regions_found = disk::regions_found(&fleet.home.data(replica))?;
        let region = charter.shard(replica.id.shard).region.clone();
        Ok(Disk { replica: replica.name(), region, regions_found })
    };
    fleet.replicas.iter().map(search).collect()
}
