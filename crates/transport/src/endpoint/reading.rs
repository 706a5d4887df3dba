//! Reading from every connection that has something, a fair share from each party.

use std::mem;

use ledgerline_protocol::{Address, MemberId, Message, Party};

use super::lanes::{Cost, Gauge};
use super::{Endpoint, Event};
use crate::Rejection;
use crate::bounds::{
    FIELD_CHARGE_BYTES, HANDSHAKE_CHARGE_BYTES, LEAST_SHARE_BYTES, LONG_POLL_BYTES,
    PARTY_INPUT_BYTES, POLL_BYTES, SHARE_BYTES,
};
use crate::connection::Stage;
use crate::fault::Fault;
use crate::frame::Frame;
use crate::slots::ConnectionId;
use crate::stream::READ_BYTES;

/// More than a welcome or a goodbye takes.
const GREETING_BYTES: usize = 64;

enum Turn {
    /// There is nothing more to read.
    Finished,
    /// Its party's share ran out on it.
    CutShort,
    /// Its party's share had run out before.
    Missed,
}

impl Endpoint {
    pub(super) fn read_fairly(&mut self) {
        let mut crowd_share = LEAST_SHARE_BYTES;
        self.take_turns(crowd_share);
        while !self.lanes.exceeds(Gauge::Spent, self.spent, POLL_BYTES)
            && crowd_share < SHARE_BYTES
            && !self.readable.is_empty()
        {
            crowd_share *= 2;
            self.take_turns(crowd_share);
        }
        self.crowd_share = self.crowd_share.max(crowd_share);
    }

    fn take_turns(&mut self, crowd_share: usize) {
        let mut turns = mem::take(&mut self.readable);
        let mut cut_short = Vec::new();
        turns.retain(|id| match self.take_turn(*id, crowd_share) {
            Ok(Turn::Missed) => true,
            Ok(Turn::CutShort) => {
                cut_short.push(*id);
                false
            }
            Ok(Turn::Finished) => false,
            Err(fault) => {
                self.close(*id, fault);
                false
            }
        });
        // Those that missed their turn go first next time, so a party's connections take turns too.
        turns.append(&mut cut_short);
        turns.append(&mut self.readable);
        self.readable = turns;
    }

    fn take_turn(&mut self, id: ConnectionId, crowd_share: usize) -> Result<Turn, Fault> {
        let (mut turn, is_client) = (Turn::Missed, self.is_client());
        while let Some(connection) = self.connections.get(id) {
            let (party, held_before) = (connection.stage.party(), connection.inbox.held_bytes());
            let was_handshaking = connection.stream.is_handshaking();
            // What a replica sends between its handshake and its welcome must not hold up the others'.
            let payer = match connection.stage {
                Stage::Dialling(replica) if !was_handshaking => Some(Party::Replica(replica)),
                _ => party,
            };
            let is_of_crowd = payer.is_some_and(|payer| !self.is_peer(payer));
            if is_of_crowd
                && held_before > LEAST_SHARE_BYTES
                && self.lanes.exceeds(Gauge::Spent, self.spent, LONG_POLL_BYTES)
            {
                return Ok(turn);
            }
            // A peer pays its debts from its own shares, or a crowd could hold up its votes behind the parts that it passes on.
            let (share, offered) = match is_of_crowd {
                true => (crowd_share, self.offered),
                false => (SHARE_BYTES, self.offered_to_peers()),
            };
            let account = self.accounts.of(payer);
            if !account.may_read(self.round, share.saturating_sub(account.owed(offered))) {
                return Ok(turn);
            }
            turn = Turn::CutShort;

            // Small messages cost several times their length, and a read must not go far beyond the share.
            let (most, mut charge) = (READ_BYTES.min(share / 8), 0);
            let connection = self.connections.get_mut(id).expect("it was there just now");
            let read = connection.read(&mut self.scratch[..most], &mut self.frames, &mut charge);
            let extra = connection.inbox.take_extra_fields();
            if is_of_crowd {
                account.owe(offered, extra.of_the_crowd * FIELD_CHARGE_BYTES);
                self.spent += charge + extra.of_the_crowd * FIELD_CHARGE_BYTES;
            } else if payer.is_some() {
                account.owe(offered, extra.of_a_peer * FIELD_CHARGE_BYTES);
            }
            let count = *read.as_ref().unwrap_or(&0);
            // Only the last step is dear. If each took a poll, a liar could buy one with a byte.
            let has_ended =
                was_handshaking && (read.is_err() || !connection.stream.is_handshaking());
            let step = match payer {
                None if is_client && has_ended => SHARE_BYTES,
                None => HANDSHAKE_CHARGE_BYTES,
                Some(_) => 0,
            };
            self.accounts.of(payer).charge(self.round, step + charge);
            let greeter = (was_handshaking && !connection.stream.is_handshaking())
                .then(|| self.credentials.identify(connection.stream.peer()).ok())
                .flatten();
            let account = self.accounts.of(party);
            account.input_bytes = account.input_bytes + connection.inbox.held_bytes() - held_before;
            self.may_be_overfull |= account.is_heavy();
            let overfull = connection.inbox.held_bytes() > held_before
                && account.input_bytes > PARTY_INPUT_BYTES;
            // A short read has emptied the socket, and whatever comes next will be announced.
            let finished = count == 0 || (count < most && !connection.hung_up);
            connection.readable = !finished;
            let answering = connection.stream.wants_write();
            if let Some(Party::Replica(replica)) = party.filter(|_| is_client && count > 0) {
                // Part of a TLS record reaches no inbox.
                match self.frames.is_empty() || connection.inbox.held_bytes() > 0 {
                    true => self.arriving.insert(replica),
                    false => self.arriving.remove(&replica),
                };
            }

            if count > 0 {
                self.note_read(id);
            }
            if let Some(sender) = greeter {
                let cost = Cost { charge, debt: extra.of_the_crowd * FIELD_CHARGE_BYTES };
                if let Some(lane) = self.lanes.elsewhere(sender) {
                    read.inspect_err(|_| self.frames.clear())?;
                    self.hand_over(id, lane, sender, cost);
                    break;
                }
                self.charge_for_greeting(sender, cost);
            }
            // What came before a fault still counts.
            self.take_frames(id).and(read)?;
            if overfull && !self.make_room(party) {
                return Err(Fault::Rejecting(Rejection::TooMuchUnderWay));
            }
            if answering {
                self.write(id);
            }
            if finished {
                break;
            }
        }
        Ok(Turn::Finished)
    }

