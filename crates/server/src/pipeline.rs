//! The way of a batch, from the sockets to the log and back.
//!
//! ```text
//!            mailbox           hand to hand        channel
//! network ------------> voter --------------> log ---------> network
//! TLS, frames, hashes,  the state machine     encoding, the sync,     frames, TLS
//! rule 1                                      MACs, the signature
//! ```
//!
//! One thread takes each batch through all the stages in turn. While the replica is busy and
//! the machine has processors to spare, they run [side by side](side_by_side) instead, each at its own pace.
//!
//! Nothing piles up between them. The mailbox holds one poll's shares of reading, however long it is
//! left. The voter hands over a batch only when the log has finished the last, so the state is never
//! more than two batches ahead of the disk. The network reads only when it has written all that the log
//! has given it. A slow stage thus makes batches larger, and not more.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};
use std::{mem, panic};

use ledgerline_protocol::Signer;
use ledgerline_replica::{Effects, Screen, Screened};
use ledgerline_storage::VoteLog;
use prometheus_client::metrics::histogram::Histogram;

use crate::clock::Clock;
use crate::network::{Messages, Network};
use crate::{Intercept, ServerError};

/// How often the network stage reads. It does not wait on the sockets, since it would be woken for each packet.
const READ_EVERY: Duration = Duration::from_millis(1);

pub(crate) struct LogStage {
    pub log: VoteLog,
    pub signer: Signer,
    /// Where to note how long each sync takes.
    pub syncs: Option<Histogram>,
}

impl LogStage {
    pub fn commit(&mut self, effects: Effects) -> Result<Messages, ServerError> {
        let began = effects.will_sync().then(Instant::now);
        let durable = effects.persist(&mut self.log).map_err(ServerError::Log)?;
        if let (Some(syncs), Some(began)) = (&self.syncs, began) {
            syncs.observe(began.elapsed().as_secs_f64());
        }
        Ok(durable.sign(&self.signer))
    }

    fn run(
        &mut self,
        batches: Receiver<Effects>,
        out: Sender<Messages>,
    ) -> Result<(), ServerError> {
        for mut effects in batches {
            // These promise nothing of their own batch, but may rest on the last, which is durable by now.
            let immediate = effects.take_immediate();
            if out.send(immediate).is_err() || out.send(self.commit(effects)?).is_err() {
                break;
            }
        }
        Ok(())
    }
}

/// What has been read and screened since the voter last looked.
#[derive(Default)]
pub(crate) struct Batch {
    pub messages: Messages,
    pub screened: Screened,
}

#[derive(Default)]
struct Mailbox(Mutex<Batch>);

impl Mailbox {
    fn lock(&self) -> MutexGuard<'_, Batch> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The voter's hold on the other two stages.
pub(crate) struct Stages<'a> {
    mailbox: &'a Mailbox,
    to_log: SyncSender<Effects>,
}

impl Stages<'_> {
    /// Exchanges an empty `batch` for a full one, so that the room for messages is used again.
    pub fn collect(&self, batch: &mut Batch) {
        mem::swap(batch, &mut self.mailbox.lock());
    }

    /// Waits until the log takes `effects`. If it never will, a stage has failed, and this says no.
    #[must_use]
    pub fn commit(&self, effects: Effects) -> bool {
        self.to_log.send(effects).is_ok()
    }
}

/// Gives the network and the log a thread each for as long as `vote` runs. When this returns, all that
/// it committed has been written, and all that it did not collect is the network's again.
pub(crate) fn side_by_side<T>(
    network: &mut Network<impl Intercept>,
    log: &mut LogStage,
    screen: Screen,
    vote: impl FnOnce(Stages) -> Result<T, ServerError>,
) -> Result<T, ServerError> {
    let mailbox = Mailbox::default();
    let ((to_log, batches), (out, outgoing)) = (mpsc::sync_channel(0), mpsc::channel());
    let ended = thread::scope(|scope| {
        let stages = Stages { mailbox: &mailbox, to_log };
        let exchanging = spawn(scope, "network", || exchange(network, screen, &mailbox, outgoing))?;
        let logging = spawn(scope, "log", || log.run(batches, out))?;
        let voted = vote(stages);
        join(logging).and(join(exchanging)).and(voted)
    });
    network.put_back(mem::take(&mut mailbox.lock().messages));
    ended
}

