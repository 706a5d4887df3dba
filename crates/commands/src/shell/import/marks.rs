//! How the ledger remembers an import.
//!
//! Each batch's transaction also creates a **mark**, in the member's own idempotency table, under the import's name
//! and the batch's first line. It says how many lines the batch had, and has their digest.
//!
//! That table has no region, so a mark must not confirm a guess at a line. Its digest is salted with the
//! import's name, under the member's digest key if it has one. Its own key depends on no secret, so a mark is always found.
//!
//! A lost shard may take a batch's lines and leave its mark, or the reverse. So the mark has an empty [twin](ledgerline_client::twins)
//! in each other shard that the batch writes. An export that finds either, from after the lost shard's backup, says
//! that the import is [torn].

use ledgerline_client::{Client, Key, Value, VaultError};
use ledgerline_protocol::{Digest, Hasher, IDEMPOTENCY_TABLE, decode, encode};

use super::lines::Line;
use crate::loading::has_loaders_role;

pub const TORN: &str = "torn";

/// What is being imported. Another consortium's exports hold the marks of that one's own loading, so the marks for
/// loading them are named for this consortium too.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    File,
    /// The loader's part of the exports.
    ExportedRows,
    /// A member's part, with its first key. It is hidden already, and tells which digest keys are the member's.
    ExportedRequests(Option<&'a str>),
}

pub(super) struct Marks {
    prefix: String,
    pub are_of_export: bool,
    /// Those that a mark's digest may have. New marks have the first.
    salts: Vec<Option<Vec<u8>>>,
}

impl Marks {
    /// Those that an earlier run has begun, or else new ones.
    pub async fn find(
        client: &Client,
        name: &str,
        source: Source<'_>,
    ) -> Result<Marks, VaultError> {
        let charter = client.governing_charter().await?;
        let is_export = !matches!(source, Source::File);
        let prefix = |is_export| {
            let mut hash = Hasher::new("import");
            hash.add(&name);
            if is_export {
                hash.add(&charter.consortium());
            }
            format!("{IDEMPOTENCY_TABLE}/{}/import-{}", client.name(), hash.finish())
        };
        let keys = match source {
            Source::ExportedRequests(_) => Vec::new(),
            _ => client.vault().digest_keys().await?,
        };
        let keyed = keys.iter().map(|key| key.digest(name.as_bytes()).into());
        let salts = keyed.chain([name.into()]).map(Some).chain([None]).collect();
        // The release of level 1 named an export's marks as a file's. Such a one may also have been loaded,
        // and then the first line has not.
        let may_be_older = match source {
            // It may have been begun during the loading, or by a release that went by this role alone.
            Source::File => charter.chain().any(|it| has_loaders_role(it, client.member())),
            _ if !charter.chain().any(|it| it.level().is_first()) => false,
            Source::ExportedRequests(Some(first)) => client.get(first).await?.is_some(),
            other => matches!(other, Source::ExportedRows),
        };
        let is_older =
            may_be_older && client.get(format!("{}-1", prefix(!is_export))).await?.is_some();
        let are_of_export = is_export || is_older;
        Ok(Marks { prefix: prefix(is_export != is_older), are_of_export, salts })
    }

    /// Of the batch that begins at this line.
    pub fn key(&self, line: u64) -> Key {
        format!("{}-{line}", self.prefix).into()
    }

    /// See [`torn`].
    pub fn torn(&self) -> Key {
        format!("{}-{TORN}", self.prefix).into()
    }

    pub fn value(&self, batch: &[Line]) -> Vec<u8> {
        encode(&(batch.len() as u64, self.digest(batch)))
    }

    pub fn digest(&self, batch: &[Line]) -> Digest {
        salted_digest(&self.salts[0], batch)
    }

    /// How many lines a mark stands for.
    pub fn lines_in(mark: &Value) -> usize {
        decode::<(u64, Digest)>(mark).map_or(0, |(lines, _)| lines as usize)
    }

    /// The level may have been raised since the mark was made, or the digest key restored.
    pub fn is_of(&self, mark: &Value, batch: &[Line]) -> bool {
        let value = |salt| encode(&(batch.len() as u64, salted_digest(salt, batch)));
        !batch.is_empty() && self.salts.iter().any(|salt| value(salt)[..] == mark[..])
    }
}

/// For a mark or a twin, the record that says that its import is torn.
pub fn torn(mark: &str) -> Option<Key> {
    let (member, name) =
        mark.strip_prefix(IDEMPOTENCY_TABLE)?.strip_prefix('/')?.split_once('/')?;
    let (hash, _) = name.strip_prefix("import-")?.split_once('-')?;
    let is_hash = hash.len() == 2 * size_of::<Digest>();
    is_hash.then(|| format!("{IDEMPOTENCY_TABLE}/{member}/import-{hash}-{TORN}").into())
}

fn salted_digest(salt: &Option<Vec<u8>>, batch: &[Line]) -> Digest {
    let lines = Vec::from_iter(batch.iter().map(|line| line.digest));
    let plain = Hasher::new("import batch").with(&lines).finish();
    salt.as_ref().map_or(plain, |salt| Hasher::new("import mark").with(salt).with(&plain).finish())
}
