//! No key or value leaves its shard.

use ledgerline_protocol::{Address, Charter, Message, Peer, Reply, Request, ShardId};

use crate::{Packet, trace};

/// Checks a packet that an honest party sends.
pub fn check_locality(packet: &Packet, charter: &Charter) {
    let Address::Replica(to) = packet.to else { return };
    let stays = match (&packet.message, packet.from) {
        (Message::Peer(peer), from) => {
            matches!(from, Address::Replica(from) if from.shard == to.shard)
                && match &**peer {
                    Peer::Part { header, part } => header.names(to.shard, part),
                    Peer::Entries(entries) => {
                        let mut parts = entries.handed.iter().filter_map(|it| it.part.as_ref());
                        parts.all(|(header, part)| header.names(to.shard, part))
                    }
                    _ => true,
                }
        }
        (Message::Reply(Reply::Answer { .. }), Address::Replica(from)) => from.shard == to.shard,
        (Message::Request(request), _) => is_for(to.shard, request, charter),
        _ => true,
    };
    assert!(stays, "data leaves its shard: {}", trace::describe(packet));
}

fn is_for(shard: ShardId, request: &Request, charter: &Charter) -> bool {
    match request {
        Request::Prepare { header, part } => header.names(shard, part),
        Request::Read { query, .. } => {
            // A parent may be asked for a key that has just left it.
            query.target.shard(charter).map(|it| charter.ancestor_of(it))
                == Ok(charter.ancestor_of(shard))
        }
        _ => true,
    }
}
