//! The guards that every message passes, and the handler that each goes to.

use ledgerline_protocol::{
    Address, Header, Message, PROBE, Party, Peer, Refusal, ReplicaId, Reply, Request, SignedBatch,
    Subject, Tag, Verified,
};

use super::{Replica, lap};
use crate::admit::{SHIFTS_WAITED, Work};
use crate::agree::equivocation;
use crate::context::{Arrival, Content, Context, Inbox};
use crate::io::{Event, Store};
use crate::lifecycle::Freezer;
use crate::read::CheckRequest;
use crate::table::Table;
use crate::{epoch, lifecycle, resolve, sync, vote};

/// What answering for its health costs a replica, in bytes of reading.
const HEALTH_WORK_BYTES: usize = 64 << 10;

impl<S: Store> Replica<S> {
    pub(super) fn handle_inbox(&mut self) {
        let mut inbox = std::mem::take(&mut self.inbox);
        for old_key in self.lifecycle.overstaying(&self.cx) {
            inbox.drop_from(old_key.into());
        }
        self.freezer.take_from_couriers(&mut self.cx, &mut inbox.arrivals);
        let batches = self.take_batches(&mut inbox);
        lap(&mut self.laps, "verifying batches");
        self.table.warm_for(&self.cx, inbox.arrivals.iter().map(|it| &it.content));
        self.cx.effects.expect(inbox.arrivals.len());
        if !self.messages.is_empty() {
            self.take_latest_beacons(&mut inbox.arrivals);
        }
        self.drop_outdated();
        let mut arrived = inbox.arrivals.drain(..).map(|it| (it.from.party(), it));
        while let Some(arrival) = self.cx.next_job(&mut self.messages, &mut arrived) {
            self.meter_forgeries(arrival);
        }
        drop(arrived);
        self.inbox = inbox;
        lap(&mut self.laps, "requests");
        // After the parts, so that a peer seldom has to pay for naming one.
        for (peer, batch) in batches {
            self.agreement.hear(&mut self.cx, &mut self.table, peer, batch);
        }
        lap(&mut self.laps, "hearing peers");
    }

    /// Keeps our lease by all that peers have sent, and verifies their batches. Those have budgets of their own, and are never
    /// put off: they end the transactions that a backlog is waiting for.
    fn take_batches(&mut self, inbox: &mut Inbox) -> Vec<(ReplicaId, Verified<SignedBatch>)> {
        let cx = &mut self.cx;
        let (me, has_lost_links) = (cx.me, cx.has_lost_links());
        let is_peer = |it: &ReplicaId| it.shard == me.shard && !has_lost_links;
        let speakers =
            inbox.arrivals.iter().filter_map(|it| match (it.from, it.content.other()?) {
                (Address::Replica(peer), Message::Peer(_)) => Some(peer),
                _ => None,
            });
        for peer in speakers.chain(inbox.batches.iter().map(|it| it.peer)) {
            if is_peer(&peer) && peer != me {
                cx.gate.lease.hear(peer.seat, cx.now);
            }
        }
        inbox.batches.retain(|it| is_peer(&it.peer));
        let mut batches = cx.verify_batches(&mut inbox.batches);
        batches.retain(|(peer, batch)| lifecycle::on_batch(cx, *peer, batch));
        batches
    }

    /// Before all that has been put off, since the shard's clock stands still without them.
    fn take_latest_beacons(&mut self, inbox: &mut Vec<Arrival>) {
        for peer in self.cx.me.peers() {
            let latest = inbox.iter().rposition(|Arrival { from, content }| {
                *from == peer.into()
                    && matches!(content.other(), Some(Message::Peer(it)) if matches!(**it, Peer::Beacon(_)))
            });
            if let Some(arrival) = latest.map(|place| inbox.remove(place)) {
                self.meter_forgeries(arrival);
            }
        }
    }

    /// Of the messages that were put off. Whoever loses its key loses all that it has delivered, and the
    /// transport cannot reach these.
    fn drop_outdated(&mut self) {
        let Replica { cx, lifecycle, messages, admitted_by, .. } = self;
        let versions = [cx.charter.at(cx.now).version(), lifecycle.seats(cx).version()];
        let are_admitted = std::mem::replace(admitted_by, versions) == versions;
        messages.retain(SHIFTS_WAITED, |_| are_admitted);
    }

    /// Hands out the permits that have come back, and refuses the parts that have waited in vain.
    pub(super) fn serve_backlogs(&mut self) {
        while let Replica { cx, table, .. } = self
            && let Some(waiting) =
                cx.policy.next_waiting(cx.now, cx.clock, |it| vote::is_moot(table, it))
        {
            let (from, header) = (waiting.from, waiting.header.clone());
            let take =
                |cx: &mut Context, table: &mut Table| resolve::on_dequeued(cx, table, waiting);
            let answered = self.guarded(from, &header, take);
            self.refuse_unless(from, answered);
        }
    }

