//! The records in which members have given each other the keys of their pseudonyms.

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_protocol::{Entry, Key, Timestamp, Value};
use ledgerline_secrecy::{CipherKey, Envelope, Kept, Keys, Level, Pseudonyms, Secret};

use super::Vault;
use super::naming::{GIFT_BYTES, context, gift_of};
use crate::Error;

const READS_AT_ONCE: usize = 32;
const PEERS_IN_A_READ: usize = 256;

pub(super) struct Gift {
    pub peer: String,
    pub at: Timestamp,
    key: Key,
    body: Value,
}

impl Gift {
    fn copies(&self) -> impl Iterator<Item = &[u8]> {
        self.body.chunks(GIFT_BYTES).take(2)
    }

    pub fn open(&self, keys: &Keys) -> Option<Pseudonyms> {
        let text =
            self.copies().find_map(|it| keys.open(context(&self.peer, &self.key), it).ok())?;
        Secret::from_bytes(&text).map(Pseudonyms)
    }
}

impl Vault<'_> {
    pub(super) async fn gift(self, owner: &str, holder: &str) -> Result<Option<Gift>, Error> {
        if !self.hides_names() {
            return Ok(None);
        }
        let (key, peer) =
            (gift_of(owner, holder), if owner == self.member() { holder } else { owner });
        let Entry::Record { stamp, value } = self.client.entry(&key).await? else {
            return Ok(None);
        };
        Ok(Some(Gift { peer: peer.into(), at: stamp.ts, key, body: value }))
    }

    /// Those that this member has made, or else those that it has had.
    pub(super) async fn gifts(self, are_ours: bool) -> Result<Vec<Gift>, Error> {
        let peers = self.client.charter().terms().members.iter().map(|it| &*it.name);
        let pairs =
            peers.map(|it| if are_ours { (self.member(), it) } else { (it, self.member()) });
        let reads = stream::iter(pairs).map(|(owner, holder)| self.gift(owner, holder));
        reads.buffer_unordered(READS_AT_ONCE).map_ok(Vec::from_iter).try_concat().await
    }

    /// For each gift to or from this member, whether it is under any of `keys`. It takes one read for many gifts.
    pub(super) async fn gifts_under(self, keys: &[CipherKey]) -> Result<Vec<bool>, Error> {
        let (name, holder, mut found) = (self.member(), self.keys(), Vec::new());
        let members =
            if self.hides_names() { &self.client.charter().terms().members[..] } else { &[] };
        for peers in members.chunks(PEERS_IN_A_READ) {
            let gifts =
                peers.iter().flat_map(|it| [gift_of(name, &it.name), gift_of(&it.name, name)]);
            let gifts = Vec::from_iter(gifts);
            for (peer, bodies) in peers.iter().zip(self.read_apart(&gifts).await?.chunks(2)) {
                for gift in bodies.iter().flatten().filter_map(|body| Envelope::parse(body)) {
                    found.push(
                        keys.iter().any(|it| holder.pair_with(*it, &peer.name, &gift).is_some()),
                    );
                }
            }
        }
        Ok(found)
    }

    /// What an erasure must keep of `keys`, so that every key of pseudonyms still opens.
    pub async fn keys_of_gifts(self, keys: &Keys) -> Result<Vec<Kept>, Error> {
        let all = self.gifts(true).await?.into_iter().chain(self.gifts(false).await?);
        let keys_of = |gift: Gift| {
            let key = |it| keys.key_of(context(&gift.peer, &gift.key), it, Level::Subject).ok();
            Vec::from_iter(gift.copies().filter_map(key))
        };
        Ok(all.flat_map(keys_of).collect())
    }
}
