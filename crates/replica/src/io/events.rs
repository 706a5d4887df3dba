//! Counts of notable events, for monitoring and to show that tests reach the rare paths.

use ledgerline_protocol::{Load, lists};

macro_rules! events {
    ($($(#[$doc:meta])* $variant:ident $name:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Event {
            $($(#[$doc])* $variant,)*
        }

        impl Event {
            pub const ALL: &[Event] = &[$(Event::$variant,)*];

            pub fn name(self) -> &'static str {
                match self {
                    $(Event::$variant => $name,)*
                }
            }
        }
    };
}

events! {
    PartArrived "part_arrived",
    VotedCommit "voted_commit",
    VotedAbort "voted_abort",
    /// Gave up round 0 after voting yes.
    GaveUpAfterYes "gave_up_after_yes",
    GaveUpLaterRound "gave_up_later_round",
    /// Learned a verdict of round 2 or later.
    LateVerdict "late_verdict",
    /// Repeated a vote or an ack for want of a verdict.
    Repeated "repeated",
    /// Took a certificate or a verdict that a peer showed it.
    Shown "shown",
    /// Dropped a peer's batch or statement that was beyond its budget.
    PeerThrottled "peer_throttled",
    /// A transaction was still undecided here, or lacked its part, when its epoch closed.
    UnsettledAtClose "unsettled_at_close",
    /// A transaction waited for an earlier one.
    Waited "waited",
    /// Its author gave up waiting.
    Withdrawn "withdrawn",
    /// A transaction had read a version that was not here yet.
    Behind "behind",
    /// Voted abort on a read that matched, because it was seconds behind the seals or its own row was old.
    ReadDoubted "read_doubted",
    /// Voted abort on a transaction whose part never came.
    Abandoned "abandoned",
    /// Put off a vote, for a pause or because its author was overdrawn.
    HeldBack "held_back",
    /// A call that keeps losing asked for priority at a busy key.
    PriorityAsked "priority_asked",
    /// Voted abort on a write that was to make way for such a call.
    YieldedToPriority "yielded_to_priority",
    /// Voted abort on a part that cost too much to check.
    Throttled "throttled",
    /// Had a part wait in its author's backlog, because that member's quota was full.
    PartQueued "part_queued",
    /// Refused a part, because its author's backlog or room was full, or it had waited there in vain.
    PartRefused "part_refused",
    /// Charged a member for the time that its transaction kept others waiting.
    Stalled "stalled",
    /// Could not finish a transaction, and stopped anyone from waiting for it.
    Stuck "stuck",
    /// Voted abort on a part that would have met too many locks.
    Swamped "swamped",
    /// Gave up on a range that has too much in it that is locked, deleted or large.
    ScanCutShort "scan_cut_short",
    /// Left messages, votes or checks for the next tick, because this one had run long.
    PutOff "put_off",
    /// A member asked for a key, or for a page of a feed.
    ReadAsked "read_asked",
    /// A member asked for a range.
    ScanAsked "scan_asked",
    ReadParked "read_parked",
    /// Answered the first in line of those who want to update a record.
    TurnGiven "turn_given",
    /// Confirmed what a transaction had read, with no lock and no vote.
    ReaderCleared "reader_cleared",
    /// Voted abort on a write that came late, and was stamped before a reader that had been cleared.
    BehindReader "behind_reader",
    /// Ended a tick by handing the readers rows or ranges that requests are waiting for.
    ReadAhead "read_ahead",
    /// Relayed MACs did not convince it.
    MacsGarbled "macs_garbled",
    FinisherStarted "finisher_started",
    PartFetched "part_fetched",
    OutcomeFetched "outcome_fetched",
    /// Answered a peer's repeat.
    PeerHelped "peer_helped",
    ContradictionKept "contradiction_kept",
    ReportMismatch "report_mismatch",
    ReportedAgain "reported_again",
    EpochApplied "epoch_applied",
    /// An epoch took more than one slice to apply.
    FurtherSlice "further_slice",
    AnsweredFromSeal "answered_from_seal",
    FeedPage "feed_page",
    HistoryPruned "history_pruned",
    Spilled "spilled",
    Restored "restored",
    CaughtUp "caught_up",
    FullCopy "full_copy",
    /// Copied a page that was not the last of its kind.
    FullPageCopied "full_page_copied",
    /// A copy of the data began on a further key range, beside the others.
    CopySplit "copy_split",
    /// A copy went on from a newer snapshot than it began with.
    SnapshotChanged "snapshot_changed",
    /// A peer's page, or its digest, was not the one that others, or the seals, vouched for.
    PageDisputed "page_disputed",
    PageScrubbed "page_scrubbed",
    /// Has deleted the last of the rows that a split gave to another shard.
    Swept "swept",
    /// Abstained on a part that adds data, since its disk has only the reserve left.
    NoRoom "no_room",
    /// Held back a signature that a start, the fence or a doubt forbids.
    SignatureWithheld "signature_withheld",
    FoundStale "found_stale",
    /// Took a transaction from a hand-over.
    HandedOver "handed_over",
    /// A peer's hand-over took more than one page.
    HandOverContinued "hand_over_continued",
    /// Finished a start that it began stale.
    Rejoined "rejoined",
    /// Took the number of a peer's new start.
    PeerStarted "peer_started",
    /// Was shown a later start of its own key, as when two copies of it run.
    StartedAgain "started_again",
    CharterAdopted "charter_adopted",
}

const _: () = assert!(Event::ALL.len() + Load::NAMES.len() <= lists::EVENTS);

#[derive(Clone, Debug)]
pub struct Events([u64; Event::ALL.len()]);

impl Default for Events {
    fn default() -> Self {
        Events([0; Event::ALL.len()])
    }
}

impl Events {
    pub fn count(&self, event: Event) -> u64 {
        self.0[event as usize]
    }

    pub(crate) fn note(&mut self, event: Event) {
        self.0[event as usize] += 1;
    }
}
