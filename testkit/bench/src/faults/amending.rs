//! Every kind of change to the charter, under load. None of them is meant to be felt.

use std::fs;
use std::sync::Arc;

use anyhow::Result;
use ledgerline_client::Error;
use ledgerline_protocol::{
    Charter, Epoch, Kind, MemberId, MemberTerms, Proposal, ReplicaId, Seat, SecretKey, ShardId,
    TableTerms, Terms, Violation,
};
use tokio::time::sleep;

use super::Injector;
use crate::clock::wall_clock;

/// Epochs allowed for signing and submitting, on top of the notice.
const SPARE_EPOCHS: u64 = 1;

fn new_key() -> SecretKey {
    SecretKey::generate(rand::fill)
}

fn add_two_members_and_a_table(terms: &mut Terms) {
    for _ in 0..2 {
        let name = format!("newcomer{}", terms.members.len());
        terms.members.push(MemberTerms { name, role: "guest".into(), key: new_key().public() });
    }
    let pattern = format!("table{}/{{id}}", terms.version);
    terms.tables.push(TableTerms::new(&pattern, Kind::Record, &["id"]).written_by(&["guest"]));
}

/// It is the newcomers that it strikes, since every founder has load to offer.
fn expel_rotate_and_grant(terms: &mut Terms) {
    if let ([.., expelled, rotated], [.., table]) = (&mut terms.members[..], &mut terms.tables[..])
    {
        terms.expelled.push(expelled.name.clone());
        rotated.key = new_key().public();
        table.read = vec!["anyone".into()];
    }
}

impl Injector<'_> {
    pub(super) async fn amend(&self) -> Result<()> {
        self.enact(add_two_members_and_a_table).await?;
        self.enact(expel_rotate_and_grant).await?;

        let seats =
            Vec::from_iter(self.rig.charter.shards().map(|it| (self.suspect(it), new_key())));
        let chain = self
            .enact(|terms| {
                for (ReplicaId { shard, seat }, key) in &seats {
                    terms.shards[usize::from(shard.0)].replicas[seat.index()].rekey(key);
                }
            })
            .await?;
        for (seat, key) in &seats {
            self.succeed(*seat, key, &chain).await?;
        }
        self.monitor.wait_for(seats.iter().map(|(seat, _)| *seat), Epoch(0)).await
    }

    /// The shard's liar, if it has one.
    fn suspect(&self, shard: ShardId) -> ReplicaId {
        let liar = shard.replicas().find(|replica| self.rig.is_liar(*replica));
        liar.unwrap_or(shard.replica(Seat::wrapping(shard.0.into())))
    }

    /// Returns once the change is in force.
    async fn enact(&self, edit: impl Fn(&mut Terms)) -> Result<Arc<Charter>> {
        let chain = self.commit(edit).await?;
        sleep(chain.begins().since(wall_clock())).await;
        Ok(chain)
    }

    pub(super) async fn commit(&self, edit: impl Fn(&mut Terms)) -> Result<Arc<Charter>> {
        let client = self.monitor.client();
        let charter = client.charter();
        // On a busy machine its epoch may come too near first, and it is signed anew.
        while client.charter().version() == charter.version() {
            let from = charter.epoch_of(wall_clock()) + charter.notice_epochs() + SPARE_EPOCHS;
            let mut proposal = Proposal::new(charter.successor(from));
            edit(&mut proposal.terms);
            for member in (0..charter.terms().threshold).map(MemberId) {
                proposal.sign(self.rig.cluster.borrow().member_key(member));
            }
            match client.amend(&proposal).await {
                Ok(_) | Err(Error::Denied(Violation::Notice | Violation::Superseded)) => {}
                Err(Error::Unavailable(_) | Error::Conflict | Error::Unknown { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(client.charter().clone())
    }

    /// Starts the successor on an empty disk, once the old key is needed no more. A liar may never stop.
    async fn succeed(&self, seat: ReplicaId, key: &SecretKey, chain: &Charter) -> Result<()> {
        self.monitor.wait_for(seat.peers(), chain.epoch_of(chain.begins()) - 1).await?;
        self.rig.cluster.borrow_mut().kill(seat)?;
        let folder = self.rig.cluster.borrow().data_dir(seat);
        fs::remove_dir_all(&folder)?;
        fs::create_dir(&folder)?;
        fs::write(folder.join("charter.toml"), chain.to_toml())?;
        Ok(self.rig.cluster.borrow_mut().reseat(seat, key)?)
    }
}
