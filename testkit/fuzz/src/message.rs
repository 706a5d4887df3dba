//! A message has exactly one encoding, and the checks that a receiver runs on it never panic.

use ledgerline_protocol::{
    Decision, Header, Message, Part, Peer, Reply, Request, ShardId, Signed, decode, encode,
};
use ledgerline_samples::{charter, mac_keys, messages, replica};

use crate::proof::{payment_header, with_verifier};

pub fn seeds() -> Vec<Vec<u8>> {
    messages().iter().map(|(_, message)| encode(message)).collect()
}

pub fn run(input: &[u8]) -> bool {
    let Ok(message) = decode::<Message>(input) else { return false };
    assert!(encode(&message) == input, "a second encoding of {message:?}");
    match message {
        Message::Request(request) => check_request(request),
        Message::Reply(reply) => check_reply(reply),
        Message::Peer(peer) => check_peer(*peer),
    }
    true
}

fn check_request(request: Request) {
    match request {
        Request::Read { query, .. } => _ = query.target.shard(charter()),
        Request::Prepare { header, part } => check_part(&header, &part),
        Request::Appeal { header, appeal } => {
            let appealed = with_verifier(|verifier| appeal.verify(&header, ShardId(0), verifier));
            assert!(appealed.is_err() || header == *payment_header(), "a forged appeal");
        }
        Request::Log { header, justification } => {
            justification.certificates(&header);
            _ = with_verifier(|verifier| justification.verify(&header, verifier));
        }
        Request::Decide { header, evidence } => {
            evidence.certificates(&header);
            let decided = with_verifier(|verifier| evidence.verify(&header, verifier));
            // A seal shows the abort of every transaction that is not in it.
            let is_commit = decided.is_ok_and(|decided| decided.decision() == Decision::Commit);
            assert!(!is_commit || header == *payment_header(), "forged evidence");
        }
        Request::LogRelayed { header, votes: relayed }
        | Request::DecideRelayed { header, evidence: relayed } => {
            let keys = mac_keys(replica(payment_header().log_shard().0, 0));
            let convinces =
                relayed.justifies(&header, keys).is_ok() | relayed.decides(&header, keys).is_ok();
            assert!(!convinces || header == *payment_header(), "forged MACs");
        }
        Request::Accuse(accusation) => _ = with_verifier(|verifier| accusation.verify(verifier)),
        _ => {}
    }
}

fn check_reply(reply: Reply) {
    match reply {
        Reply::Answer { answer: Some(answer), .. } => _ = answer.digest(),
        Reply::Signed { signed, .. } => check_signed(&signed),
        Reply::Sealed { receipt, .. } => {
            _ = with_verifier(|verifier| receipt.verify(payment_header(), verifier));
        }
        _ => {}
    }
}

fn check_peer(peer: Peer) {
    match peer {
        Peer::Part { header, part } => check_part(&header, &part),
        Peer::Position(signed) | Peer::Report(signed) => check_signed(&signed),
        Peer::Seal(seal) => _ = with_verifier(|verifier| seal.verify(verifier)),
        _ => {}
    }
}

/// The part is checked whether or not it matches the header, since an author can make it match.
fn check_part(header: &Header, part: &Part) {
    if header.check(charter()).is_ok() {
        assert!(charter().has_shard(header.log_shard()));
        header.shards().for_each(|shard| _ = part.check(charter(), header, shard));
    }
}

fn check_signed(Signed { statement, signature }: &Signed) {
    _ = with_verifier(|verifier| {
        let about = statement.time(charter());
        verifier.check(ShardId(0), about, statement.digest(), signature)
    });
}
