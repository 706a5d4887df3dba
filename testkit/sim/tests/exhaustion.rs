//! One member, or a crowd, tries to use up a replica's memory or time with requests that cost it little.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_commit::Done;
use ledgerline_protocol::{
    Check, Contents, Contradiction, Decision, Draft, Epoch, Evidence, Header, Item, Key, KeyRange,
    MemberId, Part, Peer, Query, Refusal, ReplicaId, Reply, Request, Scan, SealedIds, ShardId,
    Signatures, Signed, Stamp, Statement, Submission, Target, Timestamp, Value, Verdict, Version,
    Write, limits, scan_version,
};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, World, ms, raw, replica};

const HONEST: MemberId = MemberId(6);
const HOSTILE: MemberId = MemberId(7);

fn key(number: usize) -> Key {
    format!("rec/r0/g/{number}").into()
}

fn writing(keys: impl IntoIterator<Item = Key>, write: &Write) -> Draft {
    Draft { writes: keys.into_iter().map(|key| (key, write.clone())).collect(), ..Draft::default() }
}

fn put_largest() -> Write {
    Write::Put(Value::from(vec![0; limits::VALUE_BYTES]))
}

#[track_caller]
fn save(world: &mut World, author: MemberId, draft: &Draft) {
    let submission = world.build(author, draft);
    let done = world.commit(&submission);
    assert!(matches!(done, Done::Committed { .. }), "{done:?}");
}

fn is_throttled(reply: &Reply) -> bool {
    matches!(reply, Reply::Refused { refusal: Refusal::Throttled, .. })
}

/// The parts that one replica has voted on, and those of them that it would not look at.
fn votes_cast(world: &World) -> [usize; 2] {
    let [yes, no, throttled] = [Event::VotedCommit, Event::VotedAbort, Event::Throttled]
        .map(|event| world.count(replica(0, 0), event) as usize);
    [yes + no, throttled]
}

fn looked_at(world: &World) -> usize {
    votes_cast(world)[0] - votes_cast(world)[1]
}

/// Sends one replica all the requests at once, and counts the refusals and votes that turn one away.
fn turned_away(world: &mut World, requests: Vec<Request>) -> usize {
    let (seen, [_, throttled]) = (world.inbox(raw(HOSTILE)).len(), votes_cast(world));
    requests.into_iter().for_each(|request| world.send(raw(HOSTILE), replica(0, 0), request));
    world.run_for(ms(20));
    let replies = world.inbox(raw(HOSTILE))[seen..].iter().filter_map(|it| it.reply());
    replies.filter(|it| is_throttled(it)).count() + votes_cast(world)[1] - throttled
}

/// The ticks over which the first replica has spread a burst of work.
fn long_ticks(world: &World) -> usize {
    1 + world.count(replica(0, 0), Event::PutOff) as usize
}

fn prepare(Submission { header, mut parts }: Submission) -> Request {
    Request::Prepare { header, part: parts.remove(0).1 }
}

#[test]
fn checking_a_members_reads_is_work_that_it_pays_for() {
    let scan = Scan { range: KeyRange::prefix("rec/r0/g/"), version: Default::default() };
    let scans = Draft { scans: vec![scan; limits::PART_SCANS], ..Draft::default() };
    let reads = (0..3).map(|number| (key(number), Version::Absent)).collect();
    for draft in [scans, Draft { reads, ..Draft::default() }] {
        let mut world = World::new(Setup::default());
        save(&mut world, HONEST, &writing((0..3).map(key), &put_largest()));
        world.run_until_sealed(world.now());

        let requests = (0..100).map(|_| prepare(world.build(HOSTILE, &draft))).collect();
        let checked = 100 - turned_away(&mut world, requests);
        assert!(checked <= 20 * long_ticks(&world), "{checked} were checked");

        // It pays with its turn. All of its parts are stale, so the first yes is to the honest one behind them.
        let yes = |world: &World| world.count(replica(0, 0), Event::VotedCommit);
        let before = (yes(&world), looked_at(&world));
        let honest = writing(["rec/r0/other/1".into()], &Write::Delete);
        for (author, draft) in [(HOSTILE, &draft); 100].into_iter().chain([(HONEST, &honest)]) {
            let ts = world.now() + ms((author == HONEST).into());
            let request = prepare(world.build_at(author, draft, ts));
            world.send(raw(author), replica(0, 0), request);
        }
        let is_voted_on = (0..2_000).any(|_| {
            world.run_for(Duration::from_micros(10));
            yes(&world) > before.0
        });
        let ahead = looked_at(&world) - before.1;
        assert!(is_voted_on && ahead <= 20, "{ahead} were checked before the honest part");
        world.run_for(ms(20));

        let reads = [(key(0), world.get(HONEST, key(0)).version())].into();
        save(&mut world, HONEST, &Draft { reads, ..Draft::default() });
        world.settle();
    }
}

