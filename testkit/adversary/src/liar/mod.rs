//! A lying replica: an honest one, with an attacker between it and the network.

mod abort;
mod bad_macs;
mod bad_signatures;
mod equivocate;
mod fakes;
mod false_queue;
mod forge;
mod mixed;
mod out_of_step;
mod root_per_vote;
mod silent;
mod slow;
mod stale;
mod wire;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{Address, Charter, Message, Peer, ReplicaId, SecretKey, Timestamp};

use crate::UnknownName;
use out_of_step::OutOfStep;
use wire::Wire;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LiarKind {
    /// Keeps its connections open, and helps no one.
    Silent,
    /// Is prompt for just long enough to be waited for, and then late.
    Slow,
    /// Says that everything aborted, and refuses what it can.
    Abort,
    /// Tells each party something else, and the same party the opposite if it asks again.
    Equivocate,
    /// Answers from the past.
    Stale,
    /// Makes up values, transactions, evidence and history.
    Forge,
    /// Spoils verification batches.
    BadSignatures,
    /// Spoils what clients relay, and blames others for it.
    BadMacs,
    /// Defeats the cache of roots.
    RootPerVote,
    /// Keeps changing its own start number, and claims to know of later starts of its peers.
    OutOfStep,
    /// Changes among all of the above.
    Restless,
    /// The same, but announces no new starts. Each of those stops the honest replica within, which then has nothing
    /// to lie about for up to a minute. So this is the one to measure with.
    Mixed,
    /// Hides its queue from members.
    NoQueue,
    /// Tells members that its queue has no end.
    EndlessQueue,
}

impl LiarKind {
    /// Those that lie about transactions or data. `Mixed` does nothing that `Restless` does not.
    pub const ALL: [LiarKind; 11] = [
        LiarKind::Silent,
        LiarKind::Slow,
        LiarKind::Abort,
        LiarKind::Equivocate,
        LiarKind::Stale,
        LiarKind::Forge,
        LiarKind::BadSignatures,
        LiarKind::BadMacs,
        LiarKind::RootPerVote,
        LiarKind::OutOfStep,
        LiarKind::Restless,
    ];

    /// Those that lie only about their load.
    pub const ABOUT_LOAD: [LiarKind; 2] = [LiarKind::NoQueue, LiarKind::EndlessQueue];

    fn tactic(self) -> Box<dyn Tactic> {
        match self {
            LiarKind::Silent => Box::new(silent::Silent),
            LiarKind::Slow => Box::new(slow::Slow),
            LiarKind::Abort => Box::new(abort::Abort),
            LiarKind::Equivocate => Box::new(equivocate::Equivocate::new()),
            LiarKind::Stale => Box::new(stale::Stale::new()),
            LiarKind::Forge => Box::new(forge::Forge::new()),
            LiarKind::BadSignatures => Box::new(bad_signatures::BadSignatures),
            LiarKind::BadMacs => Box::new(bad_macs::BadMacs),
            LiarKind::RootPerVote => Box::new(root_per_vote::RootPerVote),
            LiarKind::OutOfStep => Box::new(OutOfStep { restarts: true }),
            LiarKind::Restless => Box::new(mixed::Mixed::new(OutOfStep { restarts: true })),
            LiarKind::Mixed => Box::new(mixed::Mixed::new(OutOfStep { restarts: false })),
            LiarKind::NoQueue => Box::new(false_queue::FalseQueue(None)),
            LiarKind::EndlessQueue => Box::new(false_queue::FalseQueue(Some(Duration::MAX))),
        }
    }
}

impl fmt::Display for LiarKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            LiarKind::Silent => "silent",
            LiarKind::Slow => "slow",
            LiarKind::Abort => "abort",
            LiarKind::Equivocate => "equivocate",
            LiarKind::Stale => "stale",
            LiarKind::Forge => "forge",
            LiarKind::BadSignatures => "bad-signatures",
            LiarKind::BadMacs => "bad-macs",
            LiarKind::RootPerVote => "root-per-vote",
            LiarKind::OutOfStep => "out-of-step",
            LiarKind::Restless => "restless",
            LiarKind::Mixed => "mixed",
            LiarKind::NoQueue => "no-queue",
            LiarKind::EndlessQueue => "endless-queue",
        })
    }
}

impl FromStr for LiarKind {
    type Err = UnknownName;

    fn from_str(name: &str) -> Result<Self, UnknownName> {
        crate::named(
            &[&LiarKind::ALL[..], &[LiarKind::Mixed], &LiarKind::ABOUT_LOAD].concat(),
            name,
        )
    }
}

/// One way of lying.
trait Tactic: Send {
    /// Sees, and may change or answer, a message on its way to the honest replica.
    fn hear(&mut self, _wire: &mut Wire, _from: Address, _message: &mut Message) {}

    /// Puts on the wire whatever it likes in place of what the honest replica would send.
    fn tell(&mut self, wire: &mut Wire, to: Address, message: Message);
}

/// What stands between one honest replica and the network, holding that replica's key.
pub struct Liar {
    tactic: Box<dyn Tactic>,
    wire: Wire,
}

impl Liar {
    pub fn new(
        kind: LiarKind,
        charter: Arc<Charter>,
        me: ReplicaId,
        key: &SecretKey,
        seed: u64,
    ) -> Liar {
        Liar { tactic: kind.tactic(), wire: Wire::new(charter, me, key, seed) }
    }

    /// What the honest replica is to receive in place of `message`.
    pub fn inbound(
        &mut self,
        now: Timestamp,
        from: Address,
        mut message: Message,
    ) -> Option<Message> {
        self.wire.now = now;
        if from != Address::Replica(self.wire.me) {
            self.wire.overhear(from, &message);
            self.tactic.hear(&mut self.wire, from, &mut message);
        }
        Some(message)
    }

    /// What to send in place of the honest replica's `messages`, and whatever else is due.
    pub fn outbound(
        &mut self,
        now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        self.wire.now = now;
        for (to, message) in messages {
            self.wire.follow(&message);
            if to == Address::Replica(self.wire.me) || is_lifeline(&message, self.wire.me) {
                self.wire.send(to, message);
            } else {
                self.tactic.tell(&mut self.wire, to, message);
            }
        }
        self.wire.flush()
    }

    /// When [`outbound`](Self::outbound) will next have something of its own to send.
    pub fn next_wake(&self) -> Timestamp {
        self.wire.next_wake()
    }
}

/// What the honest replica asks for its own sake. Without answers it would never start, or fall
/// behind, and leave the liar with nothing to lie about.
fn is_lifeline(message: &Message, me: ReplicaId) -> bool {
    let Message::Peer(peer) = message else { return false };
    match &**peer {
        Peer::Hello(hello) => hello.signature.seat == me.seat,
        Peer::Probe { .. }
        | Peer::Fetch { .. }
        | Peer::List { .. }
        | Peer::WantPage { .. }
        | Peer::WantHandOver { .. }
        | Peer::WantEntries { .. } => true,
        _ => false,
    }
}
