//! Making the folder of one of a shard's first replicas.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_commit::Session;
use ledgerline_protocol::{
    Address, Charter, Message, Party, ReplicaId, ShardId, Terms, Timestamp, Verifier,
};
use ledgerline_storage::{DataFolder, Owner};
use ledgerline_transport::{Endpoint, Event, TransportError};

use crate::disk::{Disk, longest_chain};
use crate::seeding::link_parent;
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
    // The parent may still have the seed, from which four that are founded again would begin a second history.
    if parent.map(|it| DataFolder::has_begun_from(it, replica.shard)).transpose()? == Some(true) {
        return Err(ServerError::BegunBefore);
    }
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

/// Tells a child that has lost its folder where its parent's is.
pub(crate) fn name_parent(config: &Config, parent: &Path) -> Result<(), ServerError> {
    let (chain, _) = longest_chain(&config.data_dir, config.charter.clone())?;
    let Some(Party::Replica(me)) = chain.holder(&config.key.public()) else {
        return Err(ServerError::NotAReplica);
    };
    link_parent(config, chain.terms(), me, Some(parent))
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
    let is_open = terms.consortium == config.charter.consortium()
        && (terms.version > config.charter.version() || config.charter.holder(&seat.key).is_some());
    is_open.then_some(()).ok_or(ServerError::Superseded)?;
    link_parent(config, terms, me, parent)?;
    // A split is submitted only once all six wait here.
    if config.charter.holder(&seat.key).is_none() {
        parent.map(DataFolder::check_room_to_split).transpose()?;
    }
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