fn exchange(
    network: &mut Network<impl Intercept>,
    screen: Screen,
    mailbox: &Mailbox,
    outgoing: Receiver<Messages>,
) -> Result<(), ServerError> {
    let (mut clock, mut read) = (Clock::default(), Messages::new());
    loop {
        let messages = match outgoing.recv_timeout(READ_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            messages => messages.unwrap_or_default(),
        };
        let now = clock.now();
        network.send(now, messages);
        outgoing.try_iter().for_each(|messages| network.send(now, messages));
        let was_collected = mailbox.lock().messages.is_empty();
        if was_collected {
            network.wait(now, now)?
        } else {
            network.read_on()?
        }
        network.deliver(now, |from, message| read.push((from, message)));
        let screened = screen.check(read.iter().map(|(from, message)| (*from, message)));
        let mut batch = mailbox.lock();
        batch.messages.append(&mut read);
        batch.screened.join(screened);
    }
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

    use ledgerline_protocol::{Address, Charter, Message, Reply, Request, Timestamp};
    use ledgerline_replica::{Recovery, Replica};
    use ledgerline_samples::{TS, key, mac_keys, replica, signer, terms, verifier};
    use ledgerline_storage::RocksStore;
    use ledgerline_transport::bounds::{MESSAGE_CHARGE_BYTES, SHARE_BYTES};
    use ledgerline_transport::{Endpoint, Event};

    use super::*;

    /// A replica's network, and the endpoint of a member that knows where to find it.
    fn both_ends() -> (Network<()>, Endpoint) {
        let (network, address) = Network::on_any_port(replica(0, 0), &key("s0-0"));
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
        let (log, (network, member)) =
            (LogStage { log, signer: signer(me), syncs: None }, both_ends());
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
        let Rig { mut voter, mut log, mut network, mut member, _folder } = rig();
        member.ask(1);
        let voted = side_by_side(&mut network, &mut log, voter.screen(), |stages| {
            let mut batch = Batch::default();
            member.until(|_| {
                stages.collect(&mut batch);
                !batch.messages.is_empty()
            });
            batch.messages.into_iter().for_each(|(from, message)| voter.receive(from, message));
            assert!(stages.commit(voter.step(TS).unwrap()));
            member.until(|is_answered| is_answered);
            Ok(())
        });
        voted.unwrap();
    }

    /// Notes what the network stage does, and keeps it at its first write until it is let go.
    struct Watch {
        gate: Option<(Sender<()>, Receiver<()>)>,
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
            self.writes += 1;
            messages
        }

        fn next_wake(&self) -> Timestamp {
            Timestamp::NEVER
        }
    }

    #[test]
    fn nothing_more_is_read_until_all_answers_have_been_written() {
        const BATCHES: usize = 20;
        let Rig { voter, mut log, network, _folder, .. } = rig();
        let ((has_stopped, stopped), (go, may_go)) = (mpsc::channel(), mpsc::channel());
        let (writes_by_read, reads) = mpsc::channel();
        let watch = Watch { gate: Some((has_stopped, may_go)), writes: 0, writes_by_read };
        let mut network = network.intercepted_by(watch);
        network.put_back(vec![(replica(0, 1).into(), Request::Health { tag: 0 }.into())]);
        let voted = side_by_side(&mut network, &mut log, voter.screen(), |stages| {
            stopped.recv().unwrap();
            assert!((0..=BATCHES).all(|_| stages.commit(Effects::default())));
            go.send(()).unwrap();
            Ok(reads.recv().unwrap())
        });
        let writes = voted.unwrap();
        assert!(writes > BATCHES, "{writes} writes");
    }

    #[test]
    fn a_flood_fills_the_mailbox_with_one_share_and_what_was_not_collected_is_put_back() {
        const ONE_SHARE: usize = SHARE_BYTES / MESSAGE_CHARGE_BYTES;
        let Rig { voter, mut log, mut network, mut member, _folder } = rig();
        member.ask(20 * ONE_SHARE as u64);
        let voted = side_by_side(&mut network, &mut log, voter.screen(), |stages| {
            let waiting = || stages.mailbox.lock().messages.len();
            member.until(|_| waiting() > ONE_SHARE / 2);
            // Time for many more reads. If it is too little, the test only proves less.
            let then = Instant::now() + 200 * READ_EVERY;
            member.until(|_| Instant::now() > then);
            Ok(waiting())
        });
        let waiting = voted.unwrap();
        assert!(waiting < 2 * ONE_SHARE, "{waiting} messages");
        assert_eq!(network.arrived(), waiting);
    }
}
