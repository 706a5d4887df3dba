//! Reading the claims that the hospital's records show to be near some days, and no others.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ledgerline_client::Transaction;
use ledgerline_x12::Room;

use super::account::distinct;
use super::care::{Entry, Service, Tag};
use super::overlap::{Days, meet, span};
use super::records::{self, Sheet};
use crate::documents::shown::Shown;
use crate::{Claim, ClaimId, Error, Record, Story};

pub(super) struct Nearby {
    /// That of a claim between the same parties, as they know it.
    pub id: ClaimId,
    /// With the day before and the day after, since a stay's days leave out that of its discharge.
    days: Option<Days>,
    has_rooms: bool,
}

impl Nearby {
    /// Near an `entry`. If that leaves any day unsaid, near the `versions` that it may replace too.
    pub fn new(id: &ClaimId, entry: &Claim, versions: &[&Claim]) -> Nearby {
        let Shown { mut days, rooms, .. } = Shown::or_bare(entry);
        let is_undated = days.is_empty() || days.contains(&None);
        if is_undated {
            days.extend(versions.iter().flat_map(|it| Shown::or_bare(it).days));
        }
        let rooms = Vec::from_iter(
            entry
                .lines
                .iter()
                .zip(rooms)
                .filter(|it| it.1.or(Room::named(&it.0.procedure)).is_some()),
        );
        // Rooms that have gained nights run past those days.
        let nights = rooms.iter().filter(|_| is_undated).map(|it| it.0.units.thousandths() / 1_000);
        let more = nights.fold(1, u32::saturating_add).min(366);
        let widen =
            |(first, last): Days| (first.previous(), (0..more).fold(last, |it, _| it.next()));
        let days = days.into_iter().flatten().reduce(span).map(widen);
        Nearby { id: id.clone(), days, has_rooms: !rooms.is_empty() }
    }

    /// The claims to this plan that have any of these `names`.
    pub async fn in_plan(
        &self,
        transaction: &Transaction,
        names: &BTreeSet<Tag>,
    ) -> Result<Vec<Story>, Error> {
        let member = Tag::of_member(&self.id);
        self.stories(transaction, names, |it| it.own().member == member).await
    }

    /// Those to this insurer that bill a room, if the entry does.
    pub async fn stays(
        &self,
        transaction: &Transaction,
        names: &BTreeSet<Tag>,
    ) -> Result<Vec<Story>, Error> {
        match self.has_rooms {
            true => {
                self.stories(transaction, names, |it| it.services().any(|it| it.room.is_some()))
                    .await
            }
            false => Ok(Vec::new()),
        }
    }

    async fn stories(
        &self,
        transaction: &Transaction,
        names: &BTreeSet<Tag>,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Story>, Error> {
        let Some(days) = self.days else { return Ok(Vec::new()) };
        let mut all = records::read(transaction, &Sheet::all(names, [days].into_iter())).await?;
        let is_near = |it: &Entry| {
            it.services().map(|it: &Service| it.days).reduce(span).is_some_and(|it| meet(it, days))
        };
        all.retain(|it| it.own().payer == self.id.payer && is_near(it) && is_wanted(it));
        let read = async |entry: &Entry| {
            let id = records::find(transaction, entry.own(), &self.id).await?;
            let Some(id) = id else { return Ok(None) };
            match Story::read_known(transaction, id).await {
                Err(Error::Missing(Claim::NAME)) => Ok(None),
                story => story.map(Some),
            }
        };
        Ok(distinct(try_join_all(all.iter().map(read)).await?.into_iter().flatten()))
    }
}
