//! Reading a whole table: a script for each rule, and a seeded model of them together.

mod model;
mod probes;
mod scripts;

use ledgerline_commit::{Breadth, Done, ReadError};
use ledgerline_protocol::{
    Answer, Draft, Epoch, Key, Kind, Level, MemberId, Query, Refusal, Request, Revocation, ShardId,
    TablePage, TableQuery, TableTerms, Target, Terms, Timestamp, Violation, Write, limits,
};
use ledgerline_sim::{Setup, World, ms, raw};

const READER: MemberId = MemberId(1);
const WRITER: MemberId = MemberId(0);

const SHARD: ShardId = ShardId(0);

/// The place of `mail` among a world's tables.
const MAIL: usize = 3;

fn setup() -> Setup {
    let table = |pattern, kind, group| {
        TableTerms::new(pattern, kind, &[group]).read_by(&["{to}"]).written_by(&["anyone"])
    };
    let tables = vec![
        table("mail/{id}/{to}/{from}", Kind::Record, "id"),
        // Its keys lie between `mail` and `mail/`.
        table("mail-box/{to}/{id}", Kind::Record, "id"),
        table("tally/{id}/{to}", Kind::Counter, "id"),
        TableTerms { everywhere: true, ..table("memo/{id}/{to}", Kind::Record, "id") },
        // A prefix can pick out one record of another member's.
        table("note/{id}/{from}/{to}", Kind::Record, "id"),
    ];
    Setup { tables, level: Level::THIRD, ..Setup::default() }
}

/// Commits the writes as one transaction, and returns its time.
fn commit(world: &mut World, writes: impl IntoIterator<Item = (Key, Write)>) -> Timestamp {
    let draft = Draft { writes: writes.into_iter().collect(), ..Draft::default() };
    for _ in 0..20 {
        let submission = world.build(WRITER, &draft);
        match world.commit(&submission) {
            Done::Committed { .. } => return submission.header.ts(),
            Done::Aborted { .. } => world.run_for(ms(500)),
            other => panic!("{other:?}"),
        }
    }
    panic!("a write keeps failing");
}

fn write_all(world: &mut World, keys: impl Iterator<Item = String>, write: Write) {
    let bytes = if let Write::Put(value) = &write { value.len() } else { 0 };
    let writes = Vec::from_iter(keys.map(|key| (key.into(), write.clone())));
    for writes in writes.chunks(((4 << 20) / bytes.max(1)).min(limits::PART_KEYS)) {
        commit(world, writes.to_vec());
        world.run_for(ms(300));
    }
}

fn put_all(world: &mut World, keys: impl Iterator<Item = String>, bytes: usize) {
    write_all(world, keys, Write::Put(vec![7; bytes].into()));
}

fn mail(to: &str, ids: impl Iterator<Item = usize>) -> impl Iterator<Item = String> {
    ids.map(move |id| format!("mail/{id:05}/{to}/m0"))
}

/// For each `round` below 1,000, a key before all of `mail` and those of earlier rounds. No list of keys that was made
/// for one of those serves a search after it.
fn ever_earlier(round: u32) -> Option<Key> {
    Some(format!("mail-{:03}", 999 - round).into())
}

fn scanned_bytes(world: &World) -> usize {
    SHARD.replicas().map(|it| world.instance(it).store().scanned_bytes()).sum()
}

/// Waits for the seal of all that has been saved.
fn seal(world: &mut World) -> Epoch {
    let now = world.now() + ms(100);
    world.run_until_sealed(now);
    world.run_for(ms(100));
    world.charter().epoch_of(now)
}

/// Commits a change, and runs until it is in force.
fn amend(world: &mut World, edit: impl Fn(&mut Terms)) {
    let version = world.charter().version() + 1;
    for attempt in 0.. {
        let mut terms = world.next_terms(world.now() + ms(500));
        edit(&mut terms);
        match world.commit(&world.propose(terms).submission(WRITER, world.now() + ms(2))) {
            Done::Committed { .. } => break,
            other => assert!(attempt < 20, "{other:?}"),
        }
        world.run_for(ms(500));
    }
    world.run_until(|world| world.charter().version() == version);
    (0..8).for_each(|member| world.inform(MemberId(member)));
    world.run_for(world.charter().begins().since(world.now()) + ms(300));
}

fn freeze(world: &mut World, member: MemberId) {
    let revocation = Revocation::of(&world.member_key(member));
    for replica in world.charter().clone().replicas() {
        world.send(raw(member), replica, Request::Freeze(Box::new(revocation)));
    }
    world.run_for(ms(50));
}

fn query(seal: Epoch, shard: ShardId, prefix: &str, after: Option<Key>, limit: u32) -> Query {
    let query = TableQuery { shard, prefix: prefix.into(), after, limit };
    Query { target: Target::Table(Box::new(query)), at: Some(seal) }
}

/// Asks as the client does.
fn read(world: &mut World, member: MemberId, query: Query) -> Result<TablePage, ReadError> {
    let is_hold = matches!(&query.target, Target::Table(it) if it.is_hold());
    match world.read(member, query, if is_hold { Breadth::Wide } else { Breadth::Narrow }) {
        Done::Read(Ok(Answer::Table(page))) => Ok((*page).clone()),
        Done::Read(Err(error)) => Err(error),
        other => panic!("{other:?}"),
    }
}

const NOT_KEPT: ReadError = ReadError::Refused(Refusal::NotKept);

const fn denied(violation: Violation) -> ReadError {
    ReadError::Refused(Refusal::Denied(violation))
}
