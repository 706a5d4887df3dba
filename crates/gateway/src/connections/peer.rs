//! What a connection's caller has shown, which decides what the connection may hold.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use tokio::sync::watch;

use crate::Problem;
use crate::pool::{Pool, Share, Subject};

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Stranger,
    /// By the token of the last request that was let in.
    Known {
        expires: Option<SystemTime>,
    },
}

/// The other end of a request's connection.
#[derive(Clone)]
pub(crate) struct Peer {
    pub address: SocketAddr,
    standing: watch::Sender<Standing>,
    /// Of the request that is being served. HTTP/1 has one at a time.
    is_admitted: Arc<AtomicBool>,
    /// Of the connections that callers with tokens may keep.
    share: Arc<OnceLock<Share>>,
}

impl Peer {
    pub(super) fn new(address: SocketAddr) -> Peer {
        let standing = watch::Sender::new(Standing::Stranger);
        Peer { address, standing, is_admitted: Arc::default(), share: Arc::default() }
    }

    pub(super) fn begin_request(&self) {
        self.is_admitted.store(false, Ordering::Relaxed);
    }

    /// Counts the connection among those of `subject`, unless it is someone's already.
    pub fn count_in(&self, connections: &Pool, subject: &Subject) -> Result<(), Problem> {
        if self.share.get().is_none() {
            let _ = self.share.set(connections.take(subject, 1)?);
        }
        Ok(())
    }

    /// Whose it is counted as.
    pub(super) fn subject(&self) -> Subject {
        self.share.get().and_then(|share| share.subject().clone())
    }

    /// The request has shown a valid token, with the scope that it needs.
    pub fn admit(&self, expires: Option<SystemTime>) {
        self.is_admitted.store(true, Ordering::Relaxed);
        let known = Standing::Known { expires };
        self.standing.send_if_modified(|standing| std::mem::replace(standing, known) != known);
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted.load(Ordering::Relaxed)
    }

    pub(super) fn is_stranger(&self) -> bool {
        *self.standing.borrow() == Standing::Stranger
    }

    /// Until its token expires. It is all the time there is if none does.
    pub fn time_left(&self) -> Duration {
        let Standing::Known { expires: Some(expires) } = *self.standing.borrow() else {
            return Duration::MAX;
        };
        expires.duration_since(SystemTime::now()).unwrap_or_default()
    }

    pub async fn expiry(&self) {
        let mut standing = self.standing.subscribe();
        while !self.time_left().is_zero() {
            let _ = tokio::time::timeout(self.time_left(), standing.changed()).await;
        }
    }
}
