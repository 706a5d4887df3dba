//! A replica's side of a [courier](crate::courier)'s connection.

use ledgerline_protocol::{Address, Message, Party, Request};

use super::{Endpoint, Event};
use crate::Rejection;
use crate::connection::Stage;
use crate::fault::Fault;
use crate::frame::Frame;
use crate::slots::ConnectionId;

impl Endpoint {
    /// Passes on a genuine revocation in the name of the member whose key it stops, and returns the new stage.
    pub(super) fn take_from_courier(
        &mut self,
        id: ConnectionId,
        message: Message,
    ) -> Result<Stage, Fault> {
        let Message::Request(Request::Freeze(revocation)) = &message else {
            return Err(Fault::Rejecting(Rejection::Malformed));
        };
        let holder = self.credentials.roll.chain.holder(&revocation.key);
        let Some(Party::Member(member)) = holder.filter(|_| revocation.is_genuine()) else {
            return Err(Fault::Rejecting(Rejection::UnknownKey));
        };
        self.events.push(Event::Message(Address::Member { member, connection: id }, message));
        Ok(self.set_stage(id, Stage::Delivered))
    }

    pub(super) fn set_stage(&mut self, id: ConnectionId, stage: Stage) -> Stage {
        self.connections.get_mut(id).expect("it has just been read").stage = stage;
        stage
    }

    /// Says whether `to` is a courier. Its connection ends when it hangs up, or at the handshake's deadline.
    pub(super) fn answer_courier(&mut self, to: Address, message: &Message) -> bool {
        let Address::Member { connection: id, .. } = to else { return false };
        let courier = self.connections.get_mut(id).filter(|it| it.stage == Stage::Delivered);
        let Some(connection) = courier else { return false };
        let before = connection.output_bytes();
        connection.outbox.push(&Frame::Message(message));
        self.accounts.of(None).output_bytes += connection.output_bytes() - before;
        self.write(id);
        true
    }
}
