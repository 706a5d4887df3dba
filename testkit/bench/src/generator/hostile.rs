//! A hostile client on real connections, with its member's real key.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use ledgerline_adversary::{Hostile, Misbehaviour};
use ledgerline_protocol::{Address, Charter, Message, SecretKey, Submission, Verifier};
use ledgerline_transport::{Endpoint, Event};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::clock::wall_clock;

const QUEUED_SUBMISSIONS: usize = 1_024;

const LONGEST_SLEEP: Duration = Duration::from_secs(60);

pub(super) struct HostileClient(mpsc::Sender<(Submission, Misbehaviour)>);

impl HostileClient {
    pub fn start(charter: &Arc<Charter>, key: &SecretKey, seed: u64) -> Result<HostileClient> {
        let mut endpoint = Endpoint::new(charter.clone(), key)?;
        charter.replicas().for_each(|replica| endpoint.connect(replica));
        #[expect(deprecated, reason = "an endpoint owns one descriptor for life")]
        let endpoint = AsyncFd::with_interest(endpoint, Interest::READABLE)?;
        let driver = Driver {
            endpoint,
            hostile: Hostile::new(charter.clone(), seed),
            verifier: Verifier::new(charter.clone(), rand::random()),
        };
        let (sender, submissions) = mpsc::channel(QUEUED_SUBMISSIONS);
        tokio::spawn(driver.run(submissions));
        Ok(HostileClient(sender))
    }

    pub async fn submit(&self, submission: Submission, misbehaviour: Misbehaviour) {
        let sent = self.0.send((submission, misbehaviour)).await;
        sent.expect("a hostile client that had stopped would make the attack a sham");
    }
}

struct Driver {
    endpoint: AsyncFd<Endpoint>,
    hostile: Hostile,
    verifier: Verifier,
}

impl Driver {
    async fn run(mut self, mut queue: mpsc::Receiver<(Submission, Misbehaviour)>) -> Result<()> {
        loop {
            self.step()?;
            let wake =
                Instant::now() + self.hostile.next_wake().since(wall_clock()).min(LONGEST_SLEEP);
            let wake = self.endpoint.get_ref().next_wake().map_or(wake, |at| wake.min(at.into()));
            tokio::select! {
                readable = self.endpoint.readable() => readable?.clear_ready(),
                () = tokio::time::sleep_until(wake) => {}
                next = queue.recv() => match next {
                    Some((submission, how)) => self.hostile.submit(submission, how, wall_clock()),
                    None => return Ok(()),
                },
            }
        }
    }

    fn step(&mut self) -> Result<()> {
        let (endpoint, mut events) = (self.endpoint.get_mut(), Vec::new());
        endpoint.poll(Some(Duration::ZERO), &mut events)?;
        for event in events {
            if let Event::Message(Address::Replica(from), Message::Reply(reply)) = event {
                self.hostile.receive(from, reply);
            }
        }
        for (replica, request) in self.hostile.step(wall_clock(), &mut self.verifier) {
            endpoint.send(Address::Replica(replica), &Message::Request(request));
        }
        endpoint.flush();
        Ok(())
    }
}
