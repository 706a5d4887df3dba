//! The replica, and its tick.

mod dispatch;
mod heartbeat;
mod load;
mod replay;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_protocol::quorum::REPLICAS;
use ledgerline_protocol::{
    Address, Charter, Epoch, Health, Level, Message, Phase, Reply, Timestamp,
};

use crate::admit::Scheduler;
use crate::agree::{Agreement, equivocation};
use crate::context::{Arrival, Context, Finding, Inbox, Screen, Spare};
use crate::epoch::{self, Epochs};
use crate::io::{Contention, Done, Effects, Event, Events, Job, Store, StoreError, WalRecord};
use crate::lifecycle::{Freezer, Lifecycle, Revival};
use crate::read::{Deriver, Disclosure, Reads};
use crate::resolve::{self, Resolver};
use crate::state::DiskUse;
use crate::sync::Syncer;
use crate::table::Table;
use crate::vote::{self, Voter};
pub use replay::Recovery;

/// Is told the name of each stage of a step as that ends. A name may come more than once.
pub type Laps = Box<dyn FnMut(&'static str) + Send>;

/// One replica of one shard. See the [crate] for how to drive it.
pub struct Replica<S> {
    inbox: Inbox,
    messages: Scheduler<Arrival>,
    /// The versions of the charter that admitted the members, and the replicas, whose messages wait there.
    admitted_by: [u32; 2],
    /// By the stopwatch.
    last_tick_ended: Duration,
    laps: Option<Laps>,
    load: load::LoadMeter,
    next_beat: Timestamp,
    freezer: Freezer,
    lifecycle: Lifecycle,
    syncer: Syncer,
    epochs: Epochs,
    reads: Reads,
    deriver: Deriver,
    resolver: Resolver,
    agreement: Agreement,
    voter: Voter,
    table: Table,
    cx: Context<S>,
}

/// Whether a stage has been woken since it last ran.
fn has_work(cx: &Context, table: &Table) -> bool {
    table.has_woken() || table.to_vote.first().is_some_and(|first| first.ts <= cx.clock)
}

fn lap(laps: &mut Option<Laps>, stage: &'static str) {
    if let Some(laps) = laps {
        laps(stage);
    }
}

impl<S: Store> Replica<S> {
    fn new(cx: Context<S>, seed: u64) -> Replica<S> {
        Replica {
            inbox: Inbox::default(),
            messages: Scheduler::default(),
            admitted_by: [0; 2],
            last_tick_ended: Duration::ZERO,
            laps: None,
            load: load::LoadMeter::default(),
            next_beat: Timestamp::default(),
            freezer: Freezer::default(),
            lifecycle: Lifecycle::default(),
            syncer: Syncer::new(seed),
            epochs: Epochs::default(),
            reads: Reads::default(),
            deriver: Deriver::default(),
            resolver: Resolver::new(cx.charter.clone(), seed),
            agreement: Agreement::default(),
            voter: Voter::default(),
            table: Table::default(),
            cx,
        }
    }

    /// Queues a message for the next [`step`](Self::step).
    pub fn receive(&mut self, from: Address, message: Message) {
        self.inbox.push(from, message);
    }

    /// Gives the next [`step`](Self::step) the result of a job. One from another start is ignored.
    pub fn receive_done(&mut self, done: Done) {
        done.deliver();
        self.cx.wake_by(self.cx.now);
    }

    /// The jobs that have been begun since the last call.
    pub fn take_jobs(&mut self) -> Vec<Job> {
        self.cx.jobs.take()
    }

    /// Checks messages as this replica would, under the chain of charters that it has now. Each thread needs one.
    pub fn screen(&self) -> Screen {
        self.cx.screen()
    }

    /// Empties an `inbox` into the next [`step`](Self::step), which is spared the checks that our
    /// [`screen`](Self::screen) has made of it.
    pub fn receive_all(&mut self, inbox: &mut Inbox) {
        self.cx.screened_verifications += std::mem::take(&mut inbox.verifications);
        self.inbox.append(inbox);
    }

    /// Says how long the driver's `intake` threads work from read to read, and how long it has been `idle` since the
    /// last step. Members' queue delays follow from those.
    pub fn note_driver_times(&mut self, intake: Duration, idle: Duration) {
        (self.cx.policy.delays.intake, self.cx.policy.delays.idle) = (intake, idle);
    }

    /// Says which reads are worth a [`Job`], from now on.
    pub fn spare(&mut self, spare: Spare) {
        self.cx.readers.spare = spare;
    }

    /// Does all that is due. After an error the replica must not be used again.
    pub fn step(&mut self, now: Timestamp) -> Result<Effects, StoreError> {
        lap(&mut self.laps, "driver");
        let seats = self.seats().version();
        self.cx.begin_tick(now);
        self.cx.ledger.measure_room(&self.cx.charter);
        let messages = self.inbox.len();
        let began = self.cx.meter.read_stopwatch();
        self.messages.make_up_for(began.saturating_sub(self.last_tick_ended));
        self.cx.policy.delays.note_senders(self.inbox.senders(), self.cx.now);
        self.cx.collect_errands();
        self.handle_inbox();
        self.freezer.spread(&mut self.cx);
        self.beat();
        lap(&mut self.laps, "upkeep");
        self.work(messages)?;
        self.collect_findings();
        lap(&mut self.laps, "upkeep");
        // Last, when the writes that these reads waited for are fully applied, and those that came
        // with these checks have their votes.
        self.reads.answer_checks(&mut self.cx, &mut self.table);
        lap(&mut self.laps, "late reads");
        if vote::resume_adds(&mut self.cx, &mut self.table) || self.table.has_woken() {
            self.settle();
        }
        self.reads.answer_released(&mut self.cx, &mut self.table);
        self.cx.deal_errands();
        lap(&mut self.laps, "late reads");
        self.agreement.flush(&mut self.cx, &mut self.table);
        self.guard_statements();
        lap(&mut self.laps, "agreeing");
        // An old key leaves for good once it is turned away, so the seal of its time must outlast a power cut.
        if self.seats().version() != seats {
            self.cx.effects.sync_log();
        }
        self.last_tick_ended = self.cx.meter.read_stopwatch();
        let took = self.last_tick_ended.saturating_sub(began);
        self.report_delays(took);
        self.load.note_step(took, self.cx.events.count(Event::PartArrived), self.cx.now);
        self.end_tick()
    }

    /// The order matters. Each group acts on all that the groups before it have brought about.
    fn work(&mut self, messages: usize) -> Result<(), StoreError> {
        // Verdicts and outcomes, which release locks.
        self.agreement.step(&mut self.cx, &mut self.table);
        lap(&mut self.laps, "agreeing");
        self.resolver.step(&mut self.cx, &mut self.table);
        self.serve_backlogs();
        self.fire_timers();
        self.step_finishers();
        lap(&mut self.laps, "resolving");
        // Links arrive just above. Nothing that is signed under a longer chain than ours has counted so far.
        self.cx.levels.require(self.cx.charter.level())?;

        // What may be voted on: which epochs are open, what the store holds, which charter governs.
        let Replica { cx, table, resolver, epochs, syncer, lifecycle, .. } = self;
        lifecycle.follow_seats(cx);
        epochs.close_due(cx, table);
        if epochs.apply_for(cx, table, messages) {
            syncer.cancel_catch_up(cx);
        }
        if lifecycle.has_probed() {
            syncer.catch_up(cx, table, epochs);
        }
        lifecycle.step(cx, table, resolver, epochs);
        lifecycle.prove_change(cx, table, resolver);
        lap(&mut self.laps, "applying epochs");

        self.settle();

        // What has to wait until all else is settled.
        let Replica { cx, table, epochs, syncer, .. } = self;
        epochs.announce_changes(cx);
        epochs.report(cx, table);
        lap(&mut self.laps, "reporting epochs");
        // No one waits for the tick of a start, which may take in more than a batch.
        while table.spill(cx) && cx.is_starting() {}
        if !cx.is_starting() {
            syncer.scrub(cx);
            syncer.sweep(cx);
        }
        self.deriver.step(cx);
        Ok(())
    }

    /// Votes, agrees and resolves. An outcome lets the next part in its keys' queues have its vote, so this
    /// goes round once more. A vote may raise a doubt, and the next tick begins by taking requests.
    fn settle(&mut self) {
        let Replica { cx, table, voter, agreement, resolver, laps, .. } = self;
        for _ in 0..2 {
            voter.step(cx, table);
            lap(laps, "voting");
            agreement.step(cx, table);
            lap(laps, "agreeing");
            resolver.step(cx, table);
            lap(laps, "resolving");
            if !has_work(cx, table) {
                break;
            }
        }
        self.lifecycle.review_doubt(&mut self.cx, &mut self.table);
    }

    fn fire_timers(&mut self) {
        while let Some((stamp, timer)) = self.cx.timers.pop_due(self.cx.now) {
            self.resolver.on_timer(&mut self.cx, &mut self.table, stamp, timer);
        }
    }

    fn step_finishers(&mut self) {
        if let Some(proof) = self.resolver.step_finishers(&mut self.cx, &mut self.table) {
            self.lifecycle.on_change_proved(&self.cx, &mut self.resolver, proof);
        }
        self.lifecycle.adopt_charter(&mut self.cx, &self.resolver, &mut self.epochs);
    }

    fn collect_findings(&mut self) {
        let Replica { cx, epochs, syncer, .. } = self;
        for finding in cx.take_findings() {
            match finding {
                Finding::Page(order, cut) => syncer.deliver_page(cx, order, cut),
                Finding::Receipts { from, tag, query, read } => {
                    epochs.receipts.on_read(cx, from, tag, &query, read)
                }
                Finding::Reply(to, reply) => cx.effects.reply(to, reply),
                Finding::Strays(strays) => syncer.on_strays(cx, strays),
                Finding::Derived(derived) => self.deriver.on_derived(cx, derived),
                Finding::Ids(epoch, ids) => epochs.on_recalled(cx, epoch, ids),
                Finding::Header { from, tag, header, put } => {
                    epoch::send_header(cx, from, tag, header, put)
                }
            }
        }
    }

    fn report_delays(&mut self, took: Duration) {
        let Context { policy, effects, charter, now, clock, .. } = &mut self.cx;
        policy.report_delays(took, (*now, *clock), |to, delay| {
            if charter.level_at(*now) >= Level::THIRD {
                effects.reply(to, Reply::queue_delay(delay));
            }
        });
    }

    /// Drops what may not be signed.
    fn guard_statements(&mut self) {
        let Context { effects, gate, charter, clock, events, .. } = &mut self.cx;
        if effects.withhold_unless(|statement| gate.may_sign(statement, charter, *clock)) {
            events.note(Event::SignatureWithheld);
        }
    }

    /// The one way out for all that a tick has produced.
    fn end_tick(&mut self) -> Result<Effects, StoreError> {
        let cx = &mut self.cx;
        cx.ledger.check()?;
        cx.inform_screens();
        let mut effects = std::mem::take(&mut cx.effects);
        if let Some(hard_state) = cx.gate.take_unlogged() {
            // The store is never past `sealed`, so the newest copy is never pruned.
            effects.log(hard_state.sealed + 1, WalRecord::HardState(Box::new(hard_state)));
        }
        effects.prune_log(cx.ledger.store().durable());
        effects.sign_as(cx.viewpoint(), cx.mac_keys.clone());
        Ok(effects)
    }

    /// When to [`step`](Self::step) again if nothing arrives. It may be in the past.
    pub fn next_wake(&self) -> Timestamp {
        let wake = self.cx.wake().min(self.resolver.finishers_wake()).min(self.cx.timers.next());
        let wake = wake.min(self.cx.policy.backlogs_wake(self.cx.now, self.cx.clock));
        let is_busy = !self.inbox.is_empty() || self.cx.readers.has_reports();
        if is_busy || has_work(&self.cx, &self.table) { self.cx.now } else { wake }
    }

    pub fn health(&self) -> Health {
        let cx = &self.cx;
        let event = |event: &Event| (event.name().to_owned(), cx.events.count(*event));
        Health {
            phase: cx.phase(),
            ready: cx.is_ready(),
            clock: cx.now,
            charter: cx.charter.version(),
            levels: cx.levels,
            closed: cx.closed(),
            applied: cx.ledger.applied(),
            fence: cx.gate.hard_state().fence,
            transactions: self.table.len() as u64,
            undecided: self.table.unsettled().len() as u64,
            stranded: resolve::stranded(cx, &self.table),
            verifications: cx.verifier.verifications() + cx.screened_verifications,
            peer_starts: self.lifecycle.peer_starts(),
            events: Event::ALL.iter().map(event).collect(),
            contradictions: equivocation::kept(cx),
        }
    }

    /// Only for its operator: it shows how much business each member does.
    pub fn disk_use(&self) -> DiskUse {
        self.cx.ledger.room.disk_use()
    }

    /// Only for its operator: what has waited or lost since the last call. Before the first, nothing is counted.
    pub fn take_contention(&mut self) -> Contention {
        self.cx.contention.replace(Contention::default()).unwrap_or_default()
    }

    /// Whether peers have given every page that a [damaged store](Recovery::keeps_damaged_files) may hold. It finds
    /// that out only once it lacks the room to copy them.
    pub fn can_be_refilled(&self) -> bool {
        self.syncer.has_rehearsed()
    }

    /// Whether a child's seed is of no more use, even if we lost our disk: every peer has as much, or the history that
    /// follows it is gone. Or whether its room is needed.
    pub fn can_spare_seed(&self) -> bool {
        let (cx, first) = (&self.cx, self.cx.charter.first_epoch(self.cx.me.shard));
        cx.ledger.store().durable() >= Some(first)
            && (cx.peers.applied_by(REPLICAS - 1) >= Some(first - 1)
                || cx.ledger.metadata().oldest > first
                || self.disk_use().room_bytes == 0)
    }

    /// A child's driver starts it again on any seed of a later epoch than this.
    pub fn applied(&self) -> Epoch {
        self.cx.ledger.applied()
    }

    pub fn phase(&self) -> Phase {
        self.cx.phase()
    }

    /// What has become of the mark that it was [started with](Recovery::revive), if any.
    pub fn revival(&self) -> Option<&Revival> {
        self.lifecycle.revival()
    }

    /// The latest time that a majority of its peers have shown.
    pub fn peers_time(&self) -> Option<Timestamp> {
        self.cx.peers.time()
    }

    /// The time before which it takes no new transaction, because its clock has been past that.
    pub fn closed_until(&self) -> Timestamp {
        self.cx.open_from()
    }

    /// The chain of charters. When a [`step`](Self::step) has made it longer, the driver must store
    /// it durably before it acts on that step's effects, and give it to every later start.
    pub fn charter(&self) -> &Arc<Charter> {
        &self.cx.charter
    }

    /// The version of the charter whose replicas we are to be connected with. It goes for other
    /// shards' seats too, since we need their old keys only for what we have yet to seal. The driver
    /// must follow a change only once it has persisted the effects of the step that made it.
    pub fn seats(&self) -> &Arc<Charter> {
        self.lifecycle.seats(&self.cx)
    }

    /// Whether our seat is another key's by now. We then stay only to settle our own time, and must
    /// not be counted on for anything that our successor might do unknown to us.
    pub fn is_retired(&self) -> bool {
        self.cx.is_retired()
    }

    /// The reads that were answered since the last call. None are kept until the first, so a driver
    /// that wants them calls this before its first step, and after each.
    pub fn take_disclosures(&mut self) -> Vec<Disclosure> {
        self.reads.take_disclosures()
    }

    pub fn events(&self) -> &Events {
        &self.cx.events
    }

    pub fn store(&self) -> &S {
        self.cx.ledger.store()
    }

    pub fn into_store(self) -> S {
        self.cx.ledger.into_store()
    }
}
