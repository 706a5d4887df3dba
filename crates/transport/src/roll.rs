//! Whose keys are admitted.

use std::sync::{Arc, LazyLock};

use ledgerline_protocol::{Charter, Level, Party, PublicKey, ReplicaId, ReplicaTerms};

use crate::courier;

/// Two versions of one chain. A replica goes by an older one for seats while a key is retiring.
#[derive(Clone, Debug)]
pub(crate) struct Roll {
    pub members: Arc<Charter>,
    pub seats: Arc<Charter>,
    /// The whole chain. The replicas of a shard that it adds are admitted at once, so that they can start in time.
    pub chain: Arc<Charter>,
}

impl Roll {
    pub fn of(charter: Arc<Charter>) -> Roll {
        Roll { members: charter.clone(), seats: charter.clone(), chain: charter }
    }

    pub fn party(&self, key: &PublicKey) -> Option<Party> {
        let member = self.members.party(key).filter(|it| matches!(it, Party::Member(_)));
        let mut versions = self.chain.chain().take_while(|it| it.version() >= self.seats.version());
        member.or_else(|| match versions.find_map(|version| version.party(key))? {
            Party::Replica(it) if self.replica(it)?.key == *key => Some(Party::Replica(it)),
            _ => None,
        })
    }

    pub fn is_courier(&self, key: &PublicKey) -> bool {
        static COURIERS: LazyLock<PublicKey> = LazyLock::new(|| courier::key().public());
        *key == *COURIERS && self.members.level() >= Level::THIRD
    }

    /// A key that has only moved is at its new address at once, however long another takes to retire.
    pub fn replica(&self, replica: ReplicaId) -> Option<&ReplicaTerms> {
        self.chain.has_shard(replica.shard).then(|| {
            let [newer, older] = [&self.members, &self.seats]
                .map(|it| self.chain.seating(replica.shard, it.begins()).replica(replica));
            if newer.key == older.key { newer } else { older }
        })
    }

    /// Whether `party` has the same key, and the same address if it has one, in both.
    pub fn agrees_on(&self, party: Party, other: &Roll) -> bool {
        match party {
            Party::Replica(replica) => self.replica(replica) == other.replica(replica),
            Party::Member(_) => self.members.key_of(party) == other.members.key_of(party),
        }
    }
}
