//! Shards that are added while the database runs.

mod backdating;
mod opening;
mod splitting;

use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{Entry, Header, MemberId, Terms, Timestamp};
use ledgerline_sim::{World, ms};

const AUTHOR: MemberId = MemberId(6);

/// By so long after its birth, a new shard has seen the seal of the epoch before, and votes.
const OPENS_AFTER: Duration = Duration::from_millis(2_500);

/// Commits a change with this much `notice` beyond the least, and returns when it is to begin.
#[track_caller]
fn change<T>(world: &mut World, notice: Duration, edit: impl FnOnce(&mut Terms) -> T) -> Timestamp {
    let mut terms = world.next_terms(world.now() + ms(500) + notice);
    edit(&mut terms);
    let done = world.commit(&world.propose(terms.clone()).submission(AUTHOR, world.now() + ms(2)));
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    world.run_until(|world| world.charter().version() == terms.version);
    world.inform(AUTHOR);
    terms.begins()
}

fn run_to(world: &mut World, time: Timestamp) {
    world.run_for(time.since(world.now()));
}

#[track_caller]
fn write(world: &mut World, key: &str, value: &str) -> Header {
    let submission = world.put(AUTHOR, key, value);
    let done = world.commit(&submission);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
    submission.header
}

#[track_caller]
fn assert_holds(world: &mut World, key: &str, expected: &str) {
    let entry = world.get(AUTHOR, key);
    assert!(
        matches!(&entry, Entry::Record { value, .. } if **value == *expected.as_bytes()),
        "{entry:?}"
    );
}