fn crowd() -> impl Iterator<Item = MemberId> + Clone {
    (8..110).map(MemberId)
}

fn crowded_world() -> World {
    World::new(Setup { members: 110, ..Setup::default() })
}

fn reading(keys: impl Iterator<Item = Key>) -> Draft {
    Draft { reads: keys.map(|key| (key, Version::Absent)).collect(), ..Draft::default() }
}

/// Scans of a range that holds no record, and 2,000 keys that committed transactions have deleted.
fn costly_scans(world: &mut World) -> Draft {
    for thousand in 0..2 {
        save(world, HOSTILE, &writing((1_000 * thousand..).take(1_000).map(key), &Write::Delete));
    }
    let scan = Scan { range: KeyRange::prefix("rec/r0/g/"), version: scan_version(&[]) };
    Draft { scans: vec![scan; limits::PART_SCANS], ..Draft::default() }
}

/// Each of the crowd sends one replica so many requests, all for one tick, and then an honest member
/// reads. Counts those that were worked on in each tick, or those that were answered before it if that is more.
fn served_to_a_crowd(
    world: &mut World,
    each: usize,
    request: impl Fn(&mut World, MemberId) -> Request,
) -> usize {
    let before = looked_at(world);
    let (answered_first, mut answered) = (Rc::new(Cell::new(0)), 0);
    let noted = answered_first.clone();
    world.rule(move |packet| {
        if packet.is_to(raw(HONEST)) {
            noted.set(answered);
        }
        answered += usize::from(matches!(packet.reply(), Some(Reply::Answer { .. })));
        Fate::Pass
    });
    for member in crowd().flat_map(|member| vec![member; each]) {
        let request = request(world, member);
        world.send(raw(member), replica(0, 0), request);
    }
    let query = Query { target: Target::Key("rec/r0/other/1".into()), at: None };
    let replies =
        world.ask(raw(HONEST), replica(0, 0), Request::Read { tag: 0, query, full: true });
    assert!(matches!(replies[..], [Reply::Answer { .. }]), "{replies:?}");
    world.run_for(ms(10));
    let replies = crowd().flat_map(|member| world.inbox(raw(member))).filter_map(|it| it.reply());
    let served = replies.filter(|reply| !is_throttled(reply)).count() + looked_at(world) - before;
    served.div_ceil(long_ticks(world)).max(answered_first.get())
}

#[test]
fn attack_48_a_crowd_makes_a_tick_long_with_scans() {
    let mut world = crowded_world();
    let scans = costly_scans(&mut world);
    let served = served_to_a_crowd(&mut world, 2, |world, by| prepare(world.build(by, &scans)));
    assert!((1..10).contains(&served), "{served} parts");

    let mut world = crowded_world();
    let scans = costly_scans(&mut world).scans;
    let check = Arc::new(Check { at: world.now(), scans, ..Check::default() });
    let request = Request::Check { tag: 0, round: 0, check };
    let served = served_to_a_crowd(&mut world, 2, |_, _| request.clone());
    assert!((1..10).contains(&served), "{served} checks");

    let mut world = crowded_world();
    let range = costly_scans(&mut world).scans.remove(0).range.into();
    let query = Query { target: Target::Range { range, limit: 1 }, at: None };
    let request = Request::Read { tag: 0, query, full: false };
    let served = served_to_a_crowd(&mut world, 8, |_, _| request.clone());
    assert!((1..110).contains(&served), "{served} reads");
}

#[test]
fn attack_48_a_crowd_makes_a_tick_long_with_large_values() {
    let mut world = crowded_world();
    save(&mut world, HONEST, &writing([key(0)], &put_largest()));
    world.run_until_sealed(world.now());
    let query = Query { target: Target::Key(key(0)), at: None };
    let request = Request::Read { tag: 0, query, full: false };
    let served = served_to_a_crowd(&mut world, 8, |_, _| request.clone());
    assert!((1..200).contains(&served), "{served}");
    for member in crowd() {
        let mut replies = world.inbox(raw(member)).iter().filter_map(|it| it.reply());
        assert!(replies.any(|it| matches!(it, Reply::Answer { .. })), "{member:?} got no answer");
    }
}

