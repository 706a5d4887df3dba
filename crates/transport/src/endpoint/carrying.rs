//! Sending, carrying and receiving [parcels](crate::parcel).

use std::time::Instant;

use ledgerline_protocol::{
    Address, Message, Party, ReplicaId, Reply, Request, Seat, decode, encode,
};

use super::Endpoint;
use crate::bounds::{CARRIED_BACKLOG_BYTES, MESSAGE_CHARGE_BYTES, PARCEL_BYTES};
use crate::connection::{ConnectionId, Stage};
use crate::fault::Fault;
use crate::frame::Frame;
use crate::parcel::Parcel;

/// The way back to a member: our link with its courier, and the courier's connection with it.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    link: ConnectionId,
    onward: ConnectionId,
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

    fn wrap(&mut self, id: ConnectionId, message: &Message) -> Option<Parcel> {
        let wrapper = self.connections.get_mut(&id)?.wrapper.as_mut()?;
        Some(encode(message)).filter(|it| it.len() <= PARCEL_BYTES).map(|it| wrapper.seal(it))
    }

    /// Sends a vote or an ack back through the courier that brought the request, if one did.
    pub(super) fn returns_by_courier(&mut self, id: ConnectionId, message: &Message) -> bool {
        let route = self.connections.get(&id).and_then(|connection| connection.route);
        let route = route.filter(|route| {
            matches!(message, Message::Reply(Reply::Signed { .. })) && self.has_room(route.link)
        });
        let Some((Route { link, onward }, parcel)) =
            route.and_then(|it| Some((it, self.wrap(id, message)?)))
        else {
            return false;
        };
        self.queue(link, &Frame::ForMember { onward, parcel }, None);
        true
    }

    /// Parcels must never crowd out what peers have to say to each other.
    fn has_room(&self, link: ConnectionId) -> bool {
        self.connections
            .get(&link)
            .is_some_and(|it| it.outbox.waiting().len() < CARRIED_BACKLOG_BYTES)
    }

    fn carry(&mut self, to: Option<ConnectionId>, origin: ConnectionId, parcel: Parcel) {
        let is_carried = self.carries && parcel.contents.len() <= PARCEL_BYTES;
        if let Some(to) = to.filter(|to| is_carried && self.has_room(*to)) {
            self.queue(to, &Frame::Carried { origin, parcel }, None);
        }
    }

    pub(super) fn carry_to_peer(&mut self, from: ConnectionId, seat: Seat, parcel: Parcel) {
        let peer = self.replica.and_then(|me| self.link_with(me.shard.replica(seat)));
        self.carry(peer, from, parcel);
    }

    pub(super) fn carry_to_member(
        &mut self,
        peer: ReplicaId,
        onward: ConnectionId,
        parcel: Parcel,
    ) {
        let is_peer = self.replica.is_some_and(|me| me.shard == peer.shard);
        let stage = self.connections.get(&onward).map(|connection| connection.stage);
        let is_member = matches!(stage, Some(Stage::Open(Party::Member(_))));
        self.carry((is_peer && is_member).then_some(onward), 0, parcel);
    }

    /// Takes a parcel as if it had come over the connection that it belongs to. A bad one is dropped
    /// without blame, since the courier cannot check what it carries.
    pub(super) fn receive_parcel(
        &mut self,
        link: ConnectionId,
        origin: ConnectionId,
        parcel: Parcel,
    ) {
        let Some(&id) = self.tickets.get(&parcel.ticket) else { return };
        let connection = self.connections.get_mut(&id).expect("a ticket goes with its connection");
        let (Stage::Open(party), Some(wrapper)) = (connection.stage, &mut connection.wrapper)
        else {
            return;
        };
        let account = self.accounts.entry(Some(party)).or_default();
        if !account.may_read(self.round) || !wrapper.opens(&parcel) {
            return;
        }
        account.charge(parcel.contents.len() + MESSAGE_CHARGE_BYTES);
        if let Ok(message) = decode(&parcel.contents) {
            let _: Result<(), Fault> =
                self.deliver(id, party, message, Some(Route { link, onward: origin }));
        }
    }

    pub(super) fn note_route(&mut self, id: ConnectionId, message: &Message, route: Option<Route>) {
        if asks_for_a_signature(message)
            && let Some(connection) = self.connections.get_mut(&id)
        {
            connection.route = route;
        }
    }
}
