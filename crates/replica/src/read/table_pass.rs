//! Finding a member's keys among others' records, so that it learns nothing of where those lie.
//!
//! A pass goes from the first row of a table to its last, whatever was asked for and whatever it has found, and gives
//! nothing until it has ended. It moves by the clock: each turn has the same price and the same length, and neither
//! waits for the disk. So all that its member sees is a count of turns, which the size of the table decides. Anything
//! that showed how far it had come would let the member measure the gap between two records of its own.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::Timestamp;

use super::key_list::KeyList;
use super::table_scan::{Damaged, Listing, STRIDE_BYTES};
use crate::context::Context;
use crate::io::{Plane, Ticket};

/// A turn of a pass lasts this long, which is several times what its stride takes to read.
pub(super) const STRIDE_TIME: Duration = Duration::from_millis(50);

pub(super) struct Pass {
    paid_bytes: usize,
    next_at: Timestamp,
    /// The least room that its list has been given.
    room_bytes: usize,
    /// One of the two has the walk, unless that has met damage.
    resting: Option<Box<Walk>>,
    running: Option<Ticket<Result<Box<Walk>, Damaged>>>,
}

pub(super) enum Turn {
    Listed(Arc<KeyList>),
    Passing { work_bytes: usize, next_at: Timestamp },
    Damaged,
}

/// What a pass has really done. None of it may show before the end.
struct Walk {
    listing: Listing,
    /// The last key that it has passed, which may be anyone's, or `None` at the end.
    place: Option<String>,
    work_bytes: usize,
    list: KeyList,
}

impl Pass {
    /// One that lists the keys `after` this.
    pub fn new(listing: Listing, after: &str, room_bytes: usize) -> Pass {
        let (place, list) = (Some(String::new()), KeyList::new(after));
        let resting = Some(Box::new(Walk { listing, place, work_bytes: 0, list }));
        Pass { paid_bytes: 0, next_at: Timestamp::default(), room_bytes, resting, running: None }
    }

    /// Takes in a stride that has ended, and cuts the list to this room, or to any less that it was given before.
    pub fn cut_to(&mut self, cx: &mut Context, room_bytes: usize) {
        self.room_bytes = self.room_bytes.min(room_bytes);
        if let Some(walked) = self.running.as_mut().and_then(Ticket::take) {
            (self.resting, self.running) = (walked.ok(), None);
        }
        if let Some(rest) = self.resting.as_mut().and_then(|it| it.list.cut_to(self.room_bytes)) {
            cx.jobs.free(rest);
        }
    }

    /// It has no turn after the one that ends it.
    pub fn turn(&mut self, cx: &mut Context) -> Turn {
        if cx.now < self.next_at {
            return Turn::Passing { work_bytes: 0, next_at: self.next_at };
        }
        self.cut_to(cx, self.room_bytes);
        if self.resting.is_none() && self.running.is_none() {
            return Turn::Damaged;
        }
        let is_paid_for = |walk: &Walk, paid_bytes| walk.work_bytes <= paid_bytes;
        let has_ended = |it: &mut Box<Walk>| it.place.is_none() && is_paid_for(it, self.paid_bytes);
        if let Some(walk) = self.resting.take_if(has_ended) {
            return Turn::Listed(Arc::new(walk.list));
        }
        (self.paid_bytes, self.next_at) = (self.paid_bytes + STRIDE_BYTES, cx.now + STRIDE_TIME);
        let paid_bytes = self.paid_bytes;
        if let Some(walk) =
            self.resting.take_if(|it| it.place.is_some() && is_paid_for(it, paid_bytes))
        {
            // A walk that has fallen behind the clock catches up.
            let most_bytes = paid_bytes.min(walk.work_bytes + 2 * STRIDE_BYTES);
            self.running = Some(cx.jobs.start(Plane::Passes, move || walk.go_on(most_bytes)));
        }
        Turn::Passing { work_bytes: STRIDE_BYTES, next_at: self.next_at }
    }
}

impl Walk {
    fn go_on(mut self: Box<Walk>, most_bytes: usize) -> Result<Box<Walk>, Damaged> {
        let Walk { listing, place, work_bytes, list } = &mut *self;
        let rest = (listing.sight().table_range(), place.as_deref().unwrap_or_default());
        *place = listing.walk(rest, (work_bytes, most_bytes), |key, _| {
            list.offer(key);
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(self)
    }
}
