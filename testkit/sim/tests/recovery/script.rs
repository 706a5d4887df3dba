//! The cast, and the moves that the scripts share. All of it is about the first shard.

use std::cell::Cell;
use std::rc::Rc;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Answer, Decision, Draft, Entry, HandOver, Header, MemberId, Message, Peer, Phase, Query,
    ReplicaId, Reply, Request, Rest, Round, ShardId, Statement, Submission, Target, Write,
};
use ledgerline_sim::{Fate, Rule, Setup, World, ms, raw, replica};

pub const SHARD: ShardId = ShardId(0);
pub const KEY: &str = "rec/r0/g/x";

pub const AUTHOR: MemberId = MemberId(6);
pub const OTHER: MemberId = MemberId(7);

/// L is the liar, R is the one that restarts, and A to D are honest.
pub fn cast() -> [ReplicaId; 6] {
    std::array::from_fn(|seat| replica(SHARD.0, seat as u64))
}

/// Keeps replicas from deciding or finishing what no honest client takes up, so that the script alone
/// decides who hears what.
pub fn stop_finishers(world: &mut World) -> Rule {
    world.leave_undecided()
}

pub fn stop_seals(world: &mut World) -> Rule {
    drop_peer(world, |peer| matches!(peer, Peer::Report(_)))
}

/// Loses the reports that are sent to `replicas`, and the seals.
pub fn keep_seals_from(world: &mut World, replicas: &[ReplicaId]) -> [Rule; 2] {
    let kinds: [fn(&Peer) -> bool; 2] =
        [|peer| matches!(peer, Peer::Report(_)), |peer| matches!(peer, Peer::Seal(_))];
    kinds.map(|matches| {
        let replicas = replicas.to_vec();
        world.drop_if(move |packet| {
            replicas.iter().any(|it| packet.is_to(*it)) && packet.peer().is_some_and(matches)
        })
    })
}

/// Keeps an empty store empty, so that it takes a full copy. It could else apply the first epoch, which is
/// over before any replica serves, and go on from there by the history.
pub fn keep_first_seal_from(world: &mut World, replica: ReplicaId) -> Rule {
    drop_peer_to(
        world,
        replica,
        |peer| matches!(peer, Peer::Seal(seal) if seal.report.epoch.0 == 1),
    )
}

pub fn drop_peer(world: &mut World, matches: fn(&Peer) -> bool) -> Rule {
    world.drop_if(move |packet| packet.peer().is_some_and(matches))
}

pub fn drop_peer_to(world: &mut World, to: ReplicaId, matches: fn(&Peer) -> bool) -> Rule {
    world.drop_if(move |packet| packet.is_to(to) && packet.peer().is_some_and(matches))
}

/// A write of [`KEY`] whose `round` is led by `leader`.
pub fn led_by(world: &mut World, leader: ReplicaId, round: Round) -> Submission {
    let mut candidates = std::iter::repeat_with(|| world.put(AUTHOR, KEY, "saved"));
    candidates.find(|it| it.header.id().leader(round) == leader.seat).expect("they never end")
}

/// Has everyone vote on a write: the `objectors` no, and the others yes. No replica hears another's vote
/// until the rule is lifted, or an honest client takes the transaction up.
pub fn contest(world: &mut World, submission: &Submission, objectors: &[ReplicaId]) -> Rule {
    let header = &submission.header;
    let rule = world.stall(submission, cast().into_iter().filter(|it| !objectors.contains(it)));
    for objector in objectors {
        world.ask(raw(header.author()), *objector, Request::Withdraw { header: header.clone() });
        assert_eq!(world.vote(*objector, header), Some(Decision::Abort));
    }
    rule
}

/// The liar shows `replicas` all the votes of the first round for `decision`, with its own, so that they ack.
pub fn certify(world: &mut World, header: &Header, decision: Decision, replicas: &[ReplicaId]) {
    let liar = world.faulty_replica(SHARD).expect("only a replica can show a certificate");
    world.show_votes(
        liar,
        header,
        Round::from(decision == Decision::Abort),
        replicas.iter().copied(),
    );
    world.run_for(world.hop());
}

/// The author shows `replicas` the acks that committed its transaction.
#[track_caller]
pub fn announce_commit(world: &mut World, header: &Header, replicas: &[ReplicaId]) {
    world.announce(header, Decision::Commit, replicas.iter().copied());
}

/// Commits a write through the honest client.
#[track_caller]
pub fn save(world: &mut World, key: &str, value: &str) -> Header {
    let submission = world.put(AUTHOR, key, value);
    assert_saved(&world.commit(&submission));
    submission.header
}

/// Whether a write of [`KEY`] that is tried every second gets through.
pub fn saves_within_a_minute(world: &mut World) -> bool {
    let deadline = world.now() + ms(60_000);
    while world.now() < deadline {
        let submission = world.put(AUTHOR, KEY, "at last");
        if matches!(world.commit(&submission), Done::Committed { .. }) {
            return true;
        }
        world.run_for(ms(1_000));
    }
    false
}

