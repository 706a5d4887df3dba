//! Whose keys are admitted.

use std::sync::Arc;

use ledgerline_protocol::{Charter, Party, PublicKey, ReplicaId, ReplicaTerms};

/// Two versions of one chain. A replica goes by an older one for seats while a key is retiring.
#[derive(Clone, Debug)]
pub(crate) struct Roll {
    pub members: Arc<Charter>,
    pub seats: Arc<Charter>,
}

impl Roll {
    pub fn of(charter: Arc<Charter>) -> Roll {
        Roll { members: charter.clone(), seats: charter }
    }

    pub fn party(&self, key: &PublicKey) -> Option<Party> {
        let member = self.members.party(key).filter(|it| matches!(it, Party::Member(_)));
        member.or_else(|| self.seats.party(key).filter(|it| matches!(it, Party::Replica(_))))
    }

    /// A key that has only moved is at its new address at once, however long another takes to retire.
    pub fn replica(&self, replica: ReplicaId) -> &ReplicaTerms {
        let (newer, older) = (self.members.replica(replica), self.seats.replica(replica));
        if newer.key == older.key { newer } else { older }
    }

    /// Whether `party` has the same key, and the same address if it has one, in both.
    pub fn agrees_on(&self, party: Party, other: &Roll) -> bool {
        match party {
            Party::Replica(replica) => self.replica(replica) == other.replica(replica),
            Party::Member(_) => self.members.key_of(party) == other.members.key_of(party),
        }
    }
}
