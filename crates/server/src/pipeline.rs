//! The way of a batch, from the sockets to the log and back.
//!
//! ```text
//!             mailbox           hand to hand          trays
//! intake × N ---------> voter ---------------> log ----------> intake × N
//! TLS, frames, hashes,  the state machine      encoding, the   paths, MACs,
//! the screen                                   sync, signing   frames, TLS
//! ```
//!
//! While the replica has little to do, one thread takes each batch through all the stages in turn. While it is
//! busy they run [side by side](side_by_side), each at its own pace.
//!
//! Nothing piles up between them. The mailbox holds one poll's shares of each lane's reading, however long it is
//! left. The voter hands over a batch only when the log has finished the last, so the state is never
//! more than two batches ahead of the disk. A lane reads only when it has written all that the log has given
//! it, and its tray holds only so much. A slow stage thus makes batches larger, and not more.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};
use std::{mem, panic};

use ledgerline_protocol::Signer;
use ledgerline_replica::{Effects, Mail, Screen};
use ledgerline_storage::VoteLog;
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;

use crate::intake::{Batch, Closer, Intake, Mailbox, Trays};
use crate::network::Network;
use crate::timetable::Collection;
use crate::{Intercept, ServerError};

/// No disk takes longer than this for each byte, which is 20 MB a second.
const SLOWEST_BYTE: Duration = Duration::from_nanos(50);

/// The part of a write's time that its size does not explain. Less load would not shorten it, so it is no queue.
fn latency_of(took: Duration, bytes: usize) -> Duration {
    took.saturating_sub(SLOWEST_BYTE.saturating_mul(bytes.try_into().unwrap_or(u32::MAX)))
}

pub(crate) struct LogStage {
    pub log: VoteLog,
    pub signer: Signer,
    /// Where to note how long each sync takes.
    pub syncs: Option<Histogram>,
    /// That [of](latency_of) the last commit.
    pub latency: Duration,
}

impl LogStage {
    pub fn commit(&mut self, effects: Effects) -> Result<Mail, ServerError> {
        let (began, will_sync) = (Instant::now(), effects.will_sync());
        let durable = effects.persist(&mut self.log).map_err(ServerError::Log)?;
        self.latency = latency_of(began.elapsed(), self.log.take_appended_bytes());
        if let Some(syncs) = self.syncs.as_ref().filter(|_| will_sync) {
            syncs.observe(began.elapsed().as_secs_f64());
        }
        Ok(durable.into_mail(&self.signer))
    }

    fn run(
        &mut self,
        batches: Receiver<Effects>,
        mailbox: &Mutex<Mailbox>,
        trays: &Trays,
    ) -> Result<(), ServerError> {
        for effects in batches {
            // Answers to reads could leave before the sync, but would then need writes and wake-ups of their own.
            if !trays.post(self.commit(effects)?) {
                break;
            }
            mailbox.lock().disk_latency = self.latency;
        }
        Ok(())
    }
}

/// The voter's hold on the other stages.
pub(crate) struct Stages<'a> {
    mailbox: &'a Mutex<Mailbox>,
    to_log: SyncSender<Effects>,
}

impl Stages<'_> {
    /// Exchanges an empty `batch` for a full one, so that the room for messages is used again. The lanes are told
    /// when to have the `next` one ready.
    pub fn collect(&self, batch: &mut Batch, next: Collection) {
        let mut mailbox = self.mailbox.lock();
        mem::swap(batch, &mut mailbox.batch);
        batch.delay = mailbox.laps.values().copied().max().unwrap_or_default();
        batch.idle = mailbox.disk_latency;
        (mailbox.collections, mailbox.next_collection) = (mailbox.collections + 1, Some(next));
    }

    /// Waits until the log takes `effects`. If it never will, a stage has failed, and this says no.
    #[must_use]
    pub fn commit(&self, effects: Effects) -> bool {
        self.to_log.send(effects).is_ok()
    }
}

