//! The cast, and the moves that the scripts share. All of it is about the first shard.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Address, Answer, Decision, Draft, Entry, Header, Justification, LastViews, MemberId, Message,
    Past, Peer, Phase, Query, ReplicaId, Reply, Request, ShardId, Statement, Submission, Target,
    View, Write,
};
use ledgerline_sim::{Fate, Rule, Setup, World, ms, raw, replica};

pub const SHARD: ShardId = ShardId(0);
pub const KEY: &str = "rec/r0/g/x";

pub const AUTHOR: MemberId = MemberId(6);
pub const OTHER: MemberId = MemberId(7);

/// The longest that a statement waits for its witnesses in the default weather.
pub const WITNESSING: Duration = Duration::from_millis(6);

/// L is the liar, R is the one that restarts, and A to D are honest.
pub fn cast() -> [ReplicaId; 6] {
    std::array::from_fn(|seat| replica(SHARD.0, seat as u64))
}

/// Keeps replicas from finishing transactions, so that the script alone decides who hears what.
pub fn stop_finishers(world: &mut World) -> Rule {
    world.drop_if(|packet| matches!(packet.from, Address::Replica(_)) && packet.request().is_some())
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

pub fn drop_peer(world: &mut World, matches: fn(&Peer) -> bool) -> Rule {
    world.drop_if(move |packet| packet.peer().is_some_and(matches))
}

pub fn drop_peer_to(world: &mut World, to: ReplicaId, matches: fn(&Peer) -> bool) -> Rule {
    world.drop_if(move |packet| packet.is_to(to) && packet.peer().is_some_and(matches))
}

/// A write of [`KEY`] whose first fallback leader is `leader`.
pub fn led_by(world: &mut World, leader: ReplicaId) -> Submission {
    let mut candidates = std::iter::repeat_with(|| world.put(AUTHOR, KEY, "saved"));
    candidates.find(|it| it.header.id().leader(1) == leader.seat).expect("they never end")
}

/// Has everyone vote on a write of [`KEY`], so that both decisions are justified: the `objectors`
/// have prepared a later write of it first, and vote abort.
pub fn contest(world: &mut World, submission: &Submission, objectors: [ReplicaId; 2]) {
    world.run_for(ms(1));
    let rival = world.put(OTHER, KEY, "rival");
    world.prepare(&rival, objectors);
    world.prepare(submission, cast());
    for objector in objectors {
        assert_eq!(world.vote(objector, &submission.header), Some(Decision::Abort));
    }
}

/// All the votes for `decision` that there are, with the liar's.
pub fn justification(world: &World, header: &Header, decision: Decision) -> Justification {
    world.justification(header, SHARD, decision)
}

/// The author shows `replicas` the votes for `decision`, and asks them to decide.
pub fn log(world: &mut World, header: &Header, decision: Decision, replicas: &[ReplicaId]) {
    let justification = justification(world, header, decision);
    for replica in replicas {
        let (header, justification) = (header.clone(), justification.clone());
        world.send(raw(header.author()), *replica, Request::Log { header, justification });
    }
    world.run_for(ms(5) + 2 * WITNESSING);
}

/// The author shows `replicas` the confirmations that committed its transaction in view 0.
pub fn announce_commit(world: &mut World, header: &Header, replicas: &[ReplicaId]) {
    let evidence = world.confirmations(header, 0, Decision::Commit);
    evidence.verify(header, &mut world.verifier()).expect("enough replicas have confirmed");
    for replica in replicas {
        let (header, evidence) = (header.clone(), evidence.clone());
        world.send(raw(header.author()), *replica, Request::Decide { header, evidence });
    }
    world.run_for(ms(5));
}

/// Commits a write through the honest client.
#[track_caller]
pub fn save(world: &mut World, key: &str, value: &str) -> Header {
    let submission = world.put(AUTHOR, key, value);
    assert_saved(&world.commit(&submission));
    submission.header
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

pub fn acks(world: &World, replica: ReplicaId, header: &Header) -> Vec<(View, Decision)> {
    let ack = |statement| match statement {
        Statement::Ack { view, decision, .. } => Some((view, decision)),
        _ => None,
    };
    said(world, replica, header).into_iter().filter_map(ack).collect()
}

/// The view change of one that acked `decision` in view 0, and confirmed nothing.
pub fn view_change_after_acking(header: &Header, view: View, decision: Decision) -> Statement {
    let past = Past { acked: LastViews::default().with(0, decision), ..Past::default() };
    Statement::ViewChange { stamp: header.stamp(), view, past }
}

/// The last view that `replica` has entered.
pub fn view(world: &World, replica: ReplicaId, header: &Header) -> View {
    let entered = |statement| match statement {
        Statement::ViewChange { view, .. } => Some(view),
        _ => None,
    };
    said(world, replica, header).into_iter().filter_map(entered).max().unwrap_or(0)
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

/// Keeps `peers` from being witnesses of `replica`.
pub fn drop_positions(world: &mut World, replica: ReplicaId, peers: &[ReplicaId]) -> Rule {
    let peers = peers.to_vec();
    world.drop_if(move |packet| {
        packet.is_from(replica)
            && peers.iter().any(|peer| packet.is_to(*peer))
            && matches!(packet.peer(), Some(Peer::Position(_)))
    })
}

/// Has the liar tell whoever starts that it has witnessed nothing.
pub fn deny_positions(world: &mut World, liar: ReplicaId) {
    rewrite_peer_from(world, liar, |peer| {
        if let Peer::Welcome(welcome) = peer {
            welcome.position = None;
        }
    });
}
