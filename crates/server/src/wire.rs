//! Where a replica's messages come from, and where they go.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant, SystemTime};

use ledgerline_protocol::{Address, Charter, Message, ReplicaId, Timestamp};
use ledgerline_transport::{Endpoint, Event, TransportError};

use crate::Config;
use crate::listening::Listening;

/// One lane of a replica's sockets, or what a measurement puts in their place. [`Endpoint`] says what each method must do.
pub trait Wire: Send {
    fn poll(&mut self, timeout: Duration, events: &mut Vec<Event>) -> Result<(), TransportError>;

    fn read_on(&mut self, events: &mut Vec<Event>) -> Result<(), TransportError>;

    /// One whose polls never wait needs none.
    fn waker(&self) -> Waker {
        Waker::noop().clone()
    }

    /// Sends and flushes. It is called between any two reads, once what the first gave has been handed on.
    fn send(&mut self, messages: &[(Address, Message)]);

    fn govern(
        &mut self,
        _chain: &Arc<Charter>,
        _now: Timestamp,
        _seats: &Arc<Charter>,
        _events: &mut Vec<Event>,
    ) -> Result<(), TransportError> {
        Ok(())
    }

    /// Whether a poll has work that no socket will announce.
    fn is_behind(&self) -> bool {
        false
    }

    /// Whether we listen where others dial us, as far as we can tell.
    fn is_reachable(&self) -> bool {
        true
    }
}

pub(crate) struct Sockets {
    pub endpoint: Endpoint,
    pub listening: Option<Listening>,
}

impl Sockets {
    pub fn listen(config: &Config, me: ReplicaId) -> Result<Sockets, TransportError> {
        let mut endpoint = Endpoint::new(config.charter.clone(), &config.key)?;
        let listening = Listening::begin(&mut endpoint, config, me, SystemTime::now().into())?;
        Ok(Sockets { endpoint, listening })
    }

    /// The front, and then so many `lanes` for members.
    pub fn divide(mut self, lanes: usize) -> Result<Vec<Box<dyn Wire>>, TransportError> {
        let others = self.endpoint.divide(lanes)?;
        let others = others.into_iter().map(|endpoint| Sockets { endpoint, listening: None });
        Ok([self].into_iter().chain(others).map(|it| Box::new(it) as _).collect())
    }
}

impl Wire for Sockets {
    fn poll(&mut self, timeout: Duration, events: &mut Vec<Event>) -> Result<(), TransportError> {
        Ok(self.endpoint.poll(Some(timeout), events)?)
    }

    fn read_on(&mut self, events: &mut Vec<Event>) -> Result<(), TransportError> {
        Ok(self.endpoint.read_on(events)?)
    }

    fn waker(&self) -> Waker {
        self.endpoint.waker()
    }

    fn send(&mut self, messages: &[(Address, Message)]) {
        messages.iter().for_each(|(to, message)| self.endpoint.send(*to, message));
        self.endpoint.flush();
    }

    fn govern(
        &mut self,
        chain: &Arc<Charter>,
        now: Timestamp,
        seats: &Arc<Charter>,
        events: &mut Vec<Event>,
    ) -> Result<(), TransportError> {
        self.listening.iter_mut().for_each(|it| it.follow(&mut self.endpoint, chain, now));
        self.endpoint.govern(chain, now, seats, events)
    }

    fn is_behind(&self) -> bool {
        self.endpoint.next_wake().is_some_and(|wake| wake <= Instant::now())
    }

    fn is_reachable(&self) -> bool {
        self.listening.as_ref().is_none_or(Listening::is_reachable)
    }
}
