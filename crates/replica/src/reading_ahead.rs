//! Fetching the rows that a tick will need all together, so that it waits for the disk once and not
//! for each. This only fills the row cache, and decides nothing.

use ledgerline_protocol::{
    Address, Item, Key, Message, Party, Phase, Query, Request, Target, Write,
};

use crate::{Event, Replica, Store};

/// Rows fetched at a time. It is also the most by which a party can overdraw its budget.
const WAVE_ROWS: usize = 64;

/// What a row from the disk costs beyond its value, in bytes of reading.
const DISK_WORK_BYTES: usize = 4 << 10;

impl<S: Store> Replica<S> {
    pub(crate) fn read_ahead(&mut self, inbox: &[(Address, Message)]) {
        if !self.ledger.store.is_cold() || self.phase() != Phase::Serving {
            return;
        }
        let mut wave = Vec::new();
        for (from, message) in inbox {
            for key in self.keys_needed(from.party(), message) {
                if !self.ledger.is_at_hand(key)
                    && self.budgets.may_ask_for_work(from.party(), self.now)
                {
                    wave.push((from.party(), key));
                }
                if wave.len() == WAVE_ROWS {
                    self.fetch_wave(&std::mem::take(&mut wave));
                }
            }
        }
        self.fetch_wave(&wave);
    }

    /// Only those that the sender has a right to: what it is charged would tell it of the others.
    fn keys_needed<'a>(&self, sender: Party, message: &'a Message) -> Vec<&'a Key> {
        let (Party::Member(member), Message::Request(request)) = (sender, message) else {
            return Vec::new();
        };
        match request {
            // A snapshot's row is nearly always the newest, and is then found in memory too.
            Request::Read { query: Query { target: target @ Target::Key(key), .. }, .. } => {
                let charter = self.charter.at(self.now);
                let located = target.locate(charter, charter.in_good_standing(member));
                if located == Ok((self.me.shard, true)) { vec![key] } else { Vec::new() }
            }
            Request::Prepare { header, part }
                if header.author() == member
                    && self.may_speak_on(header)
                    && part.charter_record().is_none()
                    && part.check(&self.charter, header, self.me.shard).is_ok() =>
            {
                let is_needed =
                    |item: &&Item| item.read.is_some() || matches!(item.write, Some(Write::Add(_)));
                part.items.iter().filter(is_needed).map(|item| &item.key).collect()
            }
            _ => Vec::new(),
        }
    }

    fn fetch_wave(&mut self, wave: &[(Party, &Key)]) {
        if wave.is_empty() {
            return;
        }
        self.events.note(Event::ReadAhead);
        let sizes = self.ledger.bring_to_hand(wave.iter().map(|(_, key)| *key));
        for ((party, _), value_bytes) in wave.iter().zip(sizes) {
            self.budgets.spend_work(*party, self.now, DISK_WORK_BYTES + value_bytes);
        }
    }
}
