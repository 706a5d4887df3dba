//! What tests of freezes and of amendments do to a world.

pub use ledgerline_commit::Done;
pub use ledgerline_protocol::{
    Address, Freezes, Header, Level, MemberId, Phase, Proposal, Query, Reason, Refusal, ReplicaId,
    Reply, Request, Revocation, ShardId, Tally, Target, Terms, Violation,
};
pub use ledgerline_sim::{Packet, Rule, Setup, World, ms, raw};

/// No test freezes its key.
pub const BYSTANDER: MemberId = MemberId(0);

pub fn setup(shards: u16) -> Setup {
    Setup { shards, level: Level::THIRD, ..Setup::default() }
}

pub fn revocation_of(world: &World, member: MemberId) -> Revocation {
    Revocation::of(&world.member_key(member))
}

/// Takes a revocation to each of `replicas`, and returns what they answer within 50 ms.
pub fn courier(
    world: &mut World,
    member: MemberId,
    revocation: Revocation,
    replicas: impl IntoIterator<Item = ReplicaId>,
) -> Vec<(ReplicaId, Freezes)> {
    let seen = world.inbox(raw(member)).len();
    for replica in replicas {
        world.send(raw(member), replica, Request::Freeze(Box::new(revocation)));
    }
    world.run_for(ms(50));
    let answer = |packet: &Packet| match (packet.from, packet.reply()?) {
        (Address::Replica(from), Reply::Freezes { freezes, .. }) => {
            Some((from, (**freezes).clone()))
        }
        _ => None,
    };
    world.inbox(raw(member))[seen..].iter().filter_map(answer).collect()
}

/// Freezes a member's key at all of a shard's replicas.
#[track_caller]
pub fn freeze(world: &mut World, member: MemberId, shard: ShardId) -> Revocation {
    let revocation = revocation_of(world, member);
    let answers = courier(world, member, revocation, shard.replicas());
    let answers = Tally::from_iter(answers.into_iter().map(|(from, it)| (from.seat, it)));
    assert!(revocation.is_held_by(&answers), "{answers:?}");
    revocation
}

pub fn is_telling(packet: &Packet) -> bool {
    matches!((packet.to, packet.reply()), (Address::Replica(_), Some(Reply::Freezes { .. })))
}

/// Leaves a replica only its disk and its hand-overs to know of a freeze by.
pub fn deafen(world: &mut World) -> Rule {
    world.drop_if(is_telling)
}

pub fn key_in(world: &World, shard: ShardId, name: &str) -> String {
    let (charter, region) =
        (world.charter().placing_at(world.now()), &world.charter().shard(shard).region);
    let mut keys = (0..).map(|group| format!("rec/{region}/g{group}/{name}"));
    keys.find(|key| charter.locate(&key.as_str().into()).unwrap().shard == shard).unwrap()
}

#[derive(Debug, PartialEq)]
pub enum Read {
    Answered,
    Frozen,
    Neither,
}

/// Asks one replica, as a thief would who is content with its word.
pub fn read_at(world: &mut World, member: MemberId, replica: ReplicaId) -> Read {
    let query =
        Query { target: Target::Key(key_in(world, replica.shard, "read").into()), at: None };
    let replies = world.ask(raw(member), replica, Request::Read { tag: 1, query, full: true });
    let read = replies.iter().find_map(|reply| match reply {
        Reply::Answer { .. } => Some(Read::Answered),
        Reply::Refused { refusal: Refusal::Denied(Violation::Frozen), .. } => Some(Read::Frozen),
        _ => None,
    });
    read.unwrap_or(Read::Neither)
}

pub type Outcome = Result<Header, Option<Reason>>;

pub const FROZEN: Outcome = Err(Some(Reason::Denied(Violation::Frozen)));

#[track_caller]
pub fn outcome(done: Done, header: Header) -> Outcome {
    match done {
        Done::Committed { .. } => Ok(header),
        Done::Aborted { reason, .. } => Err(reason),
        other => panic!("{other:?}"),
    }
}

#[track_caller]
pub fn write(world: &mut World, member: MemberId, shard: ShardId) -> Outcome {
    let key = key_in(world, shard, &format!("m{}", member.0));
    let submission = world.put(member, &key, "value");
    outcome(world.commit(&submission), submission.header)
}

/// Submits a change that takes effect as soon as it can.
#[track_caller]
pub fn amend(world: &mut World, signers: &[u16], edit: impl FnOnce(&mut Terms)) -> Outcome {
    let mut proposal = Proposal::new(world.next_terms(world.now() + ms(500)));
    edit(&mut proposal.terms);
    signers.iter().for_each(|it| proposal.sign(&world.member_key(MemberId(*it))));
    let submission = proposal.submission(BYSTANDER, world.now() + ms(2));
    let header = outcome(world.commit(&submission), submission.header)?;
    world.run_until(|world| world.charter().version() == proposal.terms.version);
    (0..8).for_each(|member| world.inform(MemberId(member)));
    Ok(header)
}

pub fn until_in_force(world: &mut World) {
    world.run_for(world.charter().begins().since(world.now()) + ms(300));
}

#[track_caller]
pub fn until_serving(world: &mut World, shard: ShardId) {
    let serves = |world: &World, it| {
        world.is_faulty(it) || world.is_seated(it) && world.phase(it) == Some(Phase::Serving)
    };
    world.run_until(|world| shard.replicas().all(|it| serves(world, it)));
    world.run_for(ms(300));
}
