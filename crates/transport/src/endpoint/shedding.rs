//! Keeping many parties, each within its own bounds, from filling the memory between them.

use std::mem;

use super::Endpoint;
use super::lanes::Gauge;
use crate::Rejection;
use crate::account::Account;
use crate::bounds::{ENDPOINT_BYTES, FRAME_OVERDUE_AFTER, OWN_BYTES};
use crate::fault::Fault;
use crate::slots::ConnectionId;

impl Endpoint {
    /// A client is exempt: what it holds is its own requests, and the answers to them.
    pub(super) fn shed_excess(&mut self) {
        // Other lanes go by what we have shown, and may have filled up since.
        let was_heavy = self.lanes.shown(Gauge::Held) > 0;
        if !(mem::take(&mut self.may_be_overfull) || was_heavy) || self.is_client() {
            return;
        }
        while self.lanes.exceeds(Gauge::Held, self.held_bytes(), ENDPOINT_BYTES)
            && let Some(id) = self.most_overdue().or_else(|| self.fullest_beyond_its_own())
        {
            self.close(id, Fault::Rejecting(Rejection::TooMuchUnderWay));
        }
    }

    /// It counts as nothing while no account is heavy.
    fn held_bytes(&self) -> usize {
        match self.accounts.iter().any(Account::is_heavy) {
            true => self.accounts.iter().map(Account::held_bytes).sum(),
            false => 0,
        }
    }

    fn heavy_of_the_crowd(&self) -> impl Iterator<Item = &Account> {
        let is_of_crowd = |id: &ConnectionId| {
            self.connections[*id].stage.party().is_some_and(|party| !self.is_peer(party))
        };
        let heavy = self.accounts.iter().filter(|account| account.is_heavy());
        heavy.filter(move |account| account.connections.first().is_some_and(is_of_crowd))
    }

    /// A frame that has more waiting to be read is late because of us, and is not overdue.
    fn most_overdue(&self) -> Option<ConnectionId> {
        let all = self.heavy_of_the_crowd().flat_map(|account| &account.connections);
        let idle = all.filter(|id| !self.connections[**id].readable);
        let begun =
            idle.filter_map(|id| Some((self.connections[*id].inbox.unfinished_since()?, id)));
        begun.min().filter(|(since, _)| since.elapsed() >= FRAME_OVERDUE_AFTER).map(|(_, id)| *id)
    }

    fn fullest_beyond_its_own(&self) -> Option<ConnectionId> {
        let held_bytes = |id: &ConnectionId| {
            let connection = &self.connections[*id];
            connection.inbox.held_bytes() + connection.output_bytes()
        };
        let beyond = self.heavy_of_the_crowd().filter(|account| account.held_bytes() > OWN_BYTES);
        let party = beyond.max_by_key(|account| account.held_bytes())?;
        party.connections.iter().copied().max_by_key(held_bytes)
    }
}
