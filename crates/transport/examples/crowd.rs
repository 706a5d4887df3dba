//! Measures what a message costs among so many connections that each has left the processor's
//! caches by the time that it is used again, as in a loaded cluster. All are on one thread.
//!
//! `cargo run --release --example crowd`, with 17,000 open files allowed.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Answer, Charter, ConsortiumId, Digest, Entry, Key, MemberTerms, Message, Query,
    ReplicaTerms, Reply, Request, SecretKey, ShardId, ShardTerms, Stamp, Target, Terms,
};
use ledgerline_transport::{Endpoint, Event};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARDS: usize = 8;
const REPLICAS: usize = 6 * SHARDS;
const MEMBERS: usize = 170;
const ROUNDS: usize = 400;

/// Replicas have the first numbers, and members the rest.
fn key(number: usize) -> SecretKey {
    SecretKey::from_seed([number as u8; 32])
}

fn charter(addresses: &[String]) -> Arc<Charter> {
    let replica = |number: usize| ReplicaTerms {
        operator: format!("m{number}"),
        key: key(number).public(),
        exchange_key: key(number).exchange_key(),
        address: addresses[number].clone(),
    };
    let shard = |shard: usize| ShardTerms {
        region: "r0".into(),
        replicas: std::array::from_fn(|seat| replica(6 * shard + seat)),
    };
    let member = |number: usize| MemberTerms {
        name: format!("m{number}"),
        role: "member".into(),
        key: key(REPLICAS + number).public(),
    };
    let (shards, members) = ((0..SHARDS).map(shard).collect(), (0..MEMBERS).map(member).collect());
    Arc::new(Charter::new(Terms::founding(ConsortiumId([7; 16]), shards, members)).unwrap())
}

/// Polls until `count` events have come, and gives the messages among them any `reply`.
fn gather(endpoints: &mut [Endpoint], count: usize, reply: Option<&Message>) {
    let (mut events, mut gathered) = (Vec::new(), 0);
    loop {
        for endpoint in &mut *endpoints {
            endpoint.poll(Some(Duration::ZERO), &mut events).unwrap();
            gathered += events.len();
            for event in events.drain(..) {
                if let (Event::Message(from, _), Some(reply)) = (event, reply) {
                    endpoint.send(from, reply);
                }
            }
            endpoint.flush();
        }
        if gathered >= count {
            return;
        }
    }
}

fn join(charter: &Arc<Charter>, number: usize, replicas: &mut [Endpoint]) -> Endpoint {
    let mut member = Endpoint::new(charter.clone(), &key(REPLICAS + number)).unwrap();
    (0..SHARDS as u16)
        .flat_map(|shard| ShardId(shard).replicas())
        .for_each(|to| member.connect(to));
    let mut events = Vec::new();
    while events.len() < REPLICAS {
        gather(replicas, 0, None);
        member.poll(Some(Duration::ZERO), &mut events).unwrap();
    }
    member
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn main() {
    let unbound = charter(&vec![String::new(); REPLICAS]);
    let start = |number| Endpoint::new(unbound.clone(), &key(number)).unwrap();
    let mut replicas: Vec<Endpoint> = (0..REPLICAS).map(start).collect();
    let listen = |replica: &mut Endpoint| replica.listen("127.0.0.1:0").unwrap().to_string();
    let charter = charter(&Vec::from_iter(replicas.iter_mut().map(listen)));
    let mut members = Vec::from_iter((0..MEMBERS).map(|it| join(&charter, it, &mut replicas)));

    let query = Query { target: Target::Key(Key::from("k".repeat(600))), at: None };
    let message = Message::Request(Request::Read { tag: 0, query, full: true });
    let answer =
        Some(Answer::Entry(Entry::Record { stamp: Stamp::default(), value: [0; 520].into() }));
    let reply =
        Message::Reply(Reply::Answer { tag: 0, digest: Digest::default(), answer, quiet: None });
    let began = cpu_time();
    for round in 0..ROUNDS {
        for (number, member) in members.iter_mut().enumerate() {
            let shard = ShardId(((number + round) % SHARDS) as u16);
            shard.replicas().for_each(|to| member.send(Address::Replica(to), &message));
            member.flush();
        }
        gather(&mut replicas, 6 * MEMBERS, Some(&reply));
        gather(&mut members, 6 * MEMBERS, None);
    }
    let cost_us = (cpu_time() - began).as_secs_f64() * 1e6 / (ROUNDS * 2 * 6 * MEMBERS) as f64;
    println!("{} connections: {cost_us:.2} µs a message, both ends", MEMBERS * REPLICAS);
}
