//! Sending, carrying and receiving [parcels](crate::parcel).

use std::time::Instant;

use ledgerline_protocol::{
    Address, Message, Party, ReplicaId, Reply, Request, Seat, decode, encode,
};

use super::Endpoint;
use crate::bounds::{DEPARTED_CONNECTIONS, MESSAGE_CHARGE_BYTES, PARCEL_BYTES};
use crate::connection::{Connection, ConnectionId, Stage};
use crate::fault::Fault;
use crate::frame::Frame;
use crate::parcel::{Parcel, Wrapper};

/// The way back to a member: our link with its courier, and the courier's connection with it.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    link: ConnectionId,
    onward: ConnectionId,
}

/// What is kept of a member's closed connection. A client that ends has just sent its last outcomes.
pub(super) struct Departed {
    id: ConnectionId,
    member: Party,
    wrapper: Box<Wrapper>,
}

/// Votes and acks return by the way that the last request for one came.
fn asks_for_a_signature(message: &Message) -> bool {
    use Request::{Inquire, Log, LogRelayed, Prepare};
    matches!(
        message,
        Message::Request(Prepare { .. } | Inquire { .. } | Log { .. } | LogRelayed { .. })
    )
}

impl Endpoint {
    /// Whether to pass on others' parcels. A replica does unless a test says otherwise.
    pub fn set_carrying(&mut self, carries: bool) {
        self.carries = carries;
    }

    /// Like [`send_by`](Self::send_by) for a member, but by way of another replica of the same
    /// shard. It goes directly if it is large, or either connection is not open.
    pub fn send_through(
        &mut self,
        courier: Seat,
        to: ReplicaId,
        message: &Message,
        deadline: Option<Instant>,
    ) {
        let link = self.link_with(to.shard.replica(courier)).filter(|_| courier != to.seat);
        match link.and_then(|link| Some((link, self.wrap(self.link_with(to)?, message)?))) {
            Some((link, parcel)) => {
                self.queue(link, &Frame::ForPeer { seat: to.seat, parcel }, deadline)
            }
            None => self.send_by(Address::Replica(to), message, deadline),
        }
    }

    fn wrapper(&mut self, id: ConnectionId) -> Option<&mut Wrapper> {
        self.connections.get_mut(&id)?.wrapper.as_deref_mut()
    }

    fn wrap(&mut self, id: ConnectionId, message: &Message) -> Option<Parcel> {
        let wrapper = self.wrapper(id)?;
        Some(encode(message)).filter(|it| it.len() <= PARCEL_BYTES).map(|it| wrapper.seal(it))
    }

    /// Goes before a request that is sent directly. Otherwise a courier that has been dismissed could
    /// win the replies back, again and again, with parcels that it had kept.
    pub(super) fn recall_parcels(&mut self, id: ConnectionId, message: &Message) {
        if asks_for_a_signature(message)
            && let Some(number) = self.wrapper(id).and_then(Wrapper::recall)
        {
            self.queue(id, &Frame::Recall(number), None);
        }
    }

    pub(super) fn recalled(&mut self, id: ConnectionId, number: u64) {
        if let Some(wrapper) = self.wrapper(id) {
            wrapper.supersede(number);
        }
    }

