//! Trying again while an error may pass.

use std::time::{Duration, Instant};

use ledgerline_client::{Error, Outage, Refusal};

const PAUSE: Duration = Duration::from_millis(200);

/// Repeats a call that is harmless to repeat, until it has a lasting answer or the time is up.
pub async fn patiently<T>(
    timeout: Duration,
    mut call: impl AsyncFnMut() -> Result<T, Error>,
) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(error) if may_pass(&error) && began.elapsed() + PAUSE < timeout => {
                tokio::time::sleep(PAUSE).await;
            }
            result => return result,
        }
    }
}

pub fn may_pass(error: &Error) -> bool {
    match error {
        Error::Unavailable(
            Outage::Stopped
            | Outage::Rejected(_)
            | Outage::TooOld(_)
            | Outage::FirstLevel
            | Outage::NoListings,
        ) => false,
        Error::Unavailable(outage) => *outage != Outage::Refused(Refusal::NotKept),
        _ => matches!(error, Error::Conflict | Error::Unknown { .. }),
    }
}
