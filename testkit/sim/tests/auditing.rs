//! What a hostile auditor can get from a replica.

use ledgerline_protocol::{
    AuditAnswer, AuditQuery, Epoch, MemberId, Refusal, Reply, Request, Tallies, Walk,
};
use ledgerline_sim::{Setup, World, ms, raw, replica};

const AUDITOR: MemberId = MemberId(7);
const WALK: Walk = Walk { nonce: 1, history_from: None };

/// With two pages of data, which are the same at this epoch and the next.
fn filled() -> (World, Epoch) {
    let mut world = World::new(Setup::default());
    for number in 0..30 {
        let submission = world.put(MemberId(0), &format!("rec/r0/g/{number}"), &"x".repeat(50_000));
        world.commit(&submission);
    }
    let (now, epoch) = (world.now(), world.charter().timing().epoch());
    world.run_until_sealed(now + 2 * epoch);
    let at = world.charter().epoch_of(now + epoch);
    (world, at)
}

fn page(number: u64, at: Epoch) -> Request {
    Request::Audit { tag: number, query: AuditQuery::Page { walk: WALK, number, at } }
}

fn ask(
    world: &mut World,
    member: MemberId,
    seat: u64,
    request: Request,
) -> Result<Tallies, Refusal> {
    match &world.ask(raw(member), replica(0, seat), request)[..] {
        [Reply::Audit { answer, .. }] if let AuditAnswer::Page(tallies) = **answer => Ok(tallies),
        [Reply::Refused { refusal, .. }] => Err(*refusal),
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_auditor_cannot_choose_its_page_or_compare_walks_through_different_snapshots() {
    let (mut world, at) = filled();
    assert_eq!(ask(&mut world, AUDITOR, 0, page(1, at)), Err(Refusal::NotKept));
    let [first, same, other] = [(0, at), (1, at), (2, at + 1)].map(|(seat, first_at)| {
        assert!(ask(&mut world, AUDITOR, seat, page(0, first_at)).unwrap().more);
        ask(&mut world, AUDITOR, seat, page(1, at)).unwrap()
    });
    assert_eq!(first.macs[1], same.macs[0]);
    assert_ne!(first.macs[2], other.macs[0]);
    assert_eq!(ask(&mut world, AUDITOR, 0, page(1, at)), Ok(first));
    assert_eq!(ask(&mut world, AUDITOR, 0, page(2, at)), Err(Refusal::NotKept));
}

#[test]
fn an_auditor_spends_its_own_budget_and_no_one_elses() {
    const FLOOD: usize = 200;
    let (mut world, at) = filled();
    (0..FLOOD).for_each(|_| world.send(raw(AUDITOR), replica(0, 0), page(0, at)));
    world.run_for(ms(3));
    assert!(ask(&mut world, MemberId(6), 0, page(0, at)).is_ok());

    let replies = world.inbox(raw(AUDITOR)).iter().filter_map(|packet| packet.reply());
    let throttled =
        |reply: &&Reply| matches!(reply, Reply::Refused { refusal: Refusal::Throttled, .. });
    assert!(replies.filter(throttled).count() > FLOOD * 3 / 4);
}
