//! Changes to the charter: holding still while one is in doubt, and adopting it once it is proved.
//!
//! A change is a transaction like any other, and the record that it creates is data like any other.
//! So whatever restores a vote or a write, be it the log, a hand-over or a copy, restores the doubt.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::{
    Address, Amendment, Charter, Entry, Header, Part, Proof, Proposal, PublicKey, Reply, Seat,
    Stamp, Timestamp,
};

use crate::claims::Hold;
use crate::{Event, Replica, Store};

/// One replica's proof serves its whole shard, so they set about it this far apart.
const PROVING_STAGGER: Duration = Duration::from_millis(150);
const PROVING_EVERY: Duration = Duration::from_secs(1);

/// What checking a change, and sending a link, cost in bytes of reading.
pub(crate) const CHANGE_WORK_BYTES: usize = 4 << 20;
const LINK_WORK_BYTES: usize = 256 << 10;

pub(crate) struct Amending {
    /// The times for which our key has its seat.
    tenure: Range<Timestamp>,
    /// From this time on we cannot tell which charter governs.
    doubt: Timestamp,
    /// Prepared changes: the version that each would make, and when that would begin.
    prepared: BTreeMap<Stamp, (u32, Timestamp)>,
    committed: Option<Committed>,
    /// Something has happened that may have changed the doubt.
    needs_review: bool,
}

/// A change that we know to have committed, but cannot prove to others yet.
struct Committed {
    header: Header,
    proposal: Proposal,
    prove_at: Timestamp,
}

fn tenure(charter: &Charter, key: &PublicKey) -> Range<Timestamp> {
    let since_retirement = charter.chain().take_while(|version| version.party(key).is_none());
    let end = since_retirement.last().map_or(Timestamp::NEVER, Charter::begins);
    charter.admitted(key).unwrap_or(end)..end
}

impl Amending {
    pub fn new(charter: &Charter, key: &PublicKey) -> Amending {
        Amending {
            tenure: tenure(charter, key),
            doubt: Timestamp::NEVER,
            prepared: BTreeMap::new(),
            committed: None,
            needs_review: true,
        }
    }

    /// The first time for which our key has its seat. Before it, the seat's votes were another's.
    pub fn seated_at(&self) -> Timestamp {
        self.tenure.start
    }

    pub fn retired_at(&self) -> Timestamp {
        self.tenure.end
    }

    pub fn is_in_doubt(&self, time: Timestamp) -> bool {
        time >= self.doubt
    }

    pub fn awaits_proof(&self) -> bool {
        self.committed.is_some()
    }

    /// Whether we know which charter governs `time`, and it gives us our seat.
    pub fn speaks_for(&self, time: Timestamp) -> bool {
        self.tenure.contains(&time) && !self.is_in_doubt(time)
    }

    pub fn note_hold(&mut self, stamp: Stamp, part: &Part, hold: Hold) {
        let Some(record) = part.charter_record() else { return };
        self.needs_review = true;
        self.prepared.remove(&stamp);
        if hold == Hold::Prepared
            && let Some((_, Proposal { terms, .. })) = Proposal::from_record(record)
        {
            self.prepared.insert(stamp, (terms.version, terms.begins()));
        }
    }

    /// The store may have been given a change that we never saw as a transaction.
    pub fn note_new_data(&mut self) {
        self.needs_review = true;
    }
}