#[test]
fn attack_48_a_crowd_checks_many_counters_that_have_many_undecided_adds() {
    let mut world = crowded_world();
    world.leave_undecided();
    let counters = Vec::from_iter((1..1_000).map(|it| Key::from(format!("acct/m0/{it}"))));
    for payer in (0..8).map(MemberId).cycle().take(64) {
        let mut payment = writing(counters.clone(), &Write::Add(1));
        payment.writes.insert(format!("acct/m{}/own", payer.0).into(), Write::Add(-999));
        let request = prepare(world.build(payer, &payment));
        world.send(raw(payer), replica(0, 0), request);
    }
    world.run_for(ms(10));
    let check = Arc::new(Check { at: world.now(), counters, ..Check::default() });
    let request = Request::Check { tag: 0, round: 0, check };
    let served = served_to_a_crowd(&mut world, 2, |_, _| request.clone());
    assert!((1..70).contains(&served), "{served}");
}

/// Each of the writes would otherwise pass every reader's lock on every key, whenever it was judged.
#[test]
fn attack_48_large_writes_queue_behind_a_crowds_large_reads() {
    let mut world = World::new(Setup { members: 110, shards: 2, ..Setup::default() });
    let keys = || (0..1_000).map(key);
    // The other shard never gets its part, so each reader stays until a finisher has it aborted.
    let reader = reading(keys().chain(["rec/r1/g/far".into()]));
    let writer = writing(keys(), &Write::Put("".into()));
    let read = |world: &mut World, members: Range<u16>| {
        for member in members.map(MemberId) {
            let request = prepare(world.build(member, &reader));
            ShardId(0).replicas().for_each(|to| world.send(raw(member), to, request.clone()));
        }
        world.run_for(ms(5));
    };
    read(&mut world, 8..28);
    let (began, mut attempts) = (world.now(), 0);
    loop {
        let attempt = world.build(HONEST, &writer);
        attempts += 1;
        if let Done::Committed { .. } = world.commit(&attempt) {
            break;
        }
        assert_eq!(world.count(replica(0, 0), Event::Swamped), attempts);
        assert!(world.now() < began + ms(2_000), "it is starved");
        world.run_for(ms(200));
        read(&mut world, 28..48);
    }
    assert!(attempts > 1);
    world.settle();
}

#[test]
fn the_work_of_queueing_a_part_is_not_charged_to_the_next_author() {
    let mut world = crowded_world();
    let scans = costly_scans(&mut world);
    world.leave_undecided();
    let holder = world.put(HOSTILE, key(0).as_str(), "in the way of the scans");
    world.prepare(&holder, ShardId(0).replicas());
    for member in crowd().take(20) {
        let waiter = prepare(world.build(member, &scans));
        ShardId(0).replicas().for_each(|to| world.send(raw(member), to, waiter.clone()));
        world.run_for(ms(1));
        let key = format!("rec/r0/other/{}", member.0).into();
        save(&mut world, HONEST, &writing([key], &Write::Delete));
    }
    assert!(world.count(replica(0, 0), Event::Waited) >= 5);

    // The same within one tick, in which the waiters use up the time for large jobs.
    let (began, mut writes) = (world.now() - ms(1), Vec::new());
    for (member, place) in crowd().skip(20).take(20).zip(0..) {
        let ts = began + Duration::from_micros(2 * place);
        let waiter = prepare(world.build_at(member, &scans, ts));
        world.send(raw(member), replica(0, 0), waiter);
        if place % 4 == 0 {
            let draft = writing([format!("rec/r0/other/{}", member.0).into()], &Write::Delete);
            let write = world.build_at(HONEST, &draft, ts + Duration::from_micros(1));
            writes.push(write.header.clone());
            world.send(raw(HONEST), replica(0, 0), prepare(write));
        }
    }
    let [_, throttled] = votes_cast(&world);
    world.run_for(ms(20));
    assert!(votes_cast(&world)[1] > throttled, "the tick was not long");
    for write in writes {
        assert_eq!(world.vote(replica(0, 0), &write), Some(Decision::Commit));
    }
}

