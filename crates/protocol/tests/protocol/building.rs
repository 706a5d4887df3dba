//! Building a draft for a test.

use ledgerline_protocol::{Charter, Draft, MemberId, Submission};
use ledgerline_samples::TS;

/// Also insists that the author's shorter check says what the replicas' will.
#[track_caller]
pub fn built(draft: &Draft, charter: &Charter, author: MemberId) -> Submission {
    let built = draft.assemble(charter, author, TS, [3; 32]).unwrap();
    let (by_author, submission) = (built.check(), built.into_submission());
    assert_eq!(by_author, submission.check(charter));
    submission
}
