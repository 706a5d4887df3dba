//! A change to the charter.

use ledgerline_protocol::{Amendment, Epoch, Proposal, Terms, Timestamp};

use crate::{INSURER, TS, charter, key, proof};

/// The next version's terms, with the least notice at [`TS`]. Seat 3 of shard 1 has the key "heir".
pub fn next_terms() -> Terms {
    let mut terms = charter().successor(Epoch(7));
    terms.shards[1].replicas[3].rekey(&key("heir"));
    terms
}

/// With the signatures of just enough members.
pub fn proposal(terms: Terms) -> Proposal {
    let mut proposal = Proposal::new(terms);
    (0..4).for_each(|number| proposal.sign(&key(&format!("m{number}"))));
    proposal
}

/// As if it had been committed at [`TS`].
pub fn amendment(proposal: Proposal) -> Amendment {
    amendment_at(proposal, TS)
}

pub fn amendment_at(proposal: Proposal, ts: Timestamp) -> Amendment {
    let proof = proof(&proposal.submission(INSURER, ts).header);
    Amendment { proposal, proof }
}
