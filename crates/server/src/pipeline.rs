//! The way of a batch, from the sockets to the log and back.
//!
//! ```text
//!             beat 1      beat 2      beat 3      beat 4
//! network     read A      read B      read C      write A, read D     TLS, frames, hashes and rule 1
//! voter                   step A      step B      step C              the state machine
//! log                                 commit A    commit B            encoding, the sync, MACs, the signature
//! ```
//!
//! The stages run side by side like this while the replica is busy and the machine has processors to
//! spare. Otherwise one thread takes each batch through all three, and the other two sleep. A beat
//! ends when all three stages have, so nothing queues between them, and batches grow with the load.

use std::io;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Signer, Timestamp};
use ledgerline_replica::{Effects, Screen, Screened};
use ledgerline_storage::VoteLog;
use rayon_core::{ThreadPool, ThreadPoolBuilder};

use crate::network::{Messages, Network};
use crate::{Intercept, ServerError};

pub(crate) struct Pipeline {
    log: LogStage,
    /// The batch that was stepped in the last beat, and is to be committed in the next.
    stepped: Option<Effects>,
    network_thread: ThreadPool,
    log_thread: ThreadPool,
}

struct LogStage {
    log: VoteLog,
    signer: Signer,
    /// How long the last sync took, until someone asks.
    sync: Option<Duration>,
}

impl LogStage {
    fn commit(&mut self, effects: Option<Effects>) -> Result<Messages, ServerError> {
        let Some(effects) = effects else { return Ok(Messages::new()) };
        let began = effects.will_sync().then(Instant::now);
        let durable = effects.persist(&mut self.log).map_err(ServerError::Log)?;
        self.sync = began.map(|began| began.elapsed());
        Ok(durable.sign(&self.signer))
    }
}

fn thread(name: &'static str) -> Result<ThreadPool, ServerError> {
    let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(move |_| name.into());
    builder.build().map_err(|error| ServerError::Thread(io::Error::other(error)))
}

impl Pipeline {
    pub fn new(log: VoteLog, signer: Signer) -> Result<Pipeline, ServerError> {
        let (network_thread, log_thread) = (thread("network")?, thread("log")?);
        let log = LogStage { log, signer, sync: None };
        Ok(Pipeline { log, stepped: None, network_thread, log_thread })
    }

    /// Whether the last beat has read the next batch already.
    pub fn is_running(&self) -> bool {
        self.stepped.is_some()
    }

    pub fn take_sync_time(&mut self) -> Option<Duration> {
        self.log.sync.take()
    }

    /// Takes one batch through the rest of the way, on this thread.
    pub fn in_turn(
        &mut self,
        network: &mut Network<impl Intercept>,
        now: Timestamp,
        step: impl FnOnce() -> Result<Effects, ServerError>,
    ) -> Result<(), ServerError> {
        self.drain(network, now)?;
        self.stepped = Some(step()?);
        self.drain(network, now)
    }

    /// Steps one batch on this thread, while the last is committed and the next is read. Returns what
    /// `screen` found in that one.
    pub fn beat(
        &mut self,
        network: &mut Network<impl Intercept>,
        screen: Screen,
        now: Timestamp,
        step: impl FnOnce() -> Result<Effects, ServerError>,
    ) -> Result<Screened, ServerError> {
        let (last, exchange) = (self.stepped.take(), network.exchange(screen));
        let (mut exchanged, mut committed) = (Ok(Screened::default()), Ok(Messages::new()));
        let stepped = self.network_thread.in_place_scope(|network_thread| {
            network_thread.spawn(|_| exchanged = exchange());
            self.log_thread.in_place_scope(|log_thread| {
                log_thread.spawn(|_| committed = self.log.commit(last));
                step()
            })
        });
        let screened = exchanged?;
        // These promise nothing of their own batch, but may rest on the last, which is durable by now.
        let (mut messages, mut effects) = (committed?, stepped?);
        messages.append(&mut effects.take_immediate());
        network.send(now, messages);
        self.stepped = Some(effects);
        Ok(screened)
    }

    /// Commits and writes all that is under way.
    pub fn drain(
        &mut self,
        network: &mut Network<impl Intercept>,
        now: Timestamp,
    ) -> Result<(), ServerError> {
        if self.is_running() {
            network.flush();
            network.send(now, self.log.commit(self.stepped.take())?);
            network.flush();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use ledgerline_protocol::{Address, Charter, Message, Reply, Request};
    use ledgerline_replica::Recovery;
    use ledgerline_samples::{TS, key, mac_keys, replica, signer, terms, verifier};
    use ledgerline_storage::RocksStore;
    use ledgerline_transport::{Endpoint, Event};

    use super::*;

    /// A replica's network, and the endpoint of a member that knows where to find it.
    fn both_ends() -> (Network<()>, Endpoint) {
        let (network, address) = Network::on_any_port(replica(0, 0), &key("s0-0"));
        let mut terms = terms();
        terms.shards[0].replicas[0].address = address.to_string();
        (network, Endpoint::new(Arc::new(Charter::new(terms).unwrap()), &key("m0")).unwrap())
    }

    #[test]
    fn an_answer_is_written_while_the_next_batch_is_stepped() {
        let (me, folder) = (replica(0, 0), tempfile::tempdir().unwrap());
        let (log, _) = VoteLog::open(folder.path().join("log"), |_| ()).unwrap();
        let store = RocksStore::open(folder.path().join("store")).unwrap();
        let mac_keys = Arc::new(mac_keys(me).following(verifier().charter().clone()));
        let mut voter = Recovery::new(mac_keys, verifier(), store, 1).start(TS);
        let (mut pipeline, (mut network, mut member)) =
            (Pipeline::new(log, signer(me)).unwrap(), both_ends());

        member.send(Address::Replica(me), &Message::Request(Request::Health { tag: 7 }));
        member.flush();
        let (mut events, deadline) = (Vec::new(), Instant::now() + Duration::from_secs(60));
        let mut has_answer = || {
            assert!(Instant::now() < deadline, "it never happened");
            member.poll(Some(Duration::from_millis(1)), &mut events).unwrap();
            events
                .iter()
                .any(|it| matches!(it, Event::Message(_, Message::Reply(Reply::Health { .. }))))
        };
        let mut is_asked = false;
        while !is_asked {
            network.deliver(TS, |from, message| {
                is_asked = true;
                voter.receive(from, message);
            });
            assert!(!has_answer());
            pipeline
                .beat(&mut network, voter.screen(), TS, || Ok(voter.step(TS).unwrap()))
                .unwrap();
        }
        // This step cannot end until the answer has been written.
        let step = || {
            while !has_answer() {}
            Ok(Effects::default())
        };
        pipeline.beat(&mut network, voter.screen(), TS, step).unwrap();
    }
}
