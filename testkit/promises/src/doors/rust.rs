//! The Rust library, on a runtime of its own that is destroyed with its sockets.

use std::time::Duration;

use anyhow::Result;
use ledgerline_client::{Client, Error, Start};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::sleep;

use super::{Event, Handler};
use crate::calls::{self, Made};
use crate::fleet::Home;
use crate::network::Site;
use crate::record::Change;
use crate::workload::Plan;

const IDLE: Duration = Duration::from_millis(250);

pub struct Library {
    client: Client,
    handle: Handle,
    _runtime: Doomed,
}

/// A runtime cannot simply be dropped inside another.
struct Doomed(Option<Runtime>);

impl Drop for Doomed {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Library {
    pub async fn start(home: &Home, member: u16) -> Result<Library> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (handle, home) = (runtime.handle().clone(), home.clone());
        let _runtime = Doomed(Some(runtime));
        let client = handle.spawn(async move { home.client(member, Site::Major).await }).await??;
        Ok(Library { client, handle, _runtime })
    }

    pub async fn make(&self, plan: &Plan, made: &mut Made) -> Result<()> {
        let (client, plan) = (self.client.clone(), plan.clone());
        *made = self.handle.spawn(async move { calls::make(&client, &plan).await }).await?;
        Ok(())
    }

    pub async fn follow(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        handle: Handler<'_>,
    ) -> Result<()> {
        let start = cursor.map(str::parse).transpose()?.map_or(Start::Kept, Start::After);
        let mut feed = match self.client.feed(prefix, start).await {
            Err(Error::Unavailable(_)) => return Ok(()),
            opened => opened?,
        };
        loop {
            // Both an error and a dropped future are said to lose nothing.
            let change = tokio::select! {
                next = feed.next() => match next {
                    Err(Error::Unavailable(_)) => None,
                    next => Some(next?),
                },
                () = sleep(IDLE) => None,
            };
            let change = change.map(|change| Change {
                key: change.key.to_string(),
                epoch: change.epoch.0,
                value: change.record.as_ref().map(|(_, value)| value.escape_ascii().to_string()),
                writer: change.record.map(|(stamp, _)| stamp.id.0.0),
                ..Change::default()
            });
            if handle(Event { change, cursor: feed.cursor().to_string() }).is_break() {
                return Ok(());
            }
        }
    }
}
