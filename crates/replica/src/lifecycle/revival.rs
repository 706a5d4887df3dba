//! A start under an operator's mark: checking the witnesses, and saying what it waits for.
//! `safety/revival.rs` has the rules.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Epoch, Footing, ReplicaId, Reply, Seat, ShardId, SharedCommit, Tally, Timestamp,
};

use super::Lifecycle;
use super::cross_check::CrossCheck;
use super::gathering::Gathering;
use super::numbers;
use crate::context::Context;
use crate::epoch::Epochs;
use crate::safety::revival::{self, RevivalMark};
use crate::table::Table;

/// After a refusal the hand-overs are gathered again this often, in case what was missing has turned up.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// What has become of a replica's [`RevivalMark`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Revival {
    Waiting(Awaited),
    /// It does not start while any of these stands, unless it is forced.
    Refused(Arc<[Concern]>),
    /// It has started on the witnesses' word, in spite of these if it was forced.
    Done(Arc<[Concern]>),
    /// It has started on four hand-overs, as it would have without the mark.
    Needless,
    Expired,
    /// An earlier start has used the mark up.
    Used,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// Answers from four peers, whatever their disks hold.
    Peers,
    /// A sound witness in our own seat, which will never come.
    OwnLog,
    /// Any word from a witness.
    Witness(Seat),
    /// One that has a log, unlike this one.
    SoundWitness(Seat),
    /// The end of a witness's own start.
    StartOf(Seat),
    HandOverOf(Seat),
    /// A witness that has the data of an epoch which some replica has a seal of.
    SealedData(Epoch),
    /// The end of our copy of the data through that epoch.
    Copy(Epoch),
    /// Another shard's list of commits.
    Shard(ShardId),
    /// The hand-over of a replica that is no witness, but says that its log is sound. The checks have found nothing.
    Bystander(Seat),
    /// Five clocks that agree.
    Clocks,
}

/// A reason to think that the witnesses lack something that was saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Concern {
    /// Two of them stopped hearing their shard so long before its end. No one can check the third on that time.
    Laggards(Vec<(Seat, Duration)>),
    /// These have committed in `shard`, and would abort here. If there `are_more`, the list was cut short.
    Missing { shard: ShardId, commits: Vec<SharedCommit>, are_more: bool },
    /// `shard` knows that we have sealed a later epoch than any of them does.
    LaterSeal { shard: ShardId, epoch: Epoch },
    /// Too few of its replicas have answered.
    Unchecked { shard: ShardId },
}

impl Revival {
    /// Whether the mark is of no more use. The driver then removes it, before it acts on that step's effects.
    pub fn is_over(&self) -> bool {
        !matches!(self, Revival::Waiting(_) | Revival::Refused(_))
    }
}

#[derive(Default)]
pub(super) struct Reviver {
    /// `None` unless this process began with a mark.
    state: Option<Revival>,
    /// What each peer has said of its log, in the probe or in a hand-over.
    footings: Tally<Footing>,
    cross_check: Option<CrossCheck>,
    /// What the checks last found, and when to gather again if that was a refusal.
    concerns: Option<Arc<[Concern]>>,
    retry_at: Option<Timestamp>,
    /// The shard that the cross-check waits for.
    unanswered: Option<ShardId>,
}

/// The newest seal's data, or all but empty epochs that have to be sealed again.
fn has_sealed_data(cx: &Context, epochs: &Epochs) -> bool {
    let applied = cx.ledger.applied();
    applied >= cx.sealed() || epochs.is_in_a_gap(cx, applied + 1)
}

/// Whether some witness has as much sealed data as any replica's seal shows there to be, a restored backup's included.
fn witnesses_match_the_seals(cx: &Context, epochs: &Epochs, mark: RevivalMark) -> bool {
    let due = if has_sealed_data(cx, epochs) { cx.ledger.applied() } else { cx.sealed() };
    let has_it = |seat| match seat == cx.me.seat {
        true => has_sealed_data(cx, epochs),
        false => cx.peers.applied(seat) >= Some(due),
    };
    mark.witnesses.seats().any(has_it)
}

fn laggards(cx: &mut Context, gathering: &Gathering, mark: RevivalMark) -> Option<Concern> {
    let mut heard = Tally::default();
    for seat in Seat::all() {
        let signed = match seat == cx.me.seat {
            true => cx.gate.hard_state().positions.words().cloned().collect(),
            false => gathering.positions_from(seat).to_vec(),
        };
        heard.insert(seat, signed.into_iter().filter_map(|it| numbers::position(cx, it)).collect());
    }
    revival::laggards(mark.witnesses, &heard).map(Concern::Laggards)
}

impl Reviver {
    pub fn note_footing(&mut self, seat: Seat, footing: Footing) {
        self.footings.insert(seat, footing);
    }

    /// Says whether the witnesses' hand-overs may take the place of a quorum's.
    pub fn step(
        &mut self,
        cx: &mut Context,
        table: &Table,
        epochs: &Epochs,
        gathering: &mut Gathering,
    ) -> bool {
        let Some(mark) = cx.gate.revival_mark() else { return false };
        if let Some(retry_at) = self.retry_at {
            if cx.now >= retry_at {
                (*gathering, self.retry_at) = (Gathering::default(), None);
            }
            return false;
        }
        let own = (cx.me.seat, cx.gate.footing());
        let is_ready = gathering.has_waited(cx.now)
            && mark.is_met(&gathering.whole(), &cx.viewpoint(), own)
            && has_sealed_data(cx, epochs)
            && (mark.is_forced || witnesses_match_the_seals(cx, epochs, mark));
        if !is_ready {
            self.unanswered = None;
            return false;
        }
        let cross_check = self.cross_check.get_or_insert_with(|| CrossCheck::begin(cx));
        // Other shards turn an old key away. No quorum forms until a lost seat has started, which checks all three.
        if cx.is_retired() && mark.witnesses.contains(cx.me.seat) {
            cross_check.waive();
        }
        self.unanswered = cross_check.step(cx, mark.is_forced);
        if self.unanswered.is_some() {
            return false;
        }
        let concerns = laggards(cx, gathering, mark).into_iter();
        let concerns = Arc::from_iter(concerns.chain(cross_check.concerns(cx, table)));
        let has_passed = concerns.is_empty() || mark.is_forced;
        self.retry_at = (!has_passed).then_some(cx.now + TRY_AGAIN_AFTER);
        self.concerns = Some(concerns);
        has_passed && self.bystander(mark, gathering).is_none()
    }

