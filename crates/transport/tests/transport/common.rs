//! A consortium of one shard, and endpoints of its parties on loopback.

#![allow(dead_code, reason = "each test file is its own crate, and uses only some of this")]

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::{
    Address, Charter, ConsortiumId, MemberTerms, Message, ReplicaId, ReplicaTerms, Reply, Request,
    Seat, SecretKey, ShardId, ShardTerms, Terms, encode,
};
use ledgerline_transport::{Credentials, Endpoint, Event, Frame};
use rustls::{ClientConnection, StreamOwned};

pub type Stream = StreamOwned<ClientConnection, TcpStream>;

pub const MEMBERS: u8 = 40;

const PATIENCE: Duration = Duration::from_secs(60);

pub fn replica(seat: u8) -> ReplicaId {
    ShardId(0).replica(Seat::wrapping(seat.into()))
}

pub fn member_key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub fn replica_key(seat: u8) -> SecretKey {
    SecretKey::from_seed([100 + seat; 32])
}

/// Every replica is said to be at `address`.
pub fn terms(address: &str) -> Terms {
    let member = |number: u8| MemberTerms {
        name: format!("m{number}"),
        role: "member".into(),
        key: member_key(number).public(),
    };
    let replica = |seat: usize| ReplicaTerms {
        operator: format!("m{seat}"),
        key: replica_key(seat as u8).public(),
        exchange_key: replica_key(seat as u8).exchange_key(),
        address: address.into(),
    };
    let shards = vec![ShardTerms { region: "r0".into(), replicas: std::array::from_fn(replica) }];
    let members = (0..MEMBERS).map(member).collect();
    Terms { threshold: 4, ..Terms::founding(ConsortiumId([7; 16]), shards, members) }
}

pub fn health(tag: u64) -> Message {
    Message::Request(Request::Health { tag })
}

/// The shortest of replies.
pub fn parked(tag: u64) -> Message {
    Message::Reply(Reply::Parked { tag })
}

pub fn framed(message: &Message) -> Vec<u8> {
    prefixed(&Frame::Message(message))
}

pub fn prefixed(frame: &Frame<&Message>) -> Vec<u8> {
    let body = encode(frame);
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

/// An endpoint, and all that has happened to it.
pub struct Node {
    pub endpoint: Endpoint,
    /// Those that it has been divided into.
    pub lanes: Vec<Endpoint>,
    pub events: Vec<Event>,
    /// With the address that replica 0 really has.
    pub terms: Terms,
}

impl Node {
    pub fn new(terms: &Terms, key: &SecretKey) -> Node {
        let endpoint = Endpoint::new(Arc::new(Charter::new(terms.clone()).unwrap()), key).unwrap();
        Node { endpoint, lanes: Vec::new(), events: Vec::new(), terms: terms.clone() }
    }

    /// Replica 0, listening. It cannot dial anyone.
    pub fn server() -> Node {
        let mut server = Node::new(&terms("127.0.0.1:1"), &replica_key(0));
        server.terms = terms(&server.endpoint.listen("127.0.0.1:0").unwrap().to_string());
        server
    }

    pub fn address(&self) -> &str {
        &self.terms.shards[0].replicas[0].address
    }

    /// A member that is dialling this server.
    pub fn member(&self, number: u8) -> Node {
        let mut member = Node::new(&self.terms, &member_key(number));
        member.endpoint.connect(replica(0));
        member
    }

    pub fn tell_server(&mut self, message: &Message) {
        self.endpoint.send(Address::Replica(replica(0)), message);
    }

    pub fn turn(&mut self) {
        self.endpoint.flush();
        self.endpoint.poll(Some(Duration::from_millis(1)), &mut self.events).unwrap();
        for lane in &mut self.lanes {
            lane.flush();
            lane.poll(Some(Duration::ZERO), &mut self.events).unwrap();
        }
    }

    pub fn saw(&self, event: Event) -> bool {
        self.events.contains(&event)
    }

    pub fn messages(&self) -> impl Iterator<Item = (Address, &Message)> {
        self.events.iter().filter_map(|event| match event {
            Event::Message(from, message) => Some((*from, message)),
            _ => None,
        })
    }

    pub fn sender_of(&self, wanted: &Message) -> Option<Address> {
        self.messages().find(|(_, message)| *message == wanted).map(|(from, _)| from)
    }

    /// Serves while `work` runs on another thread.
    pub fn serve<T: Send>(&mut self, work: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| {
            let worker = scope.spawn(work);
            run(&mut [self], |_| worker.is_finished());
            worker.join().unwrap()
        })
    }

    /// An authenticated connection to this server, that can carry any bytes.
    pub fn raw_member(&mut self, number: u8) -> Stream {
        self.raw(&member_key(number), replica(0))
    }

    /// The same for the holder of any `key`, where this endpoint is that of `replica`.
    pub fn raw(&mut self, key: &SecretKey, replica: ReplicaId) -> Stream {
        let charter = Arc::new(Charter::new(self.terms.clone()).unwrap());
        let socket = TcpStream::connect(&charter.replica(replica).address).unwrap();
        let tls = Credentials::new(charter, key).unwrap().dial(replica).unwrap();
        let mut stream = StreamOwned::new(tls, socket);
        stream.sock.set_read_timeout(Some(PATIENCE)).unwrap();
        self.serve(|| stream.flush().unwrap());
        stream
    }
}

/// Drives all the `nodes` until they are `done`.
#[track_caller]
pub fn run(nodes: &mut [&mut Node], mut done: impl FnMut(&mut [&mut Node]) -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !done(nodes) {
        assert!(Instant::now() < deadline, "it never happened");
        nodes.iter_mut().for_each(|node| node.turn());
    }
}

/// A port that takes connections and never says a word.
pub fn mute_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Returns the member's address at the server.
pub fn introduce(server: &mut Node, member: &mut Node, tag: u64) -> Address {
    member.tell_server(&health(tag));
    run(&mut [server, member], |nodes| nodes[0].sender_of(&health(tag)).is_some());
    server.sender_of(&health(tag)).unwrap()
}
