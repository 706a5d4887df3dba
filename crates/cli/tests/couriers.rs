//! Couriers on real processes. A client uses them only on a busy machine, so this drives a session
//! and an endpoint itself.

mod common;

use std::time::{Duration, Instant, SystemTime};

use common::{PATIENCE, TestCluster, eventually, replica};
use ledgerline_adversary::Liar;
use ledgerline_cluster::Plan;
use ledgerline_commit::{Done, Session};
use ledgerline_protocol::{
    Address, Draft, Key, MemberId, Message, ReplicaId, Request, Seat, ShardId, Timestamp, Verifier,
    Write,
};
use ledgerline_transport::{Endpoint, Event};

const AUTHOR: MemberId = MemberId(0);

/// It votes honestly, and like every liar it drops parcels for one second in three.
const KIND: &str = "root-per-vote";

fn now() -> Timestamp {
    SystemTime::now().into()
}

/// A member that uses couriers whenever its session has any.
struct Author {
    session: Session,
    endpoint: Endpoint,
    verifier: Verifier,
}

impl Author {
    /// Writes a new record, and says whether that committed, and who first carried its part.
    fn write(&mut self) -> (bool, Option<Seat>) {
        let key = Key::from(format!("rec/r0/group/{}", now().0));
        let draft =
            Draft { writes: [(key, Write::Put(vec![1].into()))].into(), ..Draft::default() };
        let ts = self.session.aim(now(), 0);
        let submission = draft.build(self.session.charter(), AUTHOR, ts, [0; 32]).unwrap();
        self.session.commit(submission, now() + PATIENCE);
        let (mut first_courier, mut events) = (None, Vec::new());
        loop {
            let step = self.session.step(now(), &mut self.verifier);
            for (to, request) in step.requests {
                let courier = self.send(to, request);
                first_courier.get_or_insert(courier);
            }
            self.endpoint.flush();
            match step.done.first() {
                Some((_, Done::Committed { proof: Some(_), .. })) => {
                    return (true, first_courier.flatten());
                }
                Some((_, Done::Aborted { .. })) => return (false, first_courier.flatten()),
                Some((_, done)) => panic!("{done:?}"),
                None => self.endpoint.poll(Some(Duration::from_millis(2)), &mut events).unwrap(),
            }
            for event in events.drain(..) {
                if let Event::Message(Address::Replica(from), Message::Reply(reply)) = event {
                    self.session.receive(from, reply);
                }
            }
        }
    }

    fn send(&mut self, to: ReplicaId, request: Request) -> Option<Seat> {
        let copies = match request {
            Request::Prepare { .. } | Request::LogRelayed { .. } => 1,
            Request::DecideRelayed { .. } => 2,
            _ => 0,
        };
        let couriers = self.session.couriers(to, now()).filter(|_| copies > 0);
        let message = Message::Request(request);
        match couriers {
            Some(couriers) => couriers[..copies]
                .iter()
                .for_each(|courier| self.endpoint.send_through(*courier, to, &message, None)),
            None => self.endpoint.send(Address::Replica(to), &message),
        }
        couriers.map(|[first, _]| first)
    }
}

#[test]
fn a_courier_that_wins_trust_and_then_drops_parcels_is_replaced_and_every_transaction_ends() {
    let cluster = TestCluster::start(&Plan::new(1, 6).with_liars(|_| KIND.into()));
    let liar = cluster.replicas().into_iter().find(|it| cluster.liar(*it).is_some()).unwrap().seat;
    let charter = cluster.charter();
    let mut author = Author {
        session: Session::new(charter.clone(), 0),
        endpoint: Endpoint::new(charter.clone(), cluster.member_key(AUTHOR)).unwrap(),
        verifier: Verifier::new(charter.clone(), [0; 32]),
    };
    eventually("a session chooses the liar", || {
        author.session = Session::new(charter.clone(), rand::random());
        author.write();
        author.session.couriers(replica(0, 0), now()).is_some_and(|[first, _]| first == liar)
    });

    let id = ShardId(0).replica(liar);
    let twin = Liar::new(KIND.parse().unwrap(), charter.clone(), id, cluster.replica_key(id), 0);
    eventually("the liar has begun to drop parcels", || {
        let lately = Timestamp(now().0 - 150_000);
        !twin.carries(lately) && !twin.carries(now() + Duration::from_millis(500))
    });

    let (mut carried_honestly, deadline) = (0, Instant::now() + PATIENCE);
    while carried_honestly < 50 {
        assert!(Instant::now() < deadline, "the liar has kept its job");
        let (committed, courier) = author.write();
        carried_honestly += usize::from(committed && courier.is_some_and(|seat| seat != liar));
    }
    assert_eq!(cluster.dead(), []);
}
