//! The chain of charters that a backup or a stopped replica's folder is read by.
//!
//! **Invariant: the age of the operator's charter file never changes what a command writes.** The file is the root of
//! trust. Whatever later versions the folder knows of are verified against it, and if that fails the command refuses.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use ledgerline_protocol::{Charter, Entry, Proposal, ShardId};
use ledgerline_server::{ServerError, longest_chain};
use ledgerline_storage::{Backup, DataFolder};
use ledgerline_transport::read_charter;

use super::rows::LookUp;

const DIVERGES: &str = "its own charters and the one that was given are not of one chain";

/// The longest of the `given` chain, the one in the `folder`, and what the data of its `shard` has recorded.
pub fn of(
    folder: &Backup,
    given: Arc<Charter>,
    shard: ShardId,
    look_up: impl LookUp,
) -> anyhow::Result<Arc<Charter>> {
    let is_foreign = folder.owner().is_ok_and(|it| it.consortium != given.consortium());
    ensure!(!is_foreign, "it is of another consortium than --charter");
    let kept = match longest_chain(folder.path(), given) {
        Err(ServerError::OtherCharter(_)) => bail!(DIVERGES),
        longest => longest?.0,
    };
    let chain = with_records(kept, look_up)?;
    // A shard has the record of every change since its birth, and of no other.
    ensure!(
        chain.has_shard(shard),
        "the charter is from before shard {} was added. Give --charter a later version",
        shard.0
    );
    Ok(chain)
}

/// What stands in for a charter file where none is given. The records cannot, since they lack the founding terms.
pub fn kept_in(folder: &Backup) -> anyhow::Result<Charter> {
    read_charter(DataFolder::charter_in(folder.path()))
        .context("it has no charter of its own that can be read. Give it one with --charter")
}

/// Holds `chain` against the data's record of each change, and adds those that it lacks.
pub fn with_records(mut chain: Arc<Charter>, look_up: impl LookUp) -> anyhow::Result<Arc<Charter>> {
    for known in chain.chain() {
        if let Entry::Record { value, .. } = look_up(&Proposal::key(known.version()))? {
            let recorded = Proposal::from_record(&value);
            ensure!(recorded.is_some_and(|(_, it)| it.terms == *known.terms()), DIVERGES);
        }
    }
    while let Entry::Record { stamp, value } = look_up(&Proposal::key(chain.version() + 1))? {
        let (longer, next) = (chain.with_record(&value, stamp), chain.version() + 1);
        let unsound = || format!("its record of version {next} does not follow from the charter");
        chain = Arc::new(longer.with_context(unsound)?);
    }
    Ok(chain)
}