#[test]
fn checking_ranges_against_claims_is_work_that_a_member_pays_for() {
    let mut world = World::new(Setup::default());
    let scans = costly_scans(&mut world);
    let requests = (0..100).map(|_| prepare(world.build(HOSTILE, &scans))).collect();
    assert!(turned_away(&mut world, requests) >= 80);
    world.settle();
}

#[test]
fn a_scan_pays_for_the_deleted_keys_that_it_passes() {
    let mut world = World::new(Setup::default());
    for thousand in 0..10 {
        let keys = (0..1_000).map(|number| key(1_000 * thousand + number));
        save(&mut world, HOSTILE, &writing(keys, &Write::Delete));
    }
    let target = Target::Range { range: KeyRange::prefix("rec/r0/g/").into(), limit: 1 };
    let query = Query { target, at: None };
    let requests = (0..100).map(|tag| Request::Read { tag, query: query.clone(), full: true });
    assert!(turned_away(&mut world, requests.collect()) >= 80);
    world.settle();
}

/// Each item is 6 bytes on the wire, and about 100 in memory.
fn with_empty_items(
    world: &mut World,
    author: MemberId,
    count: usize,
    ts: Timestamp,
) -> Submission {
    let Submission { header, parts } = world.put(author, "rec/r0/g/x", "");
    let items = vec![Item::new("", None, None); count];
    let part = Arc::new(Part::new(Contents { items, ..Contents::clone(&parts[0].1) }));
    let (consortium, digests) = (world.charter().consortium(), vec![(ShardId(0), part.digest())]);
    let header = Header::new((consortium, 1), author, ts, digests, header.shared());
    Submission { header, parts: vec![(ShardId(0), part)] }
}

#[test]
fn a_part_is_charged_for_the_memory_that_it_takes() {
    let mut world = World::new(Setup::default());
    let now = world.now();
    let Submission { header, parts } = with_empty_items(&mut world, HOSTILE, 100_000, now);
    let part = &parts[0].1;
    let (consortium, digests) = (world.charter().consortium(), vec![(ShardId(0), part.digest())]);
    let requests = (0..20).map(|number| {
        let ts = header.ts() + ms(number);
        let header = Header::new((consortium, 1), HOSTILE, ts, digests.clone(), header.shared());
        Request::Prepare { header, part: part.clone() }
    });
    assert!(turned_away(&mut world, requests.collect()) >= 17);
    world.settle();
}

#[test]
fn a_member_cannot_take_all_the_room_for_decided_transactions() {
    // Epochs close late, so that nothing leaves memory during the test.
    let mut setup = Setup::default();
    setup.timing.close_after_ms = 20_000;
    let mut world = World::new(setup);
    // It breaks a rule, so it is decided at once, and no longer counts as undecided.
    let keys = (0..7).map(|number| format!("once/r0/g/{number}").into());
    let denied = writing(keys, &put_largest());
    for _ in 0..70 {
        let submission = world.build(HOSTILE, &denied);
        assert!(matches!(world.commit(&submission), Done::Aborted { .. }));
    }
    save(&mut world, HONEST, &writing([key(0)], &put_largest()));
    world.settle();
}

#[test]
fn members_that_each_take_half_of_what_is_free_leave_room_for_the_rest() {
    const MEMBERS: u16 = 80;
    let mut world = World::new(Setup { members: MEMBERS, ..Setup::default() });
    // They are dated ahead, so that none is voted on and leaves memory during the test.
    let (mut items, ts) = (100_000, world.now() + ms(480));
    for greedy in (HOSTILE.0..MEMBERS).map(MemberId) {
        let refused = world.count(replica(0, 0), Event::PartRefused);
        let request = prepare(with_empty_items(&mut world, greedy, items, ts));
        ShardId(0).replicas().for_each(|to| world.send(raw(greedy), to, request.clone()));
        world.run_for(ms(3));
        if world.count(replica(0, 0), Event::PartRefused) > refused {
            items /= 2;
        }
    }
    assert!(items < 100_000, "they have filled the room");
    save(&mut world, HONEST, &writing([key(0)], &put_largest()));
    assert!(world.now() < ts);
    world.settle();
}

/// Has the second shard vote down transactions that name the first, which has never heard of them.
fn aborted_elsewhere(world: &mut World, count: usize) -> Vec<Header> {
    let denied = writing([key(0), "once/r1/g/x".into()], &Write::Delete);
    let mut headers = Vec::new();
    for Submission { header, mut parts } in
        Vec::from_iter((0..count).map(|_| world.build(HOSTILE, &denied)))
    {
        // No more at once than a backlog holds.
        if headers.len() % 250 == 249 {
            world.run_for(ms(2));
        }
        let request = Request::Prepare { header: header.clone(), part: parts.remove(1).1 };
        ShardId(1).replicas().for_each(|voter| world.send(raw(HOSTILE), voter, request.clone()));
        headers.push(header);
    }
    world.run_for(ms(20));
    headers
}