/// Gives the log and each lane a thread for as long as `vote` runs, and each lane one of the `screens`. When this
/// returns, all that it committed has been written, and all that it did not collect is the network's again.
pub(crate) fn side_by_side<T>(
    network: &mut Network<impl Intercept>,
    log: &mut LogStage,
    screens: Vec<Screen>,
    vote: impl FnOnce(Stages) -> Result<T, ServerError>,
) -> Result<T, ServerError> {
    assert_eq!(screens.len(), network.lanes.len());
    let (mailbox, trays) = (Mutex::default(), Trays::new(screens.len()));
    let ended = thread::scope(|scope| {
        let (mailbox, trays, intercept) = (&mailbox, &trays, &network.intercept);
        let ((to_log, batches), closer) = (mpsc::sync_channel(0), Closer(trays));
        let mut threads = vec![spawn(scope, "log", move || {
            let _closer = closer;
            log.run(batches, mailbox, trays)
        })?];
        for (number, (lane, screen)) in network.lanes.iter_mut().zip(screens).enumerate() {
            let intake = Intake { number, lane, screen, intercept, mailbox, trays };
            threads.push(spawn(scope, &format!("intake-{number}"), || intake.run())?);
        }
        let voted = vote(Stages { mailbox, to_log });
        threads.into_iter().map(join).fold(Ok(()), Result::and).and(voted)
    });
    trays.clear(&mut network.lanes);
    network.put_back(mailbox.into_inner().batch.messages.to_messages());
    ended
}

fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    stage: impl FnOnce() -> T + Send + 'scope,
) -> Result<ScopedJoinHandle<'scope, T>, ServerError> {
    thread::Builder::new().name(name.into()).spawn_scoped(scope, stage).map_err(ServerError::Thread)
}

