//! A pass of the [upgrade](crate::upgrade), and how code that relies on one refuses until it has run.

use std::collections::BTreeSet;
use std::time::SystemTime;

use futures::future::BoxFuture;
use ledgerline_client::{Charter, Client, IDEMPOTENCY_TABLE, Key, Level, Options, Transaction};
use parking_lot::Mutex;

use super::origin;
use super::sealed::Renewed;
use crate::model::days::micros;
use crate::{Claim, ClaimId, Error, Record, Stage};

/// One walk through a member's claims.
pub(crate) struct Pass {
    /// Its progress is stored under this, so it never changes.
    pub name: &'static str,
    /// That of the members who run it.
    pub role: &'static str,
    /// Claims that were stored at this level or a later one do not need it, unless they have been reloaded.
    pub needless_from: Level,
    /// When a charter last made it due again, besides by a reload. What it did before then is not enough.
    pub anew_since: fn(&Charter) -> Option<SystemTime>,
    /// Whether it is also due again once the member has given up a secret of its digests, by which its records are found.
    pub needs_secrets: bool,
    /// Whether each run visits every claim, and not only those that have changed since the last.
    pub is_whole: bool,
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
        self.is_done(transaction).await?.then_some(()).ok_or(Error::NotUpgraded)
    }

    /// Whether it has visited all that it must.
    pub async fn is_done(&self, transaction: &Transaction) -> Result<bool, Error> {
        static DONE: Mutex<BTreeSet<([u8; 16], Key)>> = Mutex::new(BTreeSet::new());

        let client = transaction.client();
        let charter = client.charter().at(client.now());
        if !self.is_due(client, charter) {
            return Ok(true);
        }
        let mark = (charter.consortium().0, self.key(client, charter, "done"));
        if !DONE.lock().contains(&mark) {
            if transaction.get_aside(mark.1.clone()).await?.is_none() {
                return Ok(false);
            }
            DONE.lock().insert(mark);
        }
        Ok(true)
    }

    /// The same outside any transaction.
    pub async fn require_ahead(&self, client: &Client, options: Options) -> Result<(), Error> {
        client.learn_charter(options.timeout).await?;
        let charter = client.charter().at(client.now());
        if self.is_due(client, charter) {
            let work =
                |it: Transaction| async move { it.get(self.key(client, charter, "done")).await };
            client.transact_with(options, work).await?.value.ok_or(Error::NotUpgraded)?;
        }
        Ok(())
    }

    fn is_due(&self, client: &Client, charter: &Charter) -> bool {
        let (start, me) = (self.start(client, charter), client.name());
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
    pub fn key(&self, client: &Client, charter: &Charter, record: impl std::fmt::Display) -> Key {
        let (me, start) = (client.name(), self.start(client, charter));
        format!("{IDEMPOTENCY_TABLE}/{me}/upgrade-{}-{start}-{record}", self.name).into()
    }

    /// When it last became due, in microseconds.
    fn start(&self, client: &Client, charter: &Charter) -> u64 {
        let given_up = self.needs_secrets.then(|| client.vault().remembers_since());
        let all = (self.anew_since)(charter).into_iter().chain(given_up);
        micros(all.fold(origin::loaded_before(charter), Ord::max))
    }
}

/// Since when every ruling has left its keys and denied care that is still to come, if every one does. The programs that
/// did neither know no level 3.
pub(crate) fn rulings_checked_since(charter: &Charter) -> Option<SystemTime> {
    Some(origin::ruled_anew_since(charter)?.max(raised_to(charter, Level::THIRD)?))
}

/// Since when a charter has been at this `level` or above, if it is. The programs that know no such level have been shut
/// out since.
pub(crate) fn raised_to(charter: &Charter, level: Level) -> Option<SystemTime> {
    Some(charter.chain().take_while(|it| it.level() >= level).last()?.begins().date())
}