    fn bystander(&self, mark: RevivalMark, gathering: &Gathering) -> Option<Seat> {
        let awaited = self.footings.iter().filter(|(seat, it)| mark.awaits(*seat, **it));
        awaited.map(|(seat, _)| seat).find(|seat| gathering.whole().get(*seat).is_none())
    }

    /// Four hand-overs have come after all, or our own log has turned out to be stale.
    pub fn forget_checks(&mut self) {
        (self.cross_check, self.concerns, self.retry_at, self.unanswered) = Default::default();
    }

    /// What keeps a witness's hand-over from counting.
    fn awaited_of(&self, cx: &Context, mark: RevivalMark, seat: Seat) -> Option<Awaited> {
        let footing = match cx.peers.has_started(seat) {
            true => Some(Footing::Started),
            false => self.footings.get(seat).copied(),
        };
        match footing {
            _ if seat == cx.me.seat => {
                (!mark.counts(cx.gate.footing(), seat)).then_some(Awaited::OwnLog)
            }
            _ if !cx.gate.lease.hears(seat, cx.now) => Some(Awaited::Witness(seat)),
            Some(Footing::Stale | Footing::New) => Some(Awaited::SoundWitness(seat)),
            Some(footing) if !mark.counts(footing, cx.me.seat) => Some(Awaited::StartOf(seat)),
            _ => None,
        }
    }

    fn while_gathering(
        &self,
        cx: &Context,
        epochs: &Epochs,
        mark: RevivalMark,
        gathering: &Gathering,
    ) -> Revival {
        let troubles = mark.witnesses.seats().filter_map(|seat| self.awaited_of(cx, mark, seat));
        // Witnesses that wait for a bad one cannot start, so that is the one to name.
        if let Some(awaited) = troubles.min_by_key(|it| matches!(it, Awaited::StartOf(_))) {
            return Revival::Waiting(awaited);
        }
        if let Some(concerns) = self.concerns.clone().filter(|it| !it.is_empty()) {
            return Revival::Refused(concerns);
        }
        if let Some(seat) = self.bystander(mark, gathering).filter(|_| self.concerns.is_some()) {
            return Revival::Waiting(Awaited::Bystander(seat));
        }
        let whole = gathering.whole();
        let mut peers = mark.witnesses.seats().filter(|seat| *seat != cx.me.seat);
        let giver = peers.clone().find(|seat| whole.get(*seat).is_none()).or_else(|| peers.next());
        Revival::Waiting(match self.unanswered {
            Some(shard) => Awaited::Shard(shard),
            None if !witnesses_match_the_seals(cx, epochs, mark) => {
                Awaited::SealedData(cx.sealed())
            }
            None if !has_sealed_data(cx, epochs) => Awaited::Copy(cx.sealed()),
            None => Awaited::HandOverOf(giver.expect("two witnesses are peers")),
        })
    }
}

impl Lifecycle {
    pub fn revival(&self) -> Option<&Revival> {
        self.reviver.state.as_ref()
    }

    /// Takes the mark that the driver has found.
    pub fn revive(&mut self, cx: &mut Context, mark: RevivalMark) {
        self.reviver.state = Some(Revival::Waiting(Awaited::Peers));
        cx.gate.take_revival_mark(mark);
    }

    /// Runs before a start takes any step, and as it ends.
    pub(super) fn review_revival(&mut self, cx: &mut Context, epochs: &Epochs) {
        if self.revival().is_none_or(Revival::is_over) {
            return;
        }
        let state = match (cx.gate.revival_mark(), &self.startup) {
            (_, None) => self.reviver.concerns.clone().map_or(Revival::Needless, Revival::Done),
            (None, _) => Revival::Used,
            (Some(mark), _) if mark.is_used_by(cx.gate.hard_state().position.start, cx.now) => {
                cx.gate.drop_revival_mark();
                Revival::Used
            }
            (Some(mark), _) if mark.has_expired(cx.now) => {
                cx.gate.drop_revival_mark();
                Revival::Expired
            }
            (Some(_), _) if !self.has_probed() => Revival::Waiting(Awaited::Peers),
            (Some(mark), Some(startup)) => match startup.gathering() {
                Some(gathering) => self.reviver.while_gathering(cx, epochs, mark, gathering),
                None => Revival::Waiting(Awaited::Clocks),
            },
        };
        if state.is_over() {
            self.reviver.forget_checks();
        }
        self.reviver.state = Some(state);
    }

    /// Whether this answers a question of the cross-check's.
    pub fn awaits_reply(&self, reply: &Reply) -> bool {
        self.reviver.cross_check.as_ref().is_some_and(|it| it.awaits(reply))
    }

    pub fn on_reply(&mut self, cx: &Context, table: &Table, from: ReplicaId, reply: Reply) {
        if let Some(cross_check) = &mut self.reviver.cross_check {
            cross_check.on_reply(cx, table, from, reply);
        }
    }
}