    pub(super) fn note_direct(&mut self, id: ConnectionId, party: Party, message: &Message) {
        if matches!(party, Party::Member(_))
            && asks_for_a_signature(message)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.route = None;
        }
    }

    /// Sends a vote or an ack back through the courier that brought the request, if one did.
    pub(super) fn returns_by_courier(&mut self, id: ConnectionId, message: &Message) -> bool {
        if matches!(message, Message::Reply(Reply::Signed { .. }))
            && let Some(connection) = self.connections.get(&id)
            && let (Stage::Open(member), Some(route)) = (connection.stage, connection.route)
            && let Some(parcel) = self.wrap(id, message)
            && self.admit(route.link, member, &parcel)
        {
            self.queue(route.link, &Frame::ForMember { onward: route.onward, parcel }, None);
            return true;
        }
        false
    }

    /// Whether `link` has room for a parcel that is sent on behalf of `party`.
    fn admit(&mut self, link: ConnectionId, party: Party, parcel: &Parcel) -> bool {
        let Some(connection) = self.connections.get_mut(&link) else { return false };
        let mark = connection.window.mark(Instant::now);
        let has_room = connection.window.admit(party, parcel.contents.len() + MESSAGE_CHARGE_BYTES);
        if let Some(mark) = mark {
            self.queue(link, &Frame::Mark(mark), None);
        }
        has_room
    }

    pub(super) fn echoed(&mut self, id: ConnectionId, mark: u64) {
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.window.echoed(mark);
        }
    }

    fn carry(&mut self, from: Party, to: ConnectionId, origin: ConnectionId, parcel: Parcel) {
        if self.carries && parcel.contents.len() <= PARCEL_BYTES && self.admit(to, from, &parcel) {
            self.queue(to, &Frame::Carried { origin, parcel }, None);
        }
    }

    pub(super) fn carry_to_peer(
        &mut self,
        origin: ConnectionId,
        member: Party,
        seat: Seat,
        parcel: Parcel,
    ) {
        if let Some(peer) = self.replica.and_then(|me| self.link_with(me.shard.replica(seat))) {
            self.carry(member, peer, origin, parcel);
        }
    }

    pub(super) fn carry_to_member(
        &mut self,
        peer: ReplicaId,
        onward: ConnectionId,
        parcel: Parcel,
    ) {
        let is_peer = self.replica.is_some_and(|me| me.shard == peer.shard);
        let stage = self.connections.get(&onward).map(|connection| connection.stage);
        if is_peer && matches!(stage, Some(Stage::Open(Party::Member(_)))) {
            self.carry(Party::Replica(peer), onward, 0, parcel);
        }
    }

    /// Takes a parcel as if it had come over the connection that it belongs to. A bad one is dropped
    /// without blame, since the courier cannot check what it carries.
    pub(super) fn receive_parcel(
        &mut self,
        courier: ReplicaId,
        link: ConnectionId,
        origin: ConnectionId,
        parcel: Parcel,
    ) {
        let Some(&id) = self.tickets.get(&parcel.ticket) else { return };
        let (sender, wrapper, route) = match self.connections.get_mut(&id).map(Box::as_mut) {
            Some(Connection {
                stage: Stage::Open(party), wrapper: Some(wrapper), route, ..
            }) => (*party, wrapper, Some(route)),
            _ => match self.departed.iter_mut().rfind(|departed| departed.id == id) {
                Some(Departed { member, wrapper, .. }) => (*member, wrapper, None),
                None => return,
            },
        };
        let replica_end = if let Party::Replica(it) = sender { Some(it) } else { self.replica };
        let account = self.accounts.entry(Some(sender)).or_default();
        if replica_end.is_none_or(|replica| replica.shard != courier.shard)
            || !account.may_read(self.round)
            || !wrapper.opens(&parcel)
        {
            return;
        }
        account.charge(parcel.contents.len() + MESSAGE_CHARGE_BYTES);
        let Ok(message) = decode(&parcel.contents) else { return };
        if let (Party::Member(_), Some(route)) = (sender, route)
            && asks_for_a_signature(&message)
            && wrapper.supersede(parcel.number)
        {
            *route = Some(Route { link, onward: origin });
        }
        let _: Result<(), Fault> = self.deliver(id, sender, message);
    }

    pub(super) fn depart(&mut self, id: ConnectionId, party: Party, wrapper: Box<Wrapper>) {
        if let Party::Member(_) = party {
            self.departed.push_back(Departed { id, member: party, wrapper });
            self.forget_departed(DEPARTED_CONNECTIONS);
        } else {
            self.tickets.remove(&wrapper.ticket);
        }
    }

    pub(super) fn forget_departed(&mut self, kept: usize) {
        for departed in self.departed.drain(..self.departed.len().saturating_sub(kept)) {
            self.tickets.remove(&departed.wrapper.ticket);
        }
    }
}
