//! How much one search covers, and the one rule that it may weaken.

use ledgerline_protocol::quorum::{OVERLAP, REPLICAS};

/// The seats that can have more than one start number are the first so many.
pub const FRAGILE: usize = 2;

/// In a search that replaces a key, this is its seat.
pub const REKEYED: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    /// Whether the last seat lies.
    pub has_liar: bool,
    /// How many rounds can get a quorum, at most 8. With none, 4 yes votes are taken for the verdict yes.
    pub rounds: u32,
    /// Whether there is a second part, which conflicts with the first. 4 yes votes are taken for its verdict.
    pub has_rival: bool,
    /// Whether replicas close the part's epoch, or clear readers of its keys.
    pub has_seals: bool,
    /// How often each fragile seat may stop, at most 3. It then starts one hand-over at a time.
    pub stops: [u8; FRAGILE],
    /// What it may come back on.
    pub disks: &'static [Comeback],
    /// How many seats may be on a bad disk at once. A disk is bad until its replica has started.
    pub bad_at_once: usize,
    /// Whether the first seat's first process runs on for ever, beside the later ones.
    pub has_twin: bool,
    /// Whether the part is of the time of a successor in the [`REKEYED`] seat. The old replica says nothing
    /// of it, and gives hand-overs for ever.
    pub is_rekeyed: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comeback {
    Intact,
    Empty,
    /// A copy of its disk, from any earlier moment.
    RolledBack,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    AcksARoundThatItGaveUp,
    GivesUpWithoutACertificate,
    SaysNothingAfterAnAck,
    NoVotesAreFinal,
    VotesOutOfStep,
    AcksOutOfStep,
    ReportsOutOfStep,
    HandOversOutOfStep,
    StartsOnThreeHandOvers,
    TakesNoHeldParts,
    TakesNoCertificates,
    TakesNoStartNumbers,
    LeavesARoundOpen,
    RepeatsAYesVote,
    ReusesAStartNumber,
    SetsNoFence,
    AcksRoundZeroBehindItsFence,
    /// The fence is past what the peers that answered remember, and not by their clocks.
    FencesOnlyWhatPeersList,
    /// The fence is set by clocks from before the hand-overs.
    SetsItsFenceEarly,
    /// The successor does not wait for the last seal, so the old key may have spoken of the part.
    SucceedsBeforeTheLastSeal,
}

impl Shard {
    pub(super) fn honest(&self) -> usize {
        REPLICAS - usize::from(self.has_liar)
    }

    /// The honest members of a quorum. The liar joins every one.
    pub(super) fn quorum(&self) -> usize {
        OVERLAP - usize::from(self.has_liar)
    }

    /// The seats from here on differ only in their names.
    pub(super) fn first_plain_seat(&self) -> usize {
        let is_special = |seat| self.stops[seat] > 0 || self.is_rekeyed && seat == REKEYED;
        (0..FRAGILE).rfind(|seat| is_special(*seat)).map_or(0, |seat| seat + 1)
    }

    pub(super) fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}