fn join<T>(stage: ScopedJoinHandle<T>) -> T {
    stage.join().unwrap_or_else(|panic| panic::resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::mpsc::Sender;

    use ledgerline_protocol::{Address, Charter, Message, Reply, Request, Timestamp};
    use ledgerline_replica::{Inbox, Recovery, Replica};
    use ledgerline_samples::{TS, key, mac_keys, replica, signer, terms, verifier};
    use ledgerline_storage::RocksStore;
    use ledgerline_transport::bounds::{MESSAGE_CHARGE_BYTES, SHARE_BYTES};
    use ledgerline_transport::{Endpoint, Event};

    use super::*;
    use crate::network::Messages;
    use crate::timetable::READ_EVERY;

    const LANES: usize = 2;

    fn screens(voter: &Replica<RocksStore>) -> Vec<Screen> {
        (0..=LANES).map(|_| voter.screen()).collect()
    }

    /// A replica's network, and the endpoint of a member that knows where to find it.
    fn both_ends() -> (Network<()>, Endpoint) {
        let (network, address) = Network::on_any_port(replica(0, 0), &key("s0-0"), LANES);
        let mut terms = terms();
        terms.shards[0].replicas[0].address = address.to_string();
        (network, Endpoint::new(Arc::new(Charter::new(terms).unwrap()), &key("m0")).unwrap())
    }

    /// A replica and its stages, and a member that can ask after its health.
    struct Rig {
        voter: Replica<RocksStore>,
        log: LogStage,
        network: Network<()>,
        member: Member,
        _folder: tempfile::TempDir,
    }

    struct Member(Endpoint);

    fn rig() -> Rig {
        let (me, folder) = (replica(0, 0), tempfile::tempdir().unwrap());
        let (log, _) = VoteLog::open(folder.path().join("log"), |_| ()).unwrap();
        let store = RocksStore::open(
            folder.path().join("store"),
            ledgerline_samples::key("s0-0").row_key(),
        )
        .unwrap();
        let mac_keys = Arc::new(mac_keys(me).following(verifier().charter().clone()));
        let voter = Recovery::new(mac_keys, verifier(), store, 1).start(TS);
        let (log, (network, member)) = (
            LogStage { log, signer: signer(me), syncs: None, latency: Duration::ZERO },
            both_ends(),
        );
        Rig { voter, log, network, member: Member(member), _folder: folder }
    }

    impl Member {
        fn ask(&mut self, times: u64) {
            for tag in 0..times {
                self.0.send(Address::Replica(replica(0, 0)), &Request::Health { tag }.into());
            }
            self.0.flush();
        }

        /// Keeps its connection going until `is_done`, which is told whether an answer has come.
        fn until(&mut self, mut is_done: impl FnMut(bool) -> bool) {
            let (mut events, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(60));
            let is_answer =
                |it: &Event| matches!(it, Event::Message(_, Message::Reply(Reply::Health { .. })));
            while !is_done(events.iter().any(is_answer)) {
                assert!(Instant::now() < deadline, "it never happened");
                self.0.poll(Some(Duration::from_millis(1)), &mut events).unwrap();
            }
        }
    }

    #[test]
    fn an_answer_is_written_while_the_voter_is_at_work_on_something_else() {
        assert_is_answered(());
    }

    #[test]
    fn a_slow_disk_is_a_queue_only_as_far_as_the_size_of_the_write_explains() {
        let latency = |bytes| latency_of(Duration::from_millis(80), bytes).as_millis();
        assert_eq!([0, 100_000, 2_000_000].map(latency), [80, 75, 0]);
    }

    /// The beat is so long that only a lane which counted its rests could report as much.
    #[test]
    fn a_lane_that_rests_between_reads_reports_no_queue() {
        const BEAT: Duration = Duration::from_millis(500);
        let Rig { voter, mut log, mut network, _folder, .. } = rig();
        let delay = side_by_side(&mut network, &mut log, screens(&voter), |stages| {
            let mut batch = Batch::default();
            for _ in 0..6 {
                stages.collect(&mut batch, Collection { at: Instant::now() + BEAT, beat: BEAT });
                thread::sleep(BEAT);
            }
            Ok(batch.delay)
        });
        assert!(delay.unwrap() < BEAT * 4 / 5);
    }

    fn assert_is_answered(intercept: impl Intercept) {
        let Rig { mut voter, mut log, network, mut member, _folder } = rig();
        let mut network = network.intercepted_by(intercept);
        member.ask(1);
        let voted = side_by_side(&mut network, &mut log, screens(&voter), |stages| {
            let mut batch = Batch::default();
            member.until(|_| {
                stages.collect(&mut batch, Collection { at: Instant::now(), beat: READ_EVERY });
                !batch.messages.is_empty()
            });
            voter.receive_all(&mut batch.messages);
            assert!(stages.commit(voter.step(TS).unwrap()));
            member.until(|is_answered| is_answered);
            Ok(())
        });
        voted.unwrap();
    }

    /// Notes what the front does, and keeps it at its first write until it is let go.
    struct Watch {
        gate: Option<(Sender<()>, Receiver<()>)>,
        /// Of answers.
        writes: usize,
        /// How many there had been at each message that was read.
        writes_by_read: Sender<usize>,
    }

    impl Intercept for Watch {
        fn inbound(&mut self, _: Timestamp, _: Address, message: Message) -> Option<Message> {
            self.writes_by_read.send(self.writes).unwrap();
            Some(message)
        }

        fn outbound(&mut self, _: Timestamp, messages: Messages) -> Messages {
            if let Some((has_stopped, may_go)) = self.gate.take() {
                has_stopped.send(()).unwrap();
                may_go.recv().unwrap();
            }
            let is_answer = |it: &Message| matches!(it, Message::Reply(Reply::Health { .. }));
            self.writes += messages.iter().filter(|(_, it)| is_answer(it)).count();
            messages
        }

        fn next_wake(&self) -> Timestamp {
            Timestamp::NEVER
        }
    }

    #[test]
    fn nothing_more_is_read_until_all_answers_have_been_written() {
        const BATCHES: usize = 12;
        let peer = replica(0, 1).into();
        let Rig { mut voter, mut log, network, _folder, .. } = rig();
        let ((has_stopped, stopped), (go, may_go)) = (mpsc::channel(), mpsc::channel());
        let (writes_by_read, reads) = mpsc::channel();
        let watch = Watch { gate: Some((has_stopped, may_go)), writes: 0, writes_by_read };
        let mut network = network.intercepted_by(watch);
        network.put_back(vec![(peer, Request::Health { tag: 0 }.into())]);
        let voted = side_by_side(&mut network, &mut log, screens(&voter), |stages| {
            stopped.recv().unwrap();
            for _ in 0..=BATCHES {
                voter.receive(peer, Request::Health { tag: 0 }.into());
                assert!(stages.commit(voter.step(TS).unwrap()));
            }
            go.send(()).unwrap();
            Ok(reads.recv().unwrap())
        });
        let answers = voted.unwrap();
        assert!(answers >= BATCHES, "{answers} answers");
    }

    /// Keeps all that is sent for a while, as a distance does. The front may be the first to ask for it.
    struct Delay(Vec<(Timestamp, (Address, Message))>);

    impl Intercept for Delay {
        fn inbound(&mut self, _: Timestamp, _: Address, message: Message) -> Option<Message> {
            Some(message)
        }

        fn outbound(&mut self, now: Timestamp, messages: Messages) -> Messages {
            self.0.extend(messages.into_iter().map(|it| (now + 5 * READ_EVERY, it)));
            self.0.extract_if(.., |(due, _)| *due <= now).map(|(_, it)| it).collect()
        }

        fn next_wake(&self) -> Timestamp {
            self.0.first().map_or(Timestamp::NEVER, |(due, _)| *due)
        }
    }

    #[test]
    fn what_the_intercept_gives_one_lane_for_another_is_written() {
        assert_is_answered(Delay(Vec::new()));
    }

    #[test]
    fn the_voter_learns_that_a_lane_has_died() {
        struct Fatal;
        impl Intercept for Fatal {
            fn inbound(&mut self, _: Timestamp, _: Address, _: Message) -> Option<Message> {
                panic::resume_unwind(Box::new(Fatal))
            }

            fn outbound(&mut self, _: Timestamp, messages: Messages) -> Messages {
                messages
            }

            fn next_wake(&self) -> Timestamp {
                Timestamp::NEVER
            }
        }
        let Rig { voter, mut log, network, mut member, _folder } = rig();
        let mut network = network.intercepted_by(Fatal);
        member.ask(1);
        let ended = panic::catch_unwind(panic::AssertUnwindSafe(|| {
            side_by_side(&mut network, &mut log, screens(&voter), |stages| {
                member.until(|_| !stages.commit(Effects::default()));
                Ok(())
            })
        }));
        assert!(ended.unwrap_err().is::<Fatal>());
    }

    #[test]
    fn a_flood_fills_the_mailbox_with_one_share_and_what_was_not_collected_is_put_back() {
        const ONE_SHARE: usize = SHARE_BYTES / MESSAGE_CHARGE_BYTES;
        let Rig { voter, mut log, mut network, mut member, _folder } = rig();
        member.ask(20 * ONE_SHARE as u64);
        let voted = side_by_side(&mut network, &mut log, screens(&voter), |stages| {
            let waiting = || stages.mailbox.lock().batch.messages.len();
            member.until(|_| waiting() > ONE_SHARE / 2);
            // Time for many more reads. If it is too little, the test only proves less.
            let then = Instant::now() + 200 * READ_EVERY;
            member.until(|_| Instant::now() > then);
            Ok(waiting())
        });
        let waiting = voted.unwrap();
        assert!(waiting < 2 * ONE_SHARE, "{waiting} messages");
        let mut put_back = Inbox::default();
        network.deliver(TS, &mut put_back);
        assert_eq!(put_back.len(), waiting);
    }
}
