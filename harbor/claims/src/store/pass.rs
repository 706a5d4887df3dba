//! A pass of the [upgrade](crate::upgrade), and how code that relies on one refuses until it has run.

use std::collections::BTreeSet;
use std::time::SystemTime;

use futures::future::BoxFuture;
use ledgerline_client::{Charter, Client, IDEMPOTENCY_TABLE, Key, Level, Options, Transaction};
use parking_lot::Mutex;

use super::notes::keys_noted_since;
use super::origin;
use super::sealed::Renewed;
use crate::model::days::{DAY, micros};
use crate::{Claim, ClaimId, Day, Error, Record, Stage};

/// One walk through a member's claims.
pub(crate) struct Pass {
    /// Its progress is stored under this, so it never changes.
    pub name: &'static str,
    /// That of the members who run it.
    pub role: &'static str,
    /// Claims that were stored at this level or a later one do not need it, unless they have been reloaded.
    pub needless_from: Level,
    /// Deals with one version of a claim, and gives what a person should know of it. It must be safe to repeat.
    pub visit: for<'a> fn(&'a Visit<'a>) -> Visiting<'a>,
}

type Visiting<'a> = BoxFuture<'a, Result<Option<String>, Error>>;

/// What a pass is given for each version of a claim. Those are in no order, and many are visited at once.
pub(crate) struct Visit<'a> {
    pub client: &'a Client,
    pub options: &'a Options,
    /// It has all that was saved before the pass began.
    pub sealed: &'a Renewed,
    /// As it is stored.
    pub id: ClaimId,
    /// It may have moved on since.
    pub stage: Stage,
}

impl Visit<'_> {
    pub async fn transact<T: Send, Work: Future<Output = Result<T, Error>> + Send>(
        &self,
        work: impl Fn(Transaction) -> Work + Send + Sync,
    ) -> Result<T, Error> {
        Ok(self.client.transact_with(self.options.clone(), work).await?.value)
    }
}

impl Pass {
    /// Refuses, if the member may have claims that this has yet to visit. In a new consortium that reads nothing.
    /// In any other it reads one record, once for the process.
    pub async fn require(&self, transaction: &Transaction) -> Result<(), Error> {
        static DONE: Mutex<BTreeSet<([u8; 16], Key)>> = Mutex::new(BTreeSet::new());

        let client = transaction.client();
        if !self.is_due(client) {
            return Ok(());
        }
        let mark = (client.charter().consortium().0, self.key(client, "done"));
        if !DONE.lock().contains(&mark) {
            transaction.get_aside(mark.1.clone()).await?.ok_or(Error::NotUpgraded)?;
            DONE.lock().insert(mark);
        }
        Ok(())
    }

    /// The same outside any transaction.
    pub async fn require_ahead(&self, client: &Client, options: Options) -> Result<(), Error> {
        client.learn_charter(options.timeout).await?;
        if self.is_due(client) {
            let work = |it: Transaction| async move { it.get(self.key(client, "done")).await };
            client.transact_with(options, work).await?.value.ok_or(Error::NotUpgraded)?;
        }
        Ok(())
    }

    fn is_due(&self, client: &Client) -> bool {
        let charter = client.charter().at(client.now());
        let (start, me) = (begins_anew(charter), client.name());
        let is_older =
            |it: &&Charter| it.level() < self.needless_from || micros(it.begins().date()) < start;
        // At level 1 every write is refused, with what is to be done first.
        client.role() == Some(self.role)
            && !charter.level().is_first()
            && charter.chain().filter(is_older).any(|it| {
                it.member_named(me).is_some()
                    && it.terms().tables.iter().any(|table| table.name() == Claim::NAME)
            })
    }

    /// These records hold only times, so they need no keyring.
    pub fn key(&self, client: &Client, record: impl std::fmt::Display) -> Key {
        let (me, start) = (client.name(), begins_anew(client.charter().at(client.now())));
        format!("{IDEMPOTENCY_TABLE}/{me}/upgrade-{}-{start}-{record}", self.name).into()
    }
}

/// When the consortium was loaded, or got the table for its claims' keys, in microseconds. What a pass did before then
/// is not enough.
fn begins_anew(charter: &Charter) -> u64 {
    micros(keys_noted_since(charter).into_iter().fold(origin::loaded_before(charter), Ord::max))
}

/// The first day of care whose every claim and ruling has left its keys, if this release's have `since` then. An earlier
/// release leaves fewer, and only level 3 stops its programs: until then a member may keep one, or go back to one.
pub(crate) fn first_keyed_day(charter: &Charter, since: SystemTime) -> Day {
    let Some(raised) = charter.chain().take_while(|it| it.level() >= Level::THIRD).last() else {
        return Day::LAST;
    };
    let since = since.max(raised.begins().date());
    match charter.chain().any(|it| it.begins().date() < since) {
        true => unbilled_at(since),
        false => Day::FIRST,
    }
}

/// The first day whose care cannot have been billed by this time.
pub(crate) fn unbilled_at(time: SystemTime) -> Day {
    Day::of(time + DAY).next()
}
