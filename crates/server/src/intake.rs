//! The intake threads. Each has one [`Lane`], and does for it all that needs nothing of the replica's state.
//!
//! On the way in that is sockets, TLS, frames, decoding, hashing and the [`Screen`]. On the way out it is the paths and
//! MACs of what the log has signed, encoding, TLS and sockets.

use std::collections::BTreeMap;
use std::mem;
use std::time::{Duration, Instant};

use ledgerline_protocol::Timestamp;
use ledgerline_replica::{Inbox, Mail, Screen};
use parking_lot::{Condvar, Mutex};

use crate::clock::Clock;
use crate::network::{self, Lane, Messages};
use crate::timetable::{Collection, READ_EVERY, Timetable};
use crate::{Intercept, ServerError};

/// The most piles of mail that wait for one lane. Beyond that the log waits, and so the voter does.
pub(crate) const PILES: usize = 32;

/// What has been read and screened since the voter last looked.
#[derive(Default)]
pub(crate) struct Batch {
    pub messages: Inbox,
    /// The longest of the lanes' [laps](Mailbox::laps).
    pub delay: Duration,
    /// For how much of the last tick the voter rested, or may have waited out the disk's latency.
    pub idle: Duration,
}

/// From all the lanes to the voter.
#[derive(Default)]
pub(crate) struct Mailbox {
    pub batch: Batch,
    /// How often the voter has emptied it.
    pub collections: u64,
    pub next_collection: Option<Collection>,
    /// By lane, the shortest of its last three times from one read to the next, without its rests.
    pub laps: BTreeMap<usize, Duration>,
    pub disk_latency: Duration,
}

/// What a lane is to write.
#[derive(Default)]
struct Outgoing {
    mail: Vec<Mail>,
    /// What the intercept has given another lane for this one. Only a test's intercept does that.
    intercepted: Messages,
    is_closed: bool,
}

/// From the log to one lane.
#[derive(Default)]
struct Tray {
    outgoing: Mutex<Outgoing>,
    changed: Condvar,
}

impl Tray {
    fn change(&self, change: impl FnOnce(&mut Outgoing)) {
        change(&mut self.outgoing.lock());
        self.changed.notify_all();
    }

    /// Waits until there is something to take, for the `rest` at most.
    fn take(&self, rest: Duration) -> Outgoing {
        let mut outgoing = self.outgoing.lock();
        let is_idle =
            |it: &mut Outgoing| it.mail.is_empty() && it.intercepted.is_empty() && !it.is_closed;
        self.changed.wait_while_for(&mut outgoing, is_idle, rest);
        self.changed.notify_all();
        let empty = Outgoing { is_closed: outgoing.is_closed, ..Outgoing::default() };
        mem::replace(&mut outgoing, empty)
    }
}

/// One for each lane.
pub(crate) struct Trays(Vec<Tray>);

/// Closes all the trays when it is dropped, so that when one thread ends, in whatever way, the others do.
pub(crate) struct Closer<'a>(pub &'a Trays);

impl Drop for Closer<'_> {
    fn drop(&mut self) {
        self.0.0.iter().for_each(|tray| tray.change(|it| it.is_closed = true));
    }
}

impl Trays {
    pub fn new(lanes: usize) -> Trays {
        Trays((0..lanes).map(|_| Tray::default()).collect())
    }

    /// Gives each lane its pile of `mail`, when it has room for one. Says no once the trays are closed.
    #[must_use]
    pub fn post(&self, mail: Mail) -> bool {
        self.0.iter().zip(network::sort(mail, self.0.len())).all(|(tray, pile)| {
            let mut outgoing = tray.outgoing.lock();
            tray.changed.wait_while(&mut outgoing, |it| it.mail.len() >= PILES && !it.is_closed);
            let is_open = !outgoing.is_closed;
            if is_open && !pile.is_empty() {
                outgoing.mail.push(pile);
                drop(outgoing);
                tray.changed.notify_all();
            }
            is_open
        })
    }

    /// Writes what was passed to a lane after its thread had ended.
    pub fn clear(self, lanes: &mut [Lane]) {
        for (tray, lane) in self.0.into_iter().zip(lanes) {
            lane.write(tray.outgoing.into_inner().intercepted);
        }
    }
}

/// One thread's work.
pub(crate) struct Intake<'a, I> {
    pub number: usize,
    pub lane: &'a mut Lane,
    pub screen: Screen,
    pub intercept: &'a Mutex<I>,
    pub mailbox: &'a Mutex<Mailbox>,
    pub trays: &'a Trays,
}

