//! Any tables of the charter, each as one SQL table.
//!
//! **Invariant: while a table's row in `ledgerline_tables` says `complete`, its SQL table holds exactly the records
//! that the member could read at that row's `as_of`.** [`place`] has the argument.

mod columns;
mod names;
mod place;
mod rights;
mod stepping;
mod wave;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Instant;

use ledgerline_client::{Client, Level, Outage, Snapshot, Timestamp};

use self::place::Place;
use self::stepping::{Kept, Stepping};
use crate::{Connection, Contents, Error, Progress, Step};

/// They move in the same steps, so once they have caught up they are all of one moment.
pub struct Tables {
    /// By name, which is the order in which their places are locked.
    tables: BTreeMap<String, Kept>,
    /// The place of the first table that the last step left with a record refused.
    refusing: Option<Place>,
}

impl Tables {
    pub fn new(names: &[String]) -> Tables {
        Tables {
            tables: names.iter().map(|name| (name.clone(), Kept::default())).collect(),
            refusing: None,
        }
    }

    /// Adds the columns that one table lacks, and says whether any did. That locks out its readers, so it is a
    /// transaction of its own.
    async fn add_fields(
        &self,
        connection: &mut Connection,
        snapshot: &Snapshot,
    ) -> Result<bool, Error> {
        let client = snapshot.client();
        let version = rights::version_of(client.charter(), snapshot.epoch());
        for name in self.tables.keys() {
            let mut place = Place::lock(connection, client, name).await?.ok_or(Error::Format)?;
            if place.can_move_to(snapshot.epoch()) {
                let layout = version.layout(name).map_err(ledgerline_client::Error::from)?;
                if !place.columns.fit(layout) {
                    place.columns.add_fields(connection, layout).await?;
                    return place.store(connection, client.charter()).await.map(|()| true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the furthest behind of their places, and whether any has moved. Together they are complete only at one
    /// moment: a listing ends at the seal where it began, and the other tables have moved on since.
    async fn advance_each(
        &mut self,
        connection: &mut Connection,
        snapshot: &Snapshot,
        batch: usize,
    ) -> Result<(Progress, bool), Error> {
        let (client, began) = (snapshot.client(), Instant::now());
        let mut all = Progress { as_of: Timestamp::NEVER, complete: true, records: 0 };
        let (mut has_moved, mut moment) = (false, None);
        self.refusing = None;
        for (name, kept) in &mut self.tables {
            let mut place = Place::lock(connection, client, name).await?.ok_or(Error::Format)?;
            if place.can_move_to(snapshot.epoch()) {
                let stepping = Stepping { connection, snapshot, place: &mut place, batch, began };
                all.records += stepping.run(kept).await?;
                place.store(connection, client.charter()).await?;
                has_moved = true;
            }
            all.as_of = all.as_of.min(client.charter().end_of(place.epoch()));
            all.complete &=
                place.is_complete() && place.epoch() == *moment.get_or_insert(place.epoch());
            if self.refusing.is_none() && !place.refused.is_empty() && place.unread.is_empty() {
                self.refusing = Some(place);
            }
        }
        Ok((all, has_moved))
    }
}

impl Contents for Tables {
    const BATCH: NonZeroUsize = NonZeroUsize::new(20_000).unwrap();

    /// The member must be able to list each table.
    fn check(&self, client: &Client) -> Result<(), Error> {
        let (chain, now) = (client.charter(), client.now());
        if chain.level_at(now) < Level::THIRD {
            return Err(Error::Ledger(Outage::NoListings.into()));
        }
        let checked = self.tables.keys().try_for_each(|name| {
            chain.at(now).layout(name)?;
            chain.sight(client.member(), name, chain.epoch_of(now)).map(drop)
        });
        checked.map_err(|violation| Error::Ledger(violation.into()))
    }

    async fn establish(
        &mut self,
        connection: &mut Connection,
        client: &Client,
    ) -> Result<(), Error> {
        connection.begin_alone().await?;
        for name in self.tables.keys() {
            Place::establish(connection, client, name).await?;
        }
        connection.commit().await
    }

    async fn advance(
        &mut self,
        connection: &mut Connection,
        snapshot: &Snapshot,
        batch: usize,
    ) -> Result<Step, Error> {
        let are_settled =
            |all: &Tables| all.tables.keys().all(|name| rights::are_settled(snapshot, name));
        snapshot.client().governing_charter().await?;
        if !are_settled(self) {
            return Ok(Step::Waited);
        }
        connection.begin().await?;
        if self.add_fields(connection, snapshot).await? {
            return connection.commit().await.map(|()| Step::Waited);
        }
        let step = match self.advance_each(connection, snapshot, batch).await {
            Ok(_) | Err(Error::Ledger(_)) if !are_settled(self) => Step::Waited,
            Ok((progress, true)) => Step::Moved(progress),
            Ok((progress, false)) => Step::Stayed(progress),
            Err(error) => return Err(error),
        };
        match step {
            Step::Moved(_) => connection.commit().await?,
            _ => connection.roll_back().await?,
        }
        Ok(step)
    }

    fn obstacle(&self) -> Option<Error> {
        self.refusing.as_ref()?.refusal()
    }
}
