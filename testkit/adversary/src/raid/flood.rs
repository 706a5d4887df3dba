//! Transactions that cost their author one message, and a shard a whole run of the protocol.
//!
//! Each is shown to one replica only, so no two replicas have the same work to do. It is stamped so
//! that its grace is already over, and followed by an announcement that holds no evidence, so that
//! its author seems to have seen it through.

use ledgerline_protocol::{Item, ReplicaId, Request, Seat, ShardId, Version};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Tactic;
use super::kit::Kit;

/// One in so many reads the victim. The rest stand before it in the finishers' queue.
const AT_THE_VICTIM: u32 = 16;

pub struct Flood;

impl Tactic for Flood {
    fn strike(&mut self, kit: &mut Kit) {
        desert_at_a_gate(kit, None);
    }
}

/// Half of its parts go to the besieged shard, whose finishers must then ask another. The other half
/// go to all other shards, whose finishers then ask the besieged one about headers that it never saw.
pub struct Across;

impl Tactic for Across {
    fn strike(&mut self, kit: &mut Kit) {
        let others = kit.charter.shards().filter(|shard| *shard != kit.besieged);
        match others.choose(&mut kit.dice) {
            Some(other) if kit.dice.random() => {
                let replica = other.replica(Seat::wrapping(kit.dice.random()));
                desert(kit, replica, Some(kit.besieged));
            }
            other => desert_at_a_gate(kit, other),
        }
    }
}

pub fn desert_at_a_gate(kit: &mut Kit, also_named: Option<ShardId>) {
    let gate = *kit.gates().choose(&mut kit.dice).expect("a shard has replicas");
    desert(kit, gate, also_named);
}

fn desert(kit: &mut Kit, replica: ReplicaId, also_named: Option<ShardId>) {
    let backdated = kit.now - kit.charter.timing().grace() * 5 / 4;
    let (key, version, ts) =
        if replica.shard == kit.besieged && kit.dice.random_ratio(1, AT_THE_VICTIM) {
            let victim = kit.target(0);
            (victim.key, victim.version, backdated.max(victim.since))
        } else {
            (kit.decoy(replica.shard), Version::Absent, backdated)
        };
    let part = kit.part(vec![Item::new(key, Some(version), None)]);
    let header = kit.attack(&[replica], &part, also_named, ts);
    kit.volley.requests.push((replica, Request::DecideRelayed { header, verdicts: Vec::new() }));
}