#[test]
fn a_member_pays_for_the_aborts_that_it_brings_from_another_shard() {
    let signed = |world: &World, header: Header| Request::Decide {
        evidence: world.evidence(&header, Decision::Abort),
        header,
    };
    let relayed = |world: &World, header: Header| {
        let verdicts = vec![world.relayed(&header, ShardId(1), 1, replica(0, 0))];
        Request::DecideRelayed { header, verdicts }
    };
    for request in [signed, relayed] {
        let mut world = World::new(Setup { shards: 2, ..Setup::default() });
        let victim = replica(0, 0);
        for _ in 0..5 {
            for header in aborted_elsewhere(&mut world, 1_000) {
                world.send(raw(HOSTILE), victim, request(&world, header));
            }
        }
        world.run_for(ms(20));
        let held = world.health(victim).transactions;
        assert!((1_000..1_100).contains(&held), "{held} are in memory");
        save(&mut world, HONEST, &writing([key(0)], &Write::Delete));
        world.settle();
    }
}

fn verdict_of_shard_0(round: u32, acks: Signatures) -> Evidence {
    Evidence::Verdicts(vec![(ShardId(0), Verdict { round, acks })])
}

#[test]
fn good_signatures_in_requests_that_are_refused_buy_only_so_many_verifications() {
    let mut world = World::new(Setup::default());
    let (victim, liar) = (replica(0, 0), replica(0, 1));
    world.corrupt(liar);
    // Its epoch is closed, so no one looks at the evidence of its abort.
    let header = world.put(HOSTILE, "rec/r0/g/x", "").header;
    world.drop_if(|packet| matches!(packet.peer(), Some(Peer::Report(_))));
    world.run_for(ms(4_000));
    let before = world.health(victim).verifications;
    let sign = |round| world.sign(liar, Statement::Ack { stamp: header.stamp(), round });
    let signatures: Vec<_> = (0..6_000).map(|round| sign(round).signature).collect();
    for acks in signatures.chunks(6).map(|six| Signatures(six.to_vec())) {
        let evidence = verdict_of_shard_0(1, acks);
        world.send(raw(HOSTILE), victim, Request::Decide { header: header.clone(), evidence });
    }
    world.run_for(ms(20));
    let spent = world.health(victim).verifications - before;
    assert!(spent < 2_500, "{spent} verifications");
    save(&mut world, HONEST, &writing([key(0)], &Write::Delete));
    world.settle();
}

/// While seals are held up, the liar has the victim abort so many made-up transactions of one moment.
fn with_made_up_aborts(victim: ReplicaId, liar: ReplicaId, count: usize) -> (World, Timestamp) {
    let mut world = World::new(Setup::default());
    world.corrupt(liar);
    let (ts, draft) = (world.now(), writing([key(0)], &Write::Delete));
    let epoch = world.charter().epoch_of(ts);
    // With a commit, that epoch is in no run of empty ones.
    save(&mut world, HONEST, &draft);
    world.drop_if(move |it| matches!(it.statement(), Some(Statement::Report(report)) if report.epoch >= epoch));
    world.run_for(ms(4_000));
    for number in 1..=count {
        let header = world.build_at(HOSTILE, &draft, ts).header;
        world.send(liar, victim, Request::Inquire { header });
        if number % 1_000 == 0 {
            world.run_for(ms(5));
        }
    }
    let held = world.health(victim).transactions;
    assert!(held >= count as u64, "only {held} are in memory");
    (world, ts)
}

fn want_hand_over(world: &World, liar: ReplicaId) -> Peer {
    let start = world.viewpoint_of(liar, world.now()).start_of(liar.seat);
    Peer::WantHandOver {
        hello: world.sign(liar, Statement::Hello(start)),
        from: Stamp::default(),
        until: None,
    }
}

