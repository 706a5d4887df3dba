//! Marking a moment without waiting for the replicas to say when it is.

use std::time::{Duration, Instant};

use ledgerline_protocol::Timestamp;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::client::Client;
use crate::error::{Error, Outage};
use crate::time::TIMEOUT;

const ASKED_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// When [`Client::moment`] was called. A feed can [start there](crate::Start::AsAt) later.
#[derive(Clone, Debug)]
pub struct Moment(watch::Receiver<Option<Timestamp>>);

impl PartialEq for Moment {
    fn eq(&self, other: &Moment) -> bool {
        self.0.same_channel(&other.0)
    }
}

impl Eq for Moment {}

impl Moment {
    /// No honest replica's clock was then before this.
    pub(super) async fn earliest(mut self) -> Result<Timestamp, Error> {
        let told = timeout(TIMEOUT, self.0.wait_for(Option::is_some)).await;
        told.or(Err(Outage::TimedOut))?.ok().and_then(|it| *it).ok_or(Outage::Stopped.into())
    }
}

impl Client {
    /// Returns at once, and asks the replicas for the time in the background, on the current Tokio runtime. The
    /// machine's clock measures only how long they take to answer.
    pub fn moment(&self) -> Moment {
        let (client, began, (sender, told)) = (self.clone(), Instant::now(), watch::channel(None));
        let ask = async move {
            loop {
                match client.present().await {
                    Ok(present) => return present.earliest() - began.elapsed(),
                    Err(_) => sleep(ASKED_AGAIN_AFTER).await,
                }
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                time = ask => sender.send_modify(|told| *told = Some(time)),
                () = sender.closed() => {}
            }
        });
        Moment(told)
    }
}