    /// A bad signature is free to make and costly to find out, and no honest party sends one.
    fn meter_forgeries(&mut self, arrival: Arrival) {
        let from = arrival.from;
        if self.cx.policy.may(from.party(), Work::Forgery, self.cx.now) {
            let failures = self.cx.verifier.failures();
            if self.table.may_restore_for(&self.cx, &arrival.content) {
                self.meter_restoring(arrival);
            } else {
                self.on_arrival(arrival);
            }
            let forgeries = self.cx.verifier.failures() - failures;
            self.cx.policy.spend(from.party(), Work::Forgery, forgeries as usize, self.cx.now);
        }
    }

    /// A question of a few bytes can bring back a part of megabytes.
    fn meter_restoring(&mut self, arrival: Arrival) {
        let from = arrival.from;
        if self.cx.may_ask_for_work(from.party()) {
            let before = self.table.restored_bytes();
            self.on_arrival(arrival);
            self.cx.spend_work(from.party(), self.table.restored_bytes() - before);
        }
    }

    fn on_arrival(&mut self, Arrival { from, content }: Arrival) {
        let Replica { cx, table, resolver, reads, .. } = self;
        match content {
            Content::Prepare { header, part, screened } => {
                cx.events.note(Event::PartArrived);
                reads.note_part(from, header.ts(), &part);
                let answered = self.guarded(from, &header, |cx, table| {
                    resolve::on_prepare(cx, table, from, &header, part, screened)
                });
                self.refuse_unless(from, answered);
            }
            Content::Decide(mut decide) => {
                let shown = decide.take_shown(&cx.charter);
                resolver.on_decide_relayed(
                    cx,
                    table,
                    from,
                    &decide.header,
                    &decide.verdicts,
                    shown,
                );
            }
            Content::Read(read) => {
                let answered = (Subject::Tag(read.tag), reads.on_read(cx, table, from, *read));
                self.refuse_unless(from, answered);
            }
            Content::Other(message) => self.on_message(from, *message),
        }
    }

    fn refuse_unless(&mut self, from: Address, answered: (Subject, Result<(), Refusal>)) {
        if let (subject, Err(refusal)) = answered {
            self.cx.effects.reply(from, Reply::Refused { subject, refusal });
        }
    }

    fn on_message(&mut self, from: Address, message: Message) {
        match (from, message) {
            (_, Message::Request(request)) => self.on_request(from, request),
            (Address::Replica(_), Message::Reply(Reply::NewestSeal { seal: Some(seal), .. })) => {
                self.epochs.on_foreign_seal(&mut self.cx, *seal);
            }
            (Address::Replica(_), Message::Reply(Reply::Freezes { freezes, .. })) => {
                self.freezer.hear(&mut self.cx, from.party(), &freezes.revocations);
            }
            (Address::Replica(sender), Message::Reply(reply))
                if self.lifecycle.awaits_reply(&reply) =>
            {
                self.lifecycle.on_reply(&self.cx, &self.table, sender, reply);
            }
            (Address::Replica(sender), Message::Reply(reply)) => {
                self.resolver.on_reply(&self.cx, &mut self.table, sender, reply)
            }
            (Address::Replica(peer), Message::Peer(message)) if peer.shard == self.cx.me.shard => {
                self.meter_peer(peer, *message);
            }
            _ => {}
        }
    }

    fn on_request(&mut self, from: Address, request: Request) {
        let Replica { cx, table, resolver, reads, syncer, .. } = self;
        if let (Address::Member { member, .. }, Some(tag)) = (from, request.reading())
            && let Err(refusal) = cx.require_unfrozen_reader(member)
        {
            return cx.effects.reply(from, Reply::Refused { subject: Subject::Tag(tag), refusal });
        }
        let answered = match request {
            Request::Prepare { .. } | Request::DecideRelayed { .. } | Request::Read { .. } => {
                unreachable!("the inbox has set them apart")
            }
            Request::Check { tag, round, check } => {
                return reads.on_check(CheckRequest { from, tag, round, check });
            }
            Request::Priority { call, priority } => {
                return reads.on_priority(cx, (from, call), priority);
            }
            Request::Inquire { header } => self
                .guarded(from, &header, |cx, table| resolve::on_inquire(cx, table, from, &header)),
            Request::Withdraw { header } => self
                .guarded(from, &header, |cx, table| resolve::on_withdraw(cx, table, from, &header)),
            Request::FindHeader { tag, key, stamp } => {
                (Subject::Tag(tag), epoch::on_find_header(cx, table, from, tag, key, stamp))
            }
            Request::Receipts { tag, query } => {
                (Subject::Tag(tag), self.epochs.receipts.on_query(cx, from, tag, query))
            }
            Request::NewestSeal { tag } => {
                let seal = cx.ledger.metadata().seal.clone();
                let seal = seal.filter(|it| it.report.shard == cx.me.shard).map(Box::new);
                return cx.effects.reply(from, Reply::NewestSeal { tag, seal });
            }
            Request::Audit { tag, query } => {
                (Subject::Tag(tag), syncer.on_audit(cx, from, tag, query))
            }
            Request::Health { tag } => (Subject::Tag(tag), self.on_health(from, tag)),
            Request::Decide { header, evidence } => {
                return resolver.on_decide(cx, table, from, &header, &evidence);
            }
            Request::Amendment { version } => {
                return lifecycle::on_want_amendment(cx, from, version);
            }
            Request::Freezes { tag } => (Subject::Tag(tag), Freezer::on_question(cx, from, tag)),
            Request::Commits { tag, query } => (
                Subject::Tag(tag),
                sync::on_want_commits(cx, table, &self.epochs, from, tag, query),
            ),
            Request::Freeze(_) => unreachable!("revocations are taken out of the inbox first"),
            Request::Accuse(contradiction) => return equivocation::keep(cx, *contradiction),
        };
        self.refuse_unless(from, answered);
    }

