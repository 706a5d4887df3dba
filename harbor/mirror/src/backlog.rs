//! What the feed could not supply, and is still to be found through Harbor's indexes.

use std::collections::BTreeMap;

use ledgerline_client::{Client, Error, Key, Listing, Snapshot, Timestamp};
use ledgerline_harbor::{Stage, claims_at, links, refunds, traces};
use serde::{Deserialize, Serialize};

/// For each listing that is unfinished, the place after which it goes on.
///
/// Every listing is in order of when its records were last written, and each place begins with that time.
/// So a record that is not written again keeps its place, whichever snapshot the next page comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backlog(BTreeMap<String, String>);

fn listings(client: &Client) -> impl Iterator<Item = (String, Listing)> {
    let claims = Stage::ALL.map(|stage| claims_at(client, stage));
    let all = claims.into_iter().chain([refunds(client)]).chain(links(client));
    let all = all.chain(traces::of_links(client));
    all.map(|listing| (format!("{}/{}", listing.index, listing.leading.join("/")), listing))
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes on everything that was written at `since` or later.
    pub fn add_since(&mut self, client: &Client, since: Timestamp) {
        let since = humantime::format_rfc3339_seconds(since.date()).to_string();
        for (name, _) in listings(client) {
            let place = self.0.remove(&name).filter(|place| *place < since);
            self.0.insert(name, place.unwrap_or_else(|| since.clone()));
        }
    }

    /// Takes off the keys of up to `limit` records.
    pub async fn take(&mut self, snapshot: &Snapshot, limit: usize) -> Result<Vec<Key>, Error> {
        let mut keys = Vec::new();
        for (name, listing) in listings(snapshot.client()) {
            let room = limit - keys.len();
            if room == 0 || !self.0.contains_key(&name) {
                continue;
            }
            let after = self.0.remove(&name);
            if traces::of_links(snapshot.client()).as_ref() == Some(&listing)
                && !traces::are_in(snapshot)
            {
                continue;
            }
            let page = snapshot.list(&Listing { after, ..listing }, room).await?;
            if let Some(last) = page.get(room - 1) {
                self.0.insert(name, last.place.clone());
            }
            keys.extend(page.into_iter().map(|listed| listed.key));
        }
        Ok(keys)
    }
}
