//! Keeping the connections in step with the charter.

use std::sync::Arc;

use ledgerline_protocol::{Charter, Message, Party, Reply, Timestamp};

use super::{Endpoint, Event};
use crate::connection::Stage;
use crate::fault::Fault;
use crate::frame::Frame;
use crate::roll::Roll;
use crate::slots::ConnectionId;
use crate::{Rejection, TransportError};

impl Endpoint {
    /// Goes by the version of `chain` that governs `now` for members, and by its version `seats`
    /// for replicas. Whoever has no key there, or another key, loses its connections and those of
    /// its messages that are still in `unread`.
    ///
    /// It costs next to nothing while nothing changes, so call it before acting on any events.
    pub fn govern(
        &mut self,
        chain: &Arc<Charter>,
        now: Timestamp,
        seats: &Arc<Charter>,
        unread: &mut Vec<Event>,
    ) -> Result<(), TransportError> {
        let (members, before) = (chain.shared_at(now), &self.credentials.roll);
        if members.version() != before.members.version()
            || seats.version() != before.seats.version()
            || chain.version() != before.chain.version()
        {
            let (before, roll) = (
                before.clone(),
                Roll { members: members.clone(), seats: seats.clone(), chain: chain.clone() },
            );
            self.credentials = self.credentials.under(roll.clone())?;
            let is_retired = |party: Party| !roll.agrees_on(party, &before);
            self.turn_away(is_retired);
            let is_void = |event: &Event| matches!(event, Event::Message(from, _) if is_retired(from.party()));
            unread.retain(|event| !is_void(event));
            self.events.retain(|event| !is_void(event));
        }
        if notice_of(chain) > self.notice {
            self.notice = notice_of(chain);
            let open = self.accounts.iter().flat_map(|account| &account.connections);
            for id in Vec::from_iter(open.copied()) {
                self.give_notice(id);
                self.write(id);
            }
        }
        Ok(())
    }

    fn turn_away(&mut self, is_retired: impl Fn(Party) -> bool) {
        let retired = self.connections.iter().filter(|(_, connection)| match connection.stage {
            Stage::Dialling(replica) => is_retired(Party::Replica(replica)),
            Stage::Open(party) => is_retired(party),
            // It will be identified by the new charter.
            Stage::Accepting | Stage::Courier | Stage::Delivered => false,
        });
        for id in Vec::from_iter(retired.map(|(id, _)| id)) {
            self.close(id, Fault::Rejecting(Rejection::UnknownKey));
        }
    }

    /// A replica tells whoever it has a connection with how long its chain is, once it is amended.
    pub(super) fn give_notice(&mut self, id: ConnectionId) {
        if let (Some(version), false, Some(connection)) =
            (self.notice, self.is_client(), self.connections.get_mut(id))
        {
            let before = connection.outbox.len();
            connection.outbox.push(&Frame::Message(&Message::from(Reply::CharterVersion(version))));
            let account = self.accounts.of(connection.stage.party());
            account.output_bytes += connection.outbox.len() - before;
        }
    }
}

pub(super) fn notice_of(chain: &Charter) -> Option<u32> {
    chain.earlier().map(|_| chain.version())
}
