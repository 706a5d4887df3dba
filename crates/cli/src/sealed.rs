//! Reports that must show what was saved a moment ago.

use std::time::{Duration, SystemTime};

use ledgerline_client::{Client, Error, Snapshot};

const POLL: Duration = Duration::from_millis(200);

/// Waits the few seconds that it takes for all that was saved before `time` to be sealed. It fails if
/// sealing has stopped.
pub async fn snapshot_after(client: &Client, time: SystemTime) -> Result<Snapshot, Error> {
    loop {
        let snapshot = client.snapshot().await?;
        if snapshot.as_of().date() >= time {
            return Ok(snapshot);
        }
        tokio::time::sleep(POLL).await;
    }
}