impl<S: Store> Replica<S> {
    /// The chain of charters. When a [`step`](Self::step) has made it longer, the driver must store
    /// it durably before it acts on that step's effects, and give it to every later start.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    pub(crate) fn on_want_amendment(&mut self, from: Address, version: u32) {
        let made = self.charter.chain().find(|charter| charter.version() == version);
        if let Some(link) = made.and_then(Charter::amendment)
            && self.budgets.may_ask_for_work(from.party(), self.now)
        {
            self.budgets.spend_work(from.party(), self.now, LINK_WORK_BYTES);
            self.effects.reply(from, Reply::Amendment(Box::new(link.clone())));
        }
    }

    /// Runs in every tick before anything is voted on.
    pub(crate) fn amend(&mut self) {
        self.review_doubt();
        let Some(Committed { header, prove_at, .. }) = &mut self.amending.committed else { return };
        if self.now >= *prove_at {
            *prove_at = self.now + PROVING_EVERY;
            self.finishing.prove(header, self.now);
        }
        let prove_at = *prove_at;
        self.wake_by(prove_at);
    }

    /// Works the doubt out again, if anything has happened that may have changed it.
    pub(crate) fn review_doubt(&mut self) {
        if !std::mem::take(&mut self.amending.needs_review) {
            return;
        }
        if self.amending.committed.is_none() {
            self.amending.committed = self.committed_successor();
        }
        let Amending { prepared, committed, .. } = &self.amending;
        let rivals = prepared.values().filter(|(version, _)| *version > self.charter.version());
        let committed = committed.iter().map(|committed| committed.proposal.terms.begins());
        let begins = rivals.map(|(_, begins)| *begins).chain(committed);
        let doubt = begins.min().unwrap_or(Timestamp::NEVER);
        let before = std::mem::replace(&mut self.amending.doubt, doubt);
        if before < doubt {
            let from = |ts| Stamp { ts, ..Stamp::default() };
            let held_up = self.transactions.range(from(before)..from(doubt));
            self.due.extend(held_up.map(|(stamp, _)| *stamp));
        }
    }

    fn committed_successor(&self) -> Option<Committed> {
        let entry = self.ledger.entry(None, &Proposal::key(self.charter.version().checked_add(1)?));
        // No member asked for this, so none is to be charged.
        self.ledger.take_work_bytes();
        let Entry::Record { stamp, value } = entry else { return None };
        let (author, proposal) = Proposal::from_record(&value)?;
        let header = proposal.submission(author, stamp.ts).header;
        let prove_at = self.now + PROVING_STAGGER * self.turn(stamp);
        Some(Committed { header, proposal, prove_at })
    }

    pub(crate) fn on_change_proved(&mut self, proof: Proof) {
        let Some(Committed { proposal, .. }) = &self.amending.committed else { return };
        if let Ok(longer) = self.charter.amended(Amendment { proposal: proposal.clone(), proof }) {
            self.finishing.follow(&Arc::new(longer));
        }
    }

    /// Takes on the chain that our finishers go by, which is where every new link arrives.
    pub(crate) fn adopt_charter(&mut self) {
        if self.finishing.charter().version() == self.charter.version() {
            return;
        }
        self.events.note(Event::CharterAdopted);
        self.charter = self.finishing.charter().clone();
        self.verifier.follow(self.charter.clone());
        self.mac_keys = Arc::new(self.mac_keys.following(self.charter.clone()));
        self.amending.tenure = tenure(&self.charter, &self.mac_keys.public());
        (self.amending.committed, self.amending.needs_review) = (None, true);
        self.sealing.forget_reports_from(self.charter.epoch_of(self.charter.begins()));
        self.forget_retired_positions();
        self.tell_charter_version();
    }

    /// Before its retirement was known, a key could sign a position so late that it would hide all
    /// of its successor's, and with them a stale disk.
    pub(crate) fn forget_retired_positions(&mut self) {
        for seat in Seat::all().filter(|_| self.charter.earlier().is_some()).collect::<Vec<_>>() {
            if let Some(signed) = self.standing().witnessed[seat].clone()
                && self.verifier.check_signed(self.me.shard, &signed).is_err()
            {
                self.standing_mut().witnessed[seat] = None;
            }
        }
    }

    pub(crate) fn tell_charter_version(&mut self) {
        for peer in self.me.peers().filter(|_| self.charter.earlier().is_some()) {
            self.effects.reply(peer.into(), Reply::CharterVersion(self.charter.version()));
        }
    }
}
