//! The quorums of voting, and a switch for each rule that the tests take away.

use ledgerline_protocol::quorum::{
    APPEAL, CLEARANCES, CONSULTED, FAST_ABORT, FAST_COMMIT, OVERLAP, VOUCH,
};

#[derive(Clone, Copy, Debug)]
pub struct Rules {
    /// First votes to commit that are final.
    pub final_commit: usize,
    /// Abort votes that are final.
    pub final_abort: usize,
    /// Commit votes of any kind that justify a commit.
    pub justify_commit: usize,
    /// Abort votes that justify an abort.
    pub justify_abort: usize,
    /// An inquiry has the log shard repeat its acks. Otherwise only votes that justify a decision do.
    pub inquiries_start_the_talk: bool,

    /// Commit votes that an appeal must show, beside one abort vote.
    pub appeal: usize,
    /// A replica that holds an appealed transaction refuses its rivals, and lets none wait.
    pub appeals_end_waits: bool,
    pub late_votes_wait_for_locks: bool,
    pub late_votes_check_versions: bool,
    pub late_votes_take_locks: bool,

    /// Replicas that must have nothing undecided in a closed epoch before one reports on it.
    pub settled_before_report: usize,
    pub reports_end_late_votes: bool,
    pub seal: usize,
    pub hand_over: usize,
    /// Who has given a replica a hand-over no longer counts its old votes in an appeal.
    pub hand_over_strikes_votes: bool,
    /// A replica that has lost its disk holds the locks of whatever a hand-over does not rule out.
    pub rejoiner_takes_locks: bool,

    /// Replicas of a shard that must clear a reader.
    pub clearances: usize,
    pub readers_leave_marks: bool,
    pub marks_survive_restarts: bool,

    /// A mistake: late votes count towards a final commit.
    pub all_votes_are_fast: bool,
    /// A mistake: a replica casts late votes behind its fence.
    pub late_votes_ignore_fence: bool,
    /// A mistake: a reader's mark bars a late vote as it does a first one.
    pub marks_bar_late_votes: bool,
}

impl Rules {
    pub const BUILT: Rules = Rules {
        final_commit: FAST_COMMIT,
        final_abort: FAST_ABORT,
        justify_commit: OVERLAP,
        justify_abort: VOUCH,
        inquiries_start_the_talk: true,
        appeal: APPEAL,
        appeals_end_waits: true,
        late_votes_wait_for_locks: true,
        late_votes_check_versions: true,
        late_votes_take_locks: true,
        settled_before_report: OVERLAP,
        reports_end_late_votes: true,
        seal: OVERLAP,
        hand_over: CONSULTED,
        hand_over_strikes_votes: true,
        rejoiner_takes_locks: true,
        clearances: CLEARANCES,
        readers_leave_marks: true,
        marks_survive_restarts: true,
        all_votes_are_fast: false,
        late_votes_ignore_fence: false,
        marks_bar_late_votes: false,
    };
}
