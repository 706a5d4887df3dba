//! Keeping those who may stall away from keys on which someone just has. Section 5 of the protocol.
//!
//! Debts and strikes learn about one member at a time, which is too slow when a hundred take turns.
//! So the key learns too: once it has been deserted, it is kept for members with a record to show.

use std::time::Duration;

use foldhash::HashMap;
use ledgerline_protocol::{Key, MemberId, Part, Timestamp};

/// How long a key stays sore, and how many can be.
const SORE_FOR: Duration = Duration::from_secs(10);
const SORE_KEYS: usize = 1 << 16;

/// An honest member that is turned away announces that too, so it is let in after this many tries
/// whatever its past. Transactions in flight count against it, so the top leaves room for a burst.
const LEAST_TRUST: i16 = -4;
const MOST_TRUST: i16 = 4_096;

/// Until when a key is barred to each kind of member.
#[derive(Default)]
struct Sore {
    to_debtors: Timestamp,
    to_strangers: Timestamp,
}

#[derive(Default)]
pub(crate) struct Quarantine {
    /// By the key, and the way in which the stall held it.
    keys: HashMap<(Key, u8), Sore>,
    /// The parts whose outcome each member has announced, less those whose outcome it has not.
    trust: HashMap<MemberId, i16>,
}

fn spots(part: &Part) -> impl Iterator<Item = (Key, u8)> {
    part.items.iter().map(|item| (item.key.clone(), item.access() as u8))
}

impl Quarantine {
    fn add_trust(&mut self, member: MemberId, amount: i16) {
        let trust = self.trust.entry(member).or_default();
        *trust = (*trust + amount).clamp(LEAST_TRUST, MOST_TRUST);
    }

    /// Takes in a member's part. Says whether it must be turned away, because the member has no
    /// trust and wants a deserted key. That key stays sore for as long as deserters try.
    pub fn turns_away(&mut self, member: MemberId, part: &Part, now: Timestamp) -> bool {
        let trust = self.trust.get(&member).copied().unwrap_or_default();
        self.add_trust(member, -1);
        if trust > 0 || self.keys.is_empty() {
            return false;
        }
        let mut barred = false;
        for spot in spots(part) {
            if let Some(sore) = self.keys.get_mut(&spot).filter(|sore| now < sore.to_strangers) {
                barred = true;
                if trust == LEAST_TRUST {
                    sore.to_strangers = now + SORE_FOR;
                }
            }
        }
        barred
    }

    /// A member has told us the outcome of a transaction. Unless we `have_part`, it may be made up,
    /// and earns no more than lets one in. But it may as well be one that we refused or have sealed,
    /// and an honest member must not serve one penalty only to begin on the next.
    pub fn announced(&mut self, member: MemberId, have_part: bool) {
        let trust = self.trust.get(&member).copied().unwrap_or_default();
        self.add_trust(member, if have_part { 2 } else { (1 - trust).clamp(0, 2) });
    }

    /// A slow transaction has kept others waiting for these keys.
    pub fn held(&mut self, part: &Part, now: Timestamp) {
        self.mark(part, |sore| sore.to_debtors = now + SORE_FOR);
    }

    /// So has one that was left for the replicas to finish.
    pub fn deserted(&mut self, part: &Part, now: Timestamp) {
        self.mark(part, |sore| sore.to_strangers = now + SORE_FOR);
    }

    fn mark(&mut self, part: &Part, change: impl Fn(&mut Sore)) {
        if self.keys.len() < SORE_KEYS {
            spots(part).for_each(|spot| change(self.keys.entry(spot).or_default()));
        }
    }

    /// Whether a member in debt wants a range, or a sore key. A key stays sore while they try.
    pub fn bars_debtor(&mut self, part: &Part, now: Timestamp) -> bool {
        let mut barred = !part.scans.is_empty();
        for spot in spots(part) {
            if let Some(sore) = self.keys.get_mut(&spot) {
                (sore.to_debtors, barred) = (now + SORE_FOR, true);
            }
        }
        barred
    }

    pub fn forget_the_past(&mut self, now: Timestamp) {
        self.keys.retain(|_, sore| now < sore.to_debtors.max(sore.to_strangers));
    }
}