    /// The read that ends a handshake may hold far more, which its `sender` must pay for too.
    pub(super) fn charge_for_greeting(&mut self, sender: Party, Cost { charge, debt }: Cost) {
        let offered = if self.is_peer(sender) { self.offered_to_peers() } else { self.offered };
        let account = self.accounts.of(Some(sender));
        account.charge(self.round, charge);
        account.owe(offered, debt);
    }

    fn offered_to_peers(&self) -> usize {
        self.round as usize * SHARE_BYTES
    }

    /// Drops the tails that a `party` has sent, and says whether it is then within its bound.
    fn make_room(&mut self, party: Option<Party>) -> bool {
        let account = self.accounts.of(party);
        for id in &account.connections {
            let connection = self.connections.get_mut(*id);
            account.input_bytes -= connection.map_or(0, |it| it.inbox.drop_tails());
        }
        account.input_bytes <= PARTY_INPUT_BYTES
    }

    pub(super) fn take_frames(&mut self, id: ConnectionId) -> Result<(), Fault> {
        let mut frames = mem::take(&mut self.frames);
        let connection = &self.connections[id];
        let mut stage = connection.stage;
        if stage == Stage::Accepting && !connection.stream.is_handshaking() {
            stage = match connection
                .stream
                .peer()
                .is_ok_and(|key| self.credentials.roll.is_courier(&key))
            {
                true => self.set_stage(id, Stage::Courier),
                false => self.open(id)?,
            };
        }
        for frame in frames.drain(..) {
            match (frame, stage) {
                (Frame::Message(message), Stage::Open(party)) => {
                    self.deliver(id, party, message)?
                }
                (Frame::Message(message), Stage::Courier) => {
                    stage = self.take_from_courier(id, message)?
                }
                (Frame::Welcome, Stage::Dialling(_)) => stage = self.open(id)?,
                (Frame::Goodbye(rejection), _) => return Err(Fault::Rejected(rejection)),
                _ => return Err(Fault::Rejecting(Rejection::Malformed)),
            }
        }
        self.frames = frames;
        // Before the welcome, what a replica sends is on no one's account.
        if stage.party().is_none() && self.connections[id].inbox.held_bytes() > GREETING_BYTES {
            return Err(Fault::Rejecting(Rejection::Malformed));
        }
        Ok(())
    }

    /// A member that sends what is not its to send is told so, for its author has made a mistake. A
    /// replica that does is lying, has paid for the message, and would only dial again.
    fn deliver(&mut self, id: ConnectionId, party: Party, message: Message) -> Result<(), Fault> {
        // Which member we are makes no difference.
        let me = self.seat.map_or(Party::Member(MemberId(0)), Party::Replica);
        let from = match (party, message.may_pass(party, me)) {
            (Party::Replica(replica), true) => Address::Replica(replica),
            (Party::Member(member), true) => Address::Member { member, connection: id },
            (Party::Replica(_), false) => return Ok(()),
            (Party::Member(_), false) => return Err(Fault::Rejecting(Rejection::NotARequest)),
        };
        self.events.push(Event::Message(from, message));
        Ok(())
    }
}
