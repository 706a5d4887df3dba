//! Fetching ahead. While the store is cold, or the replica is busy and has threads to spare, members'
//! requests wait for one step. A step has the store begin on the rows that its own requests will need,
//! and judges the requests of the step before. So the thread that votes finds every row in the cache.
//!
//! This only fills the row cache and delays or drops messages, as a network may. It decides nothing.

use std::iter;
use std::mem::{replace, take};

use ledgerline_protocol::{
    Address, Key, MemberId, Message, Party, Phase, Query, Request, Target, Write, limits,
};

use crate::context::{Context, Screened};
use crate::io::{Event, Fetch};
use crate::state::KEY_WORK_BYTES;
use crate::state::schema::{self, Need};

/// What one step fetches at most: well within either ring of the row cache. It is also about the most by which a
/// party can overdraw its quota. A row that is left out is read when it is needed.
const FETCH_BYTES: usize = 8 << 20;

/// What a row from the disk costs at least, in bytes of reading.
const DISK_WORK_BYTES: usize = 4 << 10;

type Inbox = Vec<(Address, Message)>;

#[derive(Default)]
pub(crate) struct Prefetcher {
    held: Inbox,
    /// The version of the charter that admitted their connections.
    admitted_by: u32,
    /// What the driver had checked of those.
    screened: Screened,
    /// Each with who pays for it.
    keys: Vec<(Party, Key, Need)>,
    fetch: Option<Fetch>,
}

impl Prefetcher {
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// Turns what has arrived into what is to be handled now. Each sender's order is kept.
    pub fn exchange(&mut self, cx: &mut Context, inbox: &mut Inbox) {
        self.end_fetch(cx);
        self.drop_revoked(cx);
        let mut due = take(&mut self.held);
        let screened = take(&mut self.screened);
        // A driver screens a batch only if it is large, and there are processors for it.
        let is_cold = cx.ledger.store().is_cold();
        if (is_cold || !cx.screened.is_empty()) && cx.phase() == Phase::Serving {
            self.begin_fetch(cx, inbox, if is_cold { DISK_WORK_BYTES } else { KEY_WORK_BYTES });
        }
        if self.fetch.is_some() {
            let is_members = |(from, _): &mut (Address, _)| matches!(from, Address::Member { .. });
            self.held = inbox.extract_if(.., is_members).collect();
            self.screened = replace(&mut cx.screened, screened);
        } else {
            cx.screened.join(screened);
        }
        if !due.is_empty() {
            due.append(inbox);
            *inbox = due;
        }
    }

    /// Whoever loses its key loses all that it has delivered, and the transport cannot reach these.
    fn drop_revoked(&mut self, cx: &Context) {
        let today = cx.charter.at(cx.now);
        let version = replace(&mut self.admitted_by, today.version());
        if let Some(then) = today.chain().skip(1).find(|it| it.version() == version) {
            self.held.retain(|(from, _)| then.key_of(from.party()) == today.key_of(from.party()));
        }
    }

    fn begin_fetch(&mut self, cx: &mut Context, inbox: &Inbox, row_work_bytes: usize) {
        for (from, message) in inbox {
            let (payer @ Party::Member(member), Message::Request(request)) =
                (from.party(), message)
            else {
                continue;
            };
            // Rule 1 has already asked about its author's right to every key.
            let is_valid = matches!(request, Request::Prepare { header, part }
                if header.names(cx.me.shard, part)
                    && cx.screened.validity(header).is_some_and(|verdict| verdict.is_valid()));
            if !cx.may_ask_for_work(payer) {
                continue;
            }
            let need =
                if matches!(request, Request::Read { .. }) { Need::Whole } else { Need::Outline };
            for key in keys_needed(request) {
                if cx.ledger.is_at_hand(key, need) {
                    continue;
                }
                if !cx.may_ask_for_work(payer) {
                    break;
                }
                if is_valid || may_fetch(cx, member, key) {
                    cx.spend_work(payer, row_work_bytes);
                    cx.ledger.expect_row(key);
                    self.keys.push((payer, key.clone(), need));
                }
            }
        }
        if !self.keys.is_empty() {
            cx.events.note(Event::ReadAhead);
            let rows =
                self.keys.iter().map(|(_, key, _)| schema::keyed(schema::DATA, key.as_str()));
            self.fetch = Some(cx.ledger.store().fetch(rows.collect(), FETCH_BYTES));
        }
    }

    fn end_fetch(&mut self, cx: &mut Context) {
        let Some(wait) = self.fetch.take() else { return };
        for (place, row) in wait() {
            let (payer, key, need) = &self.keys[place];
            cx.ledger.keep_fetched(key, row.as_deref(), *need);
            cx.spend_work(*payer, row.map_or(0, |row| row.len().saturating_sub(DISK_WORK_BYTES)));
        }
        cx.ledger.end_fetch();
        self.keys.clear();
    }
}

fn keys_needed(request: &Request) -> Box<dyn Iterator<Item = &Key> + '_> {
    match request {
        // A snapshot's row is nearly always the newest, and is then found in memory too.
        Request::Read {
            query: Query { target: Target::Key(key) | Target::Turn { key, .. }, .. },
            ..
        } => Box::new(iter::once(key)),
        Request::Check { check, .. } if check.key_count() <= limits::PART_KEYS => {
            Box::new(check.keys())
        }
        Request::Prepare { part, .. } => {
            let items = part.items.iter();
            let needed =
                items.filter(|it| it.read.is_some() || matches!(it.write, Some(Write::Add(_))));
            Box::new(needed.map(|item| &item.key))
        }
        _ => Box::new(iter::empty()),
    }
}

/// What a member is charged for a record tells it the record's size. Counters are all alike.
fn may_fetch(cx: &Context, member: MemberId, key: &Key) -> bool {
    let charter = cx.charter.at(cx.now);
    let (Some(member), Ok(place)) = (charter.in_good_standing(member), charter.locate(key)) else {
        return false;
    };
    place.is_in(cx.me.shard) && (place.kind().is_counter() || place.may_look_up(member))
}