impl<I: Intercept> Intake<'_, I> {
    /// Until the trays are closed. It reads only when it has written all that it was given.
    pub fn run(mut self) -> Result<(), ServerError> {
        let (_closer, mut clock) = (Closer(self.trays), Clock::default());
        let (mut timetable, mut alarm) = (Timetable::new(Instant::now()), Timestamp::NEVER);
        let (mut read, mut awaited_collection, mut next) = (Inbox::default(), 0, None);
        let (mut laps, mut lap_began) = ([Duration::ZERO; 3], Instant::now());
        let mut rested = Duration::ZERO;
        while let Some(rest) = self.write_all(timetable.due(next), &mut alarm, &mut clock) {
            rested += rest;
            let (began, mailbox) = (Instant::now(), self.mailbox.lock());
            let was_collected = mailbox.collections >= awaited_collection;
            next = mailbox.next_collection;
            drop(mailbox);
            if !timetable.is_due(next, began) {
                continue;
            }
            // A poll lasts until the voter has what it gave, so the mailbox holds no more than one poll's shares.
            match was_collected {
                true => self.lane.poll(Duration::ZERO)?,
                false => self.lane.read_on()?,
            }
            self.lane.deliver(clock.now(), self.intercept, &mut read);
            self.screen.check(&mut read);
            let lap = mem::replace(&mut lap_began, Instant::now()).elapsed();
            laps = [laps[1], laps[2], lap.saturating_sub(mem::take(&mut rested))];
            timetable.note_read(next, began, lap_began);
            let mut mailbox = self.mailbox.lock();
            mailbox.laps.insert(self.number, laps.into_iter().min().unwrap_or_default());
            if !read.is_empty() {
                awaited_collection = mailbox.collections + 1;
                mailbox.batch.messages.append(&mut read);
            }
            next = mailbox.next_collection;
        }
        Ok(())
    }

    /// Waits for mail `until` then or the intercept's `alarm`, and writes until there is no more. Says how long it
    /// waited, if more may come.
    fn write_all(
        &mut self,
        until: Instant,
        alarm: &mut Timestamp,
        clock: &mut Clock,
    ) -> Option<Duration> {
        let tray = &self.trays.0[self.number];
        let began = Instant::now();
        let mut outgoing = tray.take((until - began).min(READ_EVERY.max(alarm.since(clock.now()))));
        let rested = began.elapsed();
        loop {
            let is_closed = outgoing.is_closed;
            self.write(clock.now(), outgoing, alarm);
            if is_closed || tray.outgoing.lock().mail.is_empty() {
                return (!is_closed).then_some(rested);
            }
            outgoing = tray.take(Duration::ZERO);
        }
    }

    /// All the piles share one write to each connection.
    fn write(&mut self, now: Timestamp, outgoing: Outgoing, alarm: &mut Timestamp) {
        let Outgoing { mail, mut intercepted, .. } = outgoing;
        let mut piles = mail.into_iter().map(Mail::into_messages);
        let mut messages = piles.next().unwrap_or_default();
        piles.for_each(|mut more| messages.append(&mut more));
        if self.number == 0 || !messages.is_empty() || *alarm <= now {
            messages = self.intercept(now, messages, alarm);
            self.pass_on_strays(&mut messages);
        }
        if !intercepted.is_empty() {
            intercepted.append(&mut messages);
            messages = intercepted;
        }
        self.lane.write(messages);
    }

    /// The intercept's next wake is kept by the front, and by the lane that last changed it.
    fn intercept(&self, now: Timestamp, messages: Messages, alarm: &mut Timestamp) -> Messages {
        let mut intercept = self.intercept.lock();
        let before = intercept.next_wake();
        let messages = intercept.outbound(now, messages);
        let wake = intercept.next_wake();
        let is_ours = self.number == 0 || wake != before || wake == *alarm;
        *alarm = if is_ours { wake } else { Timestamp::NEVER };
        messages
    }

    fn pass_on_strays(&self, messages: &mut Messages) {
        let lanes = self.trays.0.len();
        let strays = messages.extract_if(.., |(to, _)| network::lane_of(*to, lanes) != self.number);
        let strays = Messages::from_iter(strays);
        if !strays.is_empty() {
            let piles = network::sort(strays.into(), lanes);
            for (tray, pile) in self.trays.0.iter().zip(piles).filter(|(_, it)| !it.is_empty()) {
                tray.change(|it| it.intercepted.extend(pile.into_messages()));
            }
        }
    }
}
