//! Requests that a lost shard may have left no trace of.
//!
//! Where no [twin](super::twins()) need have survived, a repeat cannot be told from a new request. An export then
//! flags the member, and its unknown requests are refused until it says that it will repeat none from that time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use ledgerline_protocol::{Charter, Entry, IDEMPOTENCY_TABLE, Key};

use super::member::Member;
use super::options::Options;
use super::twins::Doubt;
use super::view::View;
use crate::error::Error;

/// The record by which a member ends its doubt. It is named for the consortium, so that it outlasts no further loss.
fn release_of(member: &str, charter: &Charter) -> Key {
    let consortium = hex::encode(charter.consortium().0);
    format!("{IDEMPOTENCY_TABLE}/{member}/settled-{consortium}").into()
}

impl Member {
    /// Fails if a request that is not known may yet be a repeat.
    pub fn rule_out_doubt(
        self: &Arc<Self>,
        deletes: bool,
        timeout: Duration,
    ) -> BoxFuture<'_, Result<(), Error>> {
        let least = Some(if deletes { Doubt::Deletes } else { Doubt::All });
        Box::pin(async move {
            let (charter, known) = (self.link.charter(), *self.doubt.lock());
            if !charter.was_loaded() || known.is_some_and(|doubt| doubt < least) {
                return Ok(());
            }
            let is_loaded = !charter.at(self.link.now()).is_loading();
            let release = release_of(self.link.name(), charter);
            let doubt = self.read_doubt(&release, timeout).await?;
            if is_loaded {
                *self.doubt.lock() = Some(doubt);
            }
            if doubt < least { Ok(()) } else { Err(Error::MayBeRepeat { release }) }
        })
    }

    async fn read_doubt(
        self: &Arc<Self>,
        release: &Key,
        timeout: Duration,
    ) -> Result<Option<Doubt>, Error> {
        let read = |view: Arc<View>| async move {
            let kinds = [Doubt::Deletes, Doubt::All];
            let flags = try_join_all(kinds.map(|it| view.entry(it.flag(self.link.name())))).await?;
            let found = kinds.into_iter().zip(flags).filter(|(_, flag)| *flag != Entry::Absent);
            let Some(doubt) = found.map(|(kind, _)| kind).max() else { return Ok(None) };
            Ok((view.entry(release.clone()).await? == Entry::Absent).then_some(doubt))
        };
        Ok(self
            .transact::<_, Error, _>(&Options { timeout, ..Options::default() }, read)
            .await?
            .value)
    }
}
