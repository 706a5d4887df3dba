//! Making the folder of one of a shard's first replicas.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_commit::Session;
use ledgerline_protocol::{
    Address, Charter, Message, ReplicaId, ShardId, Terms, Timestamp, Verifier,
};
use ledgerline_storage::{DataFolder, Owner};
use ledgerline_transport::{Endpoint, Event, TransportError};

use crate::disk::Disk;
use crate::seeding::parent_of;
use crate::{Config, ServerError};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How long after a proposal's time has come its link is still waited for.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);

pub(crate) fn found(config: &Config, parent: Option<&Path>) -> Result<(), ServerError> {
    let (charter, replica) = (&config.charter, config.replica().ok_or(ServerError::NotAReplica)?);
    if charter.admitted(&config.key.public()) != Some(charter.born_at(replica.shard)) {
        return Err(ServerError::NotAFounder);
    }
    let owner = Owner { consortium: charter.consortium(), replica };
    link_parent(config, charter.terms(), replica, parent)?;
    let disk = Disk::lock(&config.data_dir, owner)?;
    if !disk.folder().holds_data() {
        // So that it can be started with a charter file from before its shard.
        disk.keep_charter(charter, 0)?;
    }
    drop(disk);
    DataFolder::found(&config.data_dir, owner, &config.key)?;
    tracing::info!(%replica, "founded; from now on start it without --found");
    Ok(())
}

/// Makes sure that a child will be able to take its seed, before any member counts on that.
fn link_parent(
    config: &Config,
    terms: &Terms,
    me: ReplicaId,
    path: Option<&Path>,
) -> Result<(), ServerError> {
    let (parent, path) = match (parent_of(terms, me), path) {
        (None, None) => return Ok(()),
        (Some(parent), Some(path)) => (parent, path),
        _ => return Err(ServerError::Parent),
    };
    let folder = DataFolder::lock(&config.data_dir, Owner { replica: me, ..parent })?;
    folder.link_parent(path)?;
    Ok(folder.check_parent(parent, &config.key.row_key())?)
}

/// Returns the chain once it has `terms`, which add our shard. Meanwhile members can see that our key is in
/// working hands at its address. A shard that never started would hold up seals, and every later change.
pub(crate) fn await_birth(
    config: &Config,
    terms: &Terms,
    parent: Option<&Path>,
) -> Result<Arc<Charter>, ServerError> {
    let ours = (config.key.public(), config.key.exchange_key());
    let seat_of = |it: ReplicaId| {
        Some((it, &terms.shards.get(usize::from(it.shard.0))?.replicas[it.seat.index()]))
    };
    let mut seats = terms.newborn().flat_map(ShardId::replicas).filter_map(seat_of);
    let (me, seat) =
        seats.find(|(_, it)| (it.key, it.exchange_key) == ours).ok_or(ServerError::NotProposed)?;
    link_parent(config, terms, me, parent)?;
    let mut endpoint = Endpoint::new(config.charter.clone(), &config.key)?;
    let address = endpoint.listen(config.listen.as_ref().unwrap_or(&seat.address))?;
    tracing::info!(%address, "waiting for the proposal to be submitted");
    // They turn us away until they have the link.
    ShardId(0).replicas().for_each(|replica| endpoint.connect(replica));
    let mut session = Session::new(config.charter.clone(), rand::random());
    let (mut verifier, mut events) =
        (Verifier::new(config.charter.clone(), rand::random()), Vec::new());
    while session.charter().holder(&seat.key).is_none() {
        endpoint.poll(Some(LOOK_EVERY), &mut events).map_err(TransportError::from)?;
        let now = Timestamp::from(SystemTime::now());
        if now > terms.begins() + OVERDUE_AFTER {
            return Err(ServerError::NeverBorn);
        }
        for event in events.drain(..) {
            if let Event::Message(Address::Replica(from), Message::Reply(reply)) = event {
                session.receive(from, reply);
            }
        }
        for (to, request) in session.step(now, &mut verifier).requests {
            endpoint.send(to.into(), &request.into());
        }
        endpoint.flush();
    }
    Ok(session.charter().clone())
}
