//! What a member may read of a table, as the charter changes.
//!
//! A listing goes by the grants of its seal, and a feed by those of the moment at which it is asked. The two fit
//! together only while those are the same.

use ledgerline_client::{Charter, Client, Epoch, Snapshot};
use ledgerline_protocol::Readable;

/// The version of the charter under which the last transactions of a `seal` were saved.
pub(super) fn version_of(chain: &Charter, seal: Epoch) -> &Charter {
    chain.at(chain.end_of(seal.max(Epoch(1)) - 1))
}

fn readable(client: &Client, table: &str, version: &Charter) -> Readable {
    let granted = version.scope(table).ok().zip(version.in_good_standing(client.member()));
    granted.map(|(scope, member)| scope.readable_by(member)).unwrap_or_default()
}

/// Whether they were the same in each version, from the one numbered `first` through `last`.
pub(super) fn have_held(client: &Client, table: &str, first: u32, last: &Charter) -> bool {
    let rights = readable(client, table, last);
    let mut versions = last.chain().take_while(|it| it.version() >= first);
    versions.all(|it| {
        let other = readable(client, table, it);
        other.includes(&rights) && rights.includes(&other)
    })
}

/// Whether every answer so far about `snapshot` has gone by its own grants, whichever replica's clock is ahead.
pub(super) fn are_settled(snapshot: &Snapshot, table: &str) -> bool {
    let (client, chain) = (snapshot.client(), snapshot.client().charter());
    let latest = chain.at(client.now() + 2 * chain.timing().skew());
    have_held(client, table, version_of(chain, snapshot.epoch()).version(), latest)
}
