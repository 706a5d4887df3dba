//! Whose keys are admitted.

use std::sync::Arc;

use ledgerline_protocol::{Charter, Party, PublicKey};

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

    /// Whether `party` has the same key, and the same address if it has one, in both.
    pub fn agrees_on(&self, party: Party, other: &Roll) -> bool {
        match party {
            Party::Replica(replica) => self.seats.replica(replica) == other.seats.replica(replica),
            Party::Member(_) => self.members.key_of(party) == other.members.key_of(party),
        }
    }
}