/// Asks the same so many times at once, and counts the listings and hand-overs that come back.
fn answers(
    world: &mut World,
    victim: ReplicaId,
    liar: ReplicaId,
    question: &Peer,
    times: usize,
) -> usize {
    let seen = world.inbox(liar).len();
    (0..times).for_each(|_| world.send(liar, victim, question.clone()));
    world.run_for(ms(20));
    let peers = world.inbox(liar)[seen..].iter().filter_map(|packet| packet.peer());
    peers.filter(|it| matches!(it, Peer::Listing { .. } | Peer::HandOver(_))).count()
}

#[test]
fn a_liar_pays_for_the_aborted_transactions_that_its_questions_pass() {
    let (victim, liar) = (replica(0, 0), replica(0, 1));
    let (mut world, ts) = with_made_up_aborts(victim, liar, 2_000);
    let epoch = world.charter().epoch_of(ts);
    for question in [Peer::List { epoch, after: None }, want_hand_over(&world, liar)] {
        world.run_for(ms(1_000));
        let answers = answers(&mut world, victim, liar, &question, 1_000);
        assert!((1..100).contains(&answers), "{answers} answers to {question:?}");
    }
    world.settle();
}

/// So many that passing them costs more than the least that a hand-over does.
#[test]
fn a_liar_pays_for_the_aborted_transactions_that_a_hand_over_passes() {
    let (victim, liar) = (replica(0, 0), replica(0, 1));
    let (mut world, _) = with_made_up_aborts(victim, liar, 9_000);
    let question = want_hand_over(&world, liar);
    let answers = answers(&mut world, victim, liar, &question, 100);
    assert!((1..20).contains(&answers), "{answers}");
    world.settle();
}

#[test]
fn forged_evidence_buys_only_so_many_verifications() {
    let mut world = World::new(Setup::default());
    let (victim, liar) = (replica(0, 0), replica(0, 1));
    world.corrupt(liar);
    let header = world.put(HOSTILE, "rec/r0/g/x", "").header;
    // It passes for a signature until the arithmetic has been done.
    let forge = |statement, seat| {
        let mut signed: Signed = world.sign(liar, statement);
        signed.signature.seat = replica(0, seat).seat;
        signed
    };
    let stamp = header.stamp();
    let decide = |evidence| Request::Decide { header: header.clone(), evidence };
    let forged = |statement| (1..6).map(|seat| forge(statement, seat).signature).collect();
    let verdict =
        |round| decide(verdict_of_shard_0(round, forged(Statement::Ack { stamp, round })));
    let (shard, decision) = (ShardId(0), Decision::Commit);
    let outcomes = forged(Statement::Outcome { stamp, decision });
    let spoil = |statement| {
        let mut signed = world.sign(liar, statement);
        signed.signature.batch.ed25519[32] ^= 1;
        signed
    };
    let first = spoil(Statement::Ack { stamp, round: 0 });
    let second = spoil(Statement::Vote { stamp, round: 1 });
    let forgeries = [
        verdict(0),
        verdict(1),
        Request::Accuse(Box::new(Contradiction { shard, first, second })),
        decide(Evidence::Vouched { shard, decision, outcomes }),
    ];
    let members = [0, 1, 2].map(MemberId).into_iter().chain([HOSTILE]);
    for (member, forgery) in members.zip(forgeries) {
        let before = world.health(victim).verifications;
        (0..2_000).for_each(|_| world.send(raw(member), victim, forgery.clone()));
        world.run_for(ms(20));
        let spent = world.health(victim).verifications - before;
        assert!((1..200).contains(&spent), "{spent} verifications for {forgery:?}");
    }
    save(&mut world, HONEST, &writing([key(0)], &Write::Delete));
    world.settle();
}

#[test]
fn a_liar_buys_only_so_many_verifications_with_good_signatures() {
    let mut world = World::new(Setup::default());
    let (victim, liar) = (replica(0, 0), replica(0, 1));
    world.corrupt(liar);
    let before = world.health(victim).verifications;
    for sequence in 0..3_000 {
        let stamp = Stamp { ts: world.now() + Duration::from_micros(sequence), ..Stamp::default() };
        world.speak(liar, [victim], [Statement::Vote { stamp, round: 0 }]);
        let report =
            SealedIds::new([]).report(ShardId(0), Epoch(1_000 + sequence), Default::default());
        let signed = world.sign(liar, Statement::Report(report));
        world.send(liar, victim, Peer::Report(signed));
    }
    world.run_for(ms(20));
    let spent = world.health(victim).verifications - before;
    assert!((500..1_100).contains(&spent), "{spent} verifications");
    save(&mut world, HONEST, &writing([key(0)], &Write::Delete));
    world.settle();
}