    /// Runs the `handler` of a request about a transaction, unless the seal has the answer.
    fn guarded(
        &mut self,
        from: Address,
        header: &Header,
        handler: impl FnOnce(&mut Context, &mut Table) -> Result<(), Refusal>,
    ) -> (Subject, Result<(), Refusal>) {
        let cx = &mut self.cx;
        let result = if header.charter() > cx.charter.version() {
            Err(Refusal::NotReady)
        } else if !cx.is_ours(header) {
            Err(Refusal::Invalid)
        } else if cx.epoch_of(header.stamp()) <= cx.sealed() {
            self.epochs.answer_from_seal(cx, from, header)
        } else if !cx.may_hear_of(header) {
            Err(Refusal::NotReady)
        } else if header.ts() > cx.clock + cx.charter.timing().horizon() {
            Err(Refusal::TooFarAhead)
        } else {
            handler(cx, &mut self.table)
        };
        (Subject::Transaction(header.id()), result)
    }

    fn on_health(&mut self, from: Address, tag: Tag) -> Result<(), Refusal> {
        self.cx.require_work_budget(from)?;
        self.cx.spend_work(from.party(), HEALTH_WORK_BYTES);
        let mut health = Box::new(self.health());
        if tag == PROBE {
            (health.events, health.stranded, health.contradictions) = Default::default();
        } else {
            health.state_load(self.load.with_room(self.cx.ledger.room.bytes_for_data()));
        }
        self.cx.effects.reply(from, Reply::Health { tag, health });
        Ok(())
    }

    /// A liar can sign each message under a fresh root, which costs it less than it costs its peers.
    fn meter_peer(&mut self, peer: ReplicaId, message: Peer) {
        let Some(work) = Work::of_verifying(&message).filter(|_| peer != self.cx.me) else {
            return self.on_peer(peer, message);
        };
        if self.cx.policy.may(Party::Replica(peer), work, self.cx.now) {
            let before = self.cx.verifier.verifications();
            self.on_peer(peer, message);
            let count = self.cx.verifier.verifications() - before;
            self.cx.policy.spend(Party::Replica(peer), work, count as usize, self.cx.now);
        }
    }

    fn on_peer(&mut self, peer: ReplicaId, message: Peer) {
        let Replica { cx, table, agreement, resolver, epochs, syncer, lifecycle, .. } = self;
        match message {
            _ if cx.has_lost_links() => {}
            Peer::Probe { .. }
            | Peer::Welcome(_)
            | Peer::Hello(_)
            | Peer::Echo(_)
            | Peer::Beacon(_)
            | Peer::WantHandOver { .. }
            | Peer::HandOver(_)
            | Peer::WantEntries { .. }
            | Peer::Entries(_) => lifecycle.on_peer(cx, table, resolver, epochs, peer, message),
            Peer::WantPage { tag, query, full } => syncer.on_want_page(cx, peer, tag, query, full),
            Peer::Batch(_) => unreachable!("batches are taken out of the inbox first"),
            Peer::Show { stamp, quorum } => agreement.on_show(cx, table, peer, stamp, quorum),
            Peer::Fetch { stamp, with_part } => {
                resolve::on_fetch(cx, table, peer, stamp, with_part)
            }
            Peer::Outcome { header, outcome } => {
                resolver.on_outcome(cx, table, peer, &header, outcome)
            }
            Peer::Part { header, part } => resolver.on_part(cx, table, &header, part),
            Peer::Report(signed) => epochs.on_report(cx, table, peer, signed),
            Peer::Seal(seal) => drop(epochs.offer_seal(cx, table, seal)),
            Peer::List { epoch, after } => epoch::on_list(cx, table, peer, epoch, after),
            Peer::Listing { epoch, committed, more } => {
                epochs.on_listing(cx, table, resolver, peer, (epoch, more), committed);
            }
            Peer::Page { tag, digest, page } => syncer.on_page(cx, peer, tag, Some(digest), page),
            Peer::NoPage { tag } => syncer.on_page(cx, peer, tag, None, None),
        }
    }
}
