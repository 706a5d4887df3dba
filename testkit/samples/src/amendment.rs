//! A change to the charter.

use ledgerline_protocol::Decision::Commit;
use ledgerline_protocol::{Amendment, Epoch, Proof, Proposal, ShardProof, Terms, Timestamp};

use crate::{INSURER, TS, charter, confirmations, key, votes};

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
    let header = proposal.submission(INSURER, ts).header;
    let voted = |shard| ShardProof::Votes(votes(&header, shard, Commit, 4));
    let shards = header.shards().map(voted).collect();
    let finality = Some(confirmations(&header, 0, Commit, 4));
    Amendment { proposal, proof: Proof { header, shards, finality } }
}
