//! How the ledger remembers an import.
//!
//! Each batch's transaction also creates a **mark**, in the member's own idempotency table, under the import's name
//! and the batch's first line. It says how many lines the batch had, and has their digest.
//!
//! That table has no region, so a mark must not confirm a guess at a line. From level 2 it is hidden as an idempotency
//! key's record is: the name is keyed if the member has a digest key, and salts the digest.

use ledgerline_client::{Client, Key, Value, VaultError};
use ledgerline_protocol::{Digest, Hasher, IDEMPOTENCY_TABLE, Level, decode, encode};

use super::lines::Line;

/// What is being imported. Another consortium's exports hold the marks of that one's own loading, so the marks for
/// loading them are named for this consortium too.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    File,
    /// The loader's part of the exports.
    ExportedRows,
    /// A member's part, with its first key. It is hidden already, and tells which digest keys are the member's.
    ExportedRequests(Option<&'a str>),
}

pub struct Marks {
    prefix: String,
    salt: Option<Vec<u8>>,
}

impl Marks {
    /// Those that an earlier run has begun, or else new ones.
    pub async fn find(
        client: &Client,
        name: &str,
        source: Source<'_>,
    ) -> Result<Marks, VaultError> {
        let charter = client.governing_charter().await?;
        let hides = charter.level() >= Level::SECOND;
        let is_export = !matches!(source, Source::File);
        let named = |name: Vec<u8>, is_export| {
            let mut hash = Hasher::new("import");
            hash.add(&name);
            if is_export {
                hash.add(&charter.consortium());
            }
            let prefix = format!("{IDEMPOTENCY_TABLE}/{}/import-{}", client.name(), hash.finish());
            Marks { prefix, salt: hides.then_some(name) }
        };
        let keys = match hides && !matches!(source, Source::ExportedRequests(_)) {
            true => client.vault().digest_keys().await?,
            false => Vec::new(),
        };
        let keyed = keys.iter().map(|key| key.digest(name.as_bytes()).into());
        // The release of level 1 named an export's marks as a file's. Such a one may also have been loaded,
        // and then the first line has not.
        let may_be_older = is_export
            && charter.chain().any(|it| it.level().is_first())
            && match source {
                Source::ExportedRequests(Some(first)) => client.get(first).await?.is_some(),
                other => matches!(other, Source::ExportedRows),
            };
        let ours = keyed.chain([name.into()]).map(|name| named(name, is_export));
        let mut all = ours.chain(may_be_older.then(|| named(name.into(), false)));
        let newest = all.next().expect("the plain name is among them");
        for older in all {
            if client.get(older.key(1)).await?.is_some() {
                return Ok(older);
            }
        }
        Ok(newest)
    }

    /// Of the batch that begins at this line.
    pub fn key(&self, line: u64) -> Key {
        format!("{}-{line}", self.prefix).into()
    }

    pub fn value(&self, batch: &[Line]) -> Vec<u8> {
        encode(&(batch.len() as u64, self.digest(batch)))
    }

    pub fn digest(&self, batch: &[Line]) -> Digest {
        let plain = plain_digest(batch);
        self.salt
            .as_ref()
            .map_or(plain, |salt| Hasher::new("import mark").with(salt).with(&plain).finish())
    }

    /// How many lines a mark stands for.
    pub fn lines_in(mark: &Value) -> usize {
        decode::<(u64, Digest)>(mark).map_or(0, |(lines, _)| lines as usize)
    }

    /// The level may have been raised since the mark was made.
    pub fn is_of(&self, mark: &Value, batch: &[Line]) -> bool {
        let unsalted = encode(&(batch.len() as u64, plain_digest(batch)));
        !batch.is_empty() && [self.value(batch), unsalted].iter().any(|it| it[..] == mark[..])
    }
}

fn plain_digest(batch: &[Line]) -> Digest {
    Hasher::new("import batch").with(&Vec::from_iter(batch.iter().map(|line| line.digest))).finish()
}
