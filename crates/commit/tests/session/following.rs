//! Pages of a feed from replicas whose chains of charters are longer than the session's.

use std::sync::Arc;

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{
    Answer, Epoch, FeedPage, FeedQuery, Place, Query, Reply, Request, ShardId, Target,
};
use ledgerline_samples::{amendment, charter, next_terms, proposal};

use crate::script::*;

/// Asks for a page, once these seats have announced version 2.
fn asking(ahead: &[u64]) -> Script {
    let mut script = Script::idle();
    script.say(0, ahead, |_| Reply::CharterVersion(2));
    let (from, through) = (Place::start_of(Epoch(1)), Epoch(1));
    let query = FeedQuery { shard: ShardId(0), prefix: "note".into(), from, through };
    let query = Query { target: Target::Changes(query.into()), at: None };
    script.session.read(query, Breadth::Narrow, script.deadline());
    script
}

/// For a second, these seats answer each request with an empty page. Says whether that was taken.
fn is_answered_by(script: &mut Script, seats: &[u64]) -> bool {
    let page = FeedPage { changes: Vec::new(), next: Place::start_of(Epoch(2)) };
    let page = Answer::Changes(page.into());
    for _ in 0..100 {
        script.run(10);
        for (to, request) in std::mem::take(&mut script.sent) {
            if let Request::Read { tag, .. } = request
                && seats.contains(&(to.seat.index() as u64))
            {
                let (digest, answer) = (page.digest(), Some(page.clone()));
                script.session.receive(to, Reply::Answer { tag, digest, answer, quiet: None });
            }
        }
    }
    script.done == [Done::Read(Ok(page))]
}

#[test]
fn a_page_is_taken_only_once_the_session_has_its_senders_chains() {
    let mut script = asking(&ALL);
    assert!(!is_answered_by(&mut script, &ALL));
    script.session.follow(&Arc::new(charter().amended(amendment(proposal(next_terms()))).unwrap()));
    assert!(is_answered_by(&mut script, &ALL));
}

#[test]
fn a_version_that_is_never_proved_costs_only_its_announcers_answer() {
    for liar in ALL {
        assert!(is_answered_by(&mut asking(&[liar]), &ALL), "{liar}");
        let others = ALL.map(|seat| if seat == liar { (seat + 1) % 6 } else { seat });
        assert!(!is_answered_by(&mut asking(&others), &ALL), "{liar}");
    }
}
