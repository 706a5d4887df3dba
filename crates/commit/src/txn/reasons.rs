//! Why a transaction aborted, as far as that can be believed.
//!
//! Authors see no votes. Each ack lists the reasons that its sender has heard, so four honest replicas
//! may all repeat what the liar told them. Reasons are therefore counted by voter, and not by sender.

use ledgerline_protocol::quorum::{REPLICAS, VOUCH};
use ledgerline_protocol::{Decision, Reason, Refusal, Seat, Tally};

use super::participant::Participant;
use crate::context::{is_telling, vouched};
use crate::done::Done;

impl Participant {
    /// What `sender` says that `voter` gave.
    fn reported(&self, sender: Seat, voter: Seat) -> Option<Reason> {
        let mut reasons = self.seats[sender.index()].reasons.0.iter();
        reasons.find(|(seat, _)| *seat == voter).map(|(_, reason)| *reason)
    }

    /// What `voter` gave, by its own word or by that of enough others to include an honest one.
    fn reason_of(&self, voter: Seat) -> Option<Reason> {
        self.reported(voter, voter).or_else(|| {
            let reports = Seat::all().filter_map(|it| Some((it, self.reported(it, voter)?)));
            Tally::from_iter(reports).agreed_by(VOUCH).copied()
        })
    }

    fn has_named_rival(&self) -> bool {
        let mut reasons = Seat::all().filter_map(|voter| self.reason_of(voter));
        reasons.any(|it| {
            matches!(
                it,
                Reason::StaleRead | Reason::Overtaken | Reason::Priority | Reason::Uncovered
            )
        })
    }

    /// Unless it took the part after all.
    fn refusal_of(&self, seat: Seat) -> Option<Refusal> {
        let heard = &self.seats[seat.index()];
        heard.refusal.filter(|_| !heard.is_holding)
    }

    /// Those that two voters gave. A replica that refused the part has no vote to give, or says that it lacks it.
    fn vouched_reasons(&self) -> impl Iterator<Item = Reason> {
        vouched(by_seat(|seat| {
            let is_throttling = self.refusal_of(seat) == Some(Refusal::Throttled);
            match self.reason_of(seat) {
                None | Some(Reason::Abandoned) if is_throttling => Some(Reason::Throttled),
                reason => reason,
            }
        }))
    }

    /// A record that two hold may have been deleted, but a quorum includes an honest voter for any delete.
    fn lacks_support(&self, reason: Reason) -> bool {
        let sayers = Seat::all().filter(|seat| self.reported(*seat, *seat) == Some(reason));
        let sayers = sayers.filter_map(|seat| Some((seat, self.tally.viewpoint(seat)?)));
        matches!(reason, Reason::Taken { is_write_once: false, .. })
            && Tally::from_iter(sayers).quorum(|viewpoint| Some(viewpoint)).is_none()
    }

    /// Whether further acks could change what is believed.
    pub fn has_unsettled_reason(&self) -> bool {
        self.vouched_reasons().any(|reason| self.lacks_support(reason))
    }

    fn believed_reasons(&self) -> impl Iterator<Item = Reason> {
        let weaken = |reason| if self.lacks_support(reason) { Reason::StaleRead } else { reason };
        self.vouched_reasons().map(weaken)
    }

    /// Those of replicas that did not go on to judge the part.
    fn believed_refusals(&self) -> impl Iterator<Item = Refusal> {
        let said = by_seat(|seat| {
            let was_not_judged =
                matches!(self.reason_of(seat), None | Some(Reason::Abandoned | Reason::Closed));
            self.refusal_of(seat).filter(|_| was_not_judged)
        });
        said.into_iter().flatten().filter(move |refusal| is_telling(*refusal, &said))
    }
}

fn by_seat<T>(word: impl Fn(Seat) -> T) -> [T; REPLICAS] {
    std::array::from_fn(|index| word(Seat::wrapping(index as u64)))
}

/// A denial is the most telling reason, because no retry can cure it. Next come those of a shard that
/// said no, since throttling elsewhere was not the cause.
pub(super) fn aborted(participants: &[Participant]) -> Done {
    let verdict = |it: &Participant| it.tally.seeming_verdict();
    let suspects = participants.iter().filter(|it| verdict(it) != Some(Decision::Commit));
    let reasons = suspects.clone().flat_map(|it| {
        let said_no = verdict(it) == Some(Decision::Abort);
        it.believed_reasons().map(move |reason| (reason, said_no))
    });
    let best = reasons.min_by_key(|(it, said_no)| (!matches!(it, Reason::Denied(_)), !said_no));
    let is_contested = best.is_none() && suspects.clone().any(Participant::has_named_rival);
    Done::Aborted {
        is_contested,
        reason: best.map(|(reason, _)| reason),
        refusal: suspects.flat_map(Participant::believed_refusals).next(),
    }
}
