//! What a segment would hold if it were written again.
//!
//! Even an idle replica logs its hard state 30 times a second, each in a block of its own, and nothing is pruned
//! while seals are held up. So a segment that is mostly padding and outdated states is rewritten, and not left behind.

use std::io;

use ledgerline_protocol::Epoch;
use ledgerline_replica::is_hard_state;

use super::folder::segment_bytes;
use super::format::Group;

/// A segment is worth keeping as it is once its gist takes this share of it.
const DENSE_ONE_IN: usize = 2;

/// A segment's records, but for each hard state that another follows at once.
pub struct Gist {
    /// `None` once the segment is dense.
    group: Option<Group>,
    most_bytes: usize,
    /// Where the last record begins, if it is a hard state.
    state_at: Option<usize>,
}

impl Gist {
    pub fn of_segment(number: u64) -> Gist {
        let most_bytes = segment_bytes(number) as usize / DENSE_ONE_IN;
        Gist { group: Some(Group::default()), most_bytes, state_at: None }
    }

    pub fn note(&mut self, record: &[u8]) -> io::Result<()> {
        self.group.take_if(|group| group.len() + record.len() > self.most_bytes);
        let Some(group) = &mut self.group else { return Ok(()) };
        self.state_at = is_hard_state(record).then(|| self.state_at.unwrap_or(group.len()));
        if let Some(outdated) = self.state_at {
            group.truncate(outdated);
        }
        group.push(Epoch(0), record)
    }

    pub fn is_dense(&self) -> bool {
        self.group.is_none()
    }

    /// All of it as one group, which is needed through the epoch `newest`.
    pub fn group(&mut self, newest: Epoch) -> &mut Group {
        let group = self.group.as_mut().expect("a dense segment is not rewritten");
        group.keep_through(newest);
        group
    }
}