#[track_caller]
pub fn assert_saved(done: &Done) {
    assert!(matches!(done, Done::Committed { proof: Some(_), .. }), "{done:?}");
}

#[track_caller]
pub fn start_and_await(world: &mut World, replica: ReplicaId) {
    world.start(replica);
    world.run_until(|world| world.phase(replica) == Some(Phase::Serving));
}

/// All that `replica` has ever signed about a transaction.
pub fn said(world: &World, replica: ReplicaId, header: &Header) -> Vec<Statement> {
    let statements = world.statements(replica).iter().map(|signed| signed.statement);
    statements.filter(|it| it.stamp() == Some(header.stamp())).collect()
}

/// Whether `replica` has ever reported on the transaction's epoch.
pub fn has_reported(world: &World, replica: ReplicaId, header: &Header) -> bool {
    let epoch = world.charter().epoch_of(header.ts());
    let mut statements = world.statements(replica).iter().map(|signed| signed.statement);
    statements.any(|it| matches!(it, Statement::Report(report) if report.epoch == epoch))
}

/// Whether every one of `replicas` has no undecided transaction left.
pub fn are_settled(world: &World, replicas: &[ReplicaId]) -> bool {
    replicas.iter().all(|replica| world.health(*replica).undecided == 0)
}

/// What one replica, on its own, says that a record holds. `None` if it will not say.
pub fn value_at(world: &mut World, replica: ReplicaId, key: &str) -> Option<String> {
    let query = Query { target: Target::Key(key.into()), at: None };
    match world.ask(raw(OTHER), replica, Request::Read { tag: 1, query, full: true }).pop()? {
        Reply::Answer { answer: Some(Answer::Entry(Entry::Record { value, .. })), .. } => {
            Some(String::from_utf8_lossy(&value).into_owned())
        }
        Reply::Answer { .. } => Some("absent".into()),
        _ => None,
    }
}

/// The questions about outcomes and parts that a replica asks from now on.
pub fn count_fetches(world: &mut World, by: ReplicaId) -> Rc<Cell<usize>> {
    let fetches = Rc::new(Cell::new(0));
    let counted = fetches.clone();
    world.drop_if(move |packet| {
        let is_fetch = packet.is_from(by) && matches!(packet.peer(), Some(Peer::Fetch { .. }));
        counted.update(|count| count + usize::from(is_fetch));
        false
    });
    fetches
}

/// Has a corrupted replica change what it tells its peers.
pub fn rewrite_peer_from(
    world: &mut World,
    liar: ReplicaId,
    rewrite: impl Fn(&mut Peer) + 'static,
) {
    assert!(world.is_faulty(liar));
    world.rule(move |packet| {
        if let (true, Message::Peer(peer)) = (packet.is_from(liar), &mut packet.message) {
            rewrite(peer);
        }
        Fate::Pass
    });
}

/// Kills the second shard, and leaves the first with a transaction that only the second can decide.
pub fn hold_up_seals(world: &mut World) -> Header {
    ShardId(1).replicas().for_each(|replica| world.crash(replica));
    let writes =
        ["rec/r0/g/stuck", "rec/r1/g/stuck"].map(|key| (key.into(), Write::Put("stuck".into())));
    let submission = world.build(OTHER, &Draft { writes: writes.into(), ..Draft::default() });
    world.prepare(&submission, cast());
    submission.header
}

pub fn with_a_sealed_record() -> World {
    let mut world = World::new(Setup::default());
    let header = save(&mut world, KEY, "saved");
    world.run_until_sealed(header.ts() + ms(5_000));
    world
}

#[track_caller]
pub fn assert_all_serve_within_a_minute(world: &mut World, replicas: &[ReplicaId]) {
    let serve = |world: &World| replicas.iter().all(|it| world.phase(*it) == Some(Phase::Serving));
    let has_recovered = world.run_within(ms(60_000), serve);
    assert!(has_recovered, "{:?}", cast().map(|it| world.phase(it)));
}

/// Keeps `replica`'s positions from `peers`, and with them its votes and acks.
pub fn drop_positions(world: &mut World, replica: ReplicaId, peers: &[ReplicaId]) -> Rule {
    let peers = peers.to_vec();
    world.drop_if(move |packet| {
        packet.is_from(replica)
            && peers.iter().any(|it| packet.is_to(*it))
            && packet.batch().is_some()
    })
}

/// Has the liar tell whoever starts that it has no position of theirs.
pub fn deny_positions(world: &mut World, liar: ReplicaId) {
    rewrite_peer_from(world, liar, |peer| match peer {
        Peer::Welcome(welcome) => welcome.position = None,
        Peer::HandOver(HandOver { rest: Rest::End { positions, .. }, .. }) => positions.clear(),
        _ => {}
    });
}

/// Whether it has its hand-overs and its fence.
pub fn has_started(world: &World, replica: ReplicaId) -> bool {
    !matches!(world.phase(replica), None | Some(Phase::Starting | Phase::Rejoining))
}
